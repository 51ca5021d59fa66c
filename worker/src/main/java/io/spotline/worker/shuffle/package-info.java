/**
 * Moves partitions between workers. {@link io.spotline.worker.shuffle.PartitionServer} answers the
 * requests of shuffle.proto on its own event loops. {@link io.spotline.worker.shuffle.PeerClient}
 * and {@link io.spotline.worker.shuffle.InputFetch} run on the worker loop. No request is answered
 * before the peer has authenticated, and no block reaches a task before its checksum is verified.
 * {@link io.spotline.worker.shuffle.TrafficLimiter} orders the requests of both by priority.
 *
 * <p>A fetch sends one request to each holder for all of its partitions. The fetches of one worker
 * visit the holders in the same order, so that they share packets. After an error or a slow
 * response, a fetch keeps what it has and asks another holder, or the same one through a third
 * worker. With no holder left, it waits until the leader names one. Rebuilds and parts of divided
 * tasks are served first, then tasks, then copies.
 *
 * <p>Broadcast input is fetched once per worker. The members of a grid column share its partitions,
 * and a holder redirects later readers to earlier ones.
 */
package io.spotline.worker.shuffle;
