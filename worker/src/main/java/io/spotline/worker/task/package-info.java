/**
 * The work that the leader orders: task attempts, transfers and the jobs that they belong to. The
 * entry point is {@link io.spotline.worker.task.CommandDispatcher}, which runs on the worker loop.
 * An attempt fetches without a slot, computes in a slot, and uploads a sink's part after it, so a
 * slot never waits for a peer. Each attempt and transfer reports one result, unless its job ends.
 */
package io.spotline.worker.task;
