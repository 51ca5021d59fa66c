/**
 * Starts processes through the C library, because {@link java.lang.ProcessBuilder} reports no
 * resource usage and closes a child's pipes while its descendants still write. The entry point is
 * {@link io.spotline.execution.process.ChildProcess}, which has one thread that waits for it.
 */
package io.spotline.execution.process;
