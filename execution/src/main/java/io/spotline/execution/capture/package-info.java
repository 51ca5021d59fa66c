/**
 * Detects a {@code Job.define} whose functions differ between the client and a worker.
 *
 * <p>{@link io.spotline.execution.capture.CapturedValues} digests, for each operator, the values
 * that its functions capture and the static fields that their code can read. It runs on one thread,
 * after {@code define} and before any task. No digest depends on an address, an identity hash code
 * or an unspecified iteration order. The JVM needs the {@code --add-opens} flags of bin/spotline.
 */
package io.spotline.execution.capture;
