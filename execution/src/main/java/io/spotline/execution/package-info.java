/**
 * Plans jobs and runs their tasks, without networking or scheduling.
 *
 * <p>{@link io.spotline.execution.plan.JobLoader} turns a jar into a thread-safe {@link
 * io.spotline.execution.loader.LoadedJob}. A task's output depends only on the job, its task
 * specification and its inputs, never on the {@link io.spotline.execution.task.TaskEnvironment}'s
 * memory budget or compression.
 */
package io.spotline.execution;
