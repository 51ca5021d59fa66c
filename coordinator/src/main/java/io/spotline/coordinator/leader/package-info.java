/**
 * What only the leader does. A {@code Leader} lives for one tenure: one scheduler within one Raft
 * term. Any failure closes it, and {@link io.spotline.coordinator.leader.LeadershipMonitor} starts
 * the next from the replicated records.
 *
 * <p>One thread owns the scheduler, one appends to Raft and one to the decision log. Publication
 * and cleanup run on other threads, and act only on decisions that are in the decision log.
 *
 * <ul>
 *   <li>One batch of records is in flight at a time, and the first failure ends the tenure.
 *   <li>A proposal is valid only in the Raft term in which it was made, and is never forwarded.
 *   <li>Every reply of the API is confirmed by a Raft commit, except a job's final report, which
 *       never changes.
 *   <li>A reply shows a submission, a decided commit or a job's end only once that is in the
 *       decision log. Until then the job is absent or stalled.
 *   <li>All committed records are in the decision log before the leader starts a job, acknowledges
 *       a submission or a cancellation, counts a checkpoint as saved, publishes or deletes. A new
 *       leader first completes the log and writes its epoch to it.
 * </ul>
 */
package io.spotline.coordinator.leader;
