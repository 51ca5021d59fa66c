/**
 * Runs a job in the calling process, for unit tests and profiling.
 *
 * <p>{@link io.spotline.execution.local.LocalRunner} chooses the same partitions as a cluster, so
 * it writes the same bytes. It has no retries and no atomic commit.
 */
package io.spotline.execution.local;
