/**
 * The state of one task attempt: its inputs, spill files, pooled buffers and first failure.
 *
 * <p>A {@link io.spotline.execution.task.TaskContext} and everything that it returns are confined
 * to the task's thread. Failures travel through user code as an unchecked {@link
 * io.spotline.execution.task.TaskAbortException}; the context keeps the first one, so a function
 * that catches it cannot turn a failed task into a successful one.
 */
package io.spotline.execution.task;
