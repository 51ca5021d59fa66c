/**
 * External commands. A task writes each batch of its partition to a new process, whose standard
 * output goes to a scratch file. That file is parsed only after the process has succeeded, so the
 * output of a command that was cut short never becomes a record.
 *
 * <p>Everything runs on the task's thread, except one supervisor per process that decides its
 * outcome and kills it when the task is cancelled. Batch boundaries depend only on the records.
 */
package io.spotline.execution.pipe;
