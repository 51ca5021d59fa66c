/**
 * The worker's side of {@code bin/supervise-worker.sh}, which starts another JVM when job code has
 * ended this one: the crash record, its analysis by the next JVM, and orphaned child processes.
 */
package io.spotline.worker.process;
