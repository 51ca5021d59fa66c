/**
 * Moves partitions between workers. {@link io.spotline.worker.shuffle.PartitionServer} answers the
 * requests of shuffle.proto on its own event loops. {@link io.spotline.worker.shuffle.PeerClient}
 * and {@link io.spotline.worker.shuffle.InputFetch} run on the worker loop. No request is answered
 * before the peer has authenticated, and no block reaches a task before its checksum is verified.
 * {@link io.spotline.worker.shuffle.TrafficLimiter} orders the requests of both by priority.
 */
package io.spotline.worker.shuffle;
