/**
 * Cuts files into shards, sends them to relays, and restores a file from its shards.
 *
 * <p>{@link io.spotline.worker.stripe.ShardSender} is confined to the worker loop, and {@link
 * io.spotline.worker.stripe.ShardDecoder} blocks its caller. Coding never runs on the loop, and its
 * memory is bounded. Shards of different codewords are never combined.
 */
package io.spotline.worker.stripe;
