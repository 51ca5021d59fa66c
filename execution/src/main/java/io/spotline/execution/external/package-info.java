/**
 * Records what a job's code reads besides its inputs: files, environment variables and system
 * properties. A resumed job reuses a stage only if a worker still has the recorded values.
 *
 * <p>{@link io.spotline.execution.external.ExternalReads} belongs to one class loader, because a
 * value that one task has read can stay in a static field for any other. Public classes are
 * thread-safe unless they state otherwise.
 */
package io.spotline.execution.external;
