/**
 * The choice of a worker for each first attempt, retry and duplicate.
 *
 * <p>Among the jobs of the highest priority, the next lease goes to the one with the fewest. Within
 * a job, rebuilds go first, then sinks, then the stages farthest from a sink. A task with a narrow
 * input prefers a holder, and waits for one if moving the input takes longer than the task. A task
 * whose command states cores or memory is leased where those are free, or as the only one that
 * waits for them on its worker.
 *
 * <p>An upload holds no slot, but limits its worker's further sink tasks. It is duplicated only if
 * no upload ends. A wide side stage waits for the largest output's upload if its own outputs are
 * small, no command depends on it, and its input is cheap to keep.
 *
 * <p>An idle slot duplicates a straggler, an attempt that may be hanging, one that mostly waits for
 * a CPU, and one without progress on a new JVM. So it does for any divisible attempt that an idle
 * fleet has awaited for as long as its repetition takes, and for the last short tasks of a source
 * that wait for their worker. The first result wins. If no attempt of the cluster makes progress
 * while a task waits, the newest is cancelled.
 */
package io.spotline.scheduler.dispatch;
