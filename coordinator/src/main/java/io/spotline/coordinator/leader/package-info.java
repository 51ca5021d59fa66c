/**
 * What only the leader does. A {@code Leader} lives for one tenure: one scheduler within one Raft
 * term. Any failure closes it, and {@link io.spotline.coordinator.leader.LeadershipMonitor} starts
 * the next from the replicated records.
 *
 * <p>One thread owns the scheduler, one appends to Raft and one to the decision log. Publication
 * and cleanup run on other threads, and act only on decisions that are in the decision log.
 */
package io.spotline.coordinator.leader;
