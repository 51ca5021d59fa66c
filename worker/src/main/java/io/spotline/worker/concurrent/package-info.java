/**
 * The worker's threading model. One event loop, the {@link
 * io.spotline.worker.concurrent.WorkerLoop}, owns all state that the leader sees, so a snapshot
 * taken on it is exact. Blocking work runs on other threads and posts its result to the loop.
 */
package io.spotline.worker.concurrent;
