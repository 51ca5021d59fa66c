/**
 * Cuts files into shards, sends them to relays, and restores a file from its shards.
 *
 * <p>{@link io.spotline.worker.stripe.ShardSender} is confined to the worker loop, and {@link
 * io.spotline.worker.stripe.ShardDecoder} blocks its caller. Coding never runs on the loop, and its
 * memory is bounded. Shards of different codewords are never combined.
 *
 * <p>Any shards of a file, as many as there are columns, restore it. A stripe that is much longer
 * than the mean omits buckets, whose bytes fill up the shorter shards and whose readers ask a
 * holder. So uneven keys change neither the size nor the strength of the code. A file is reported
 * once nearly all shards are acknowledged. A failed shard is not retried, since the leader orders
 * repairs. A relay appends to one file per stage, and a new JVM starts without shards.
 */
package io.spotline.worker.stripe;
