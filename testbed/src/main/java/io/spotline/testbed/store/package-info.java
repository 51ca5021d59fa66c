/**
 * A durable S3-compatible endpoint with bandwidth caps, a request log and fault injection.
 *
 * <p>{@link io.spotline.testbed.store.StoreServer#start} is the entry point. Netty parses HTTP and
 * moves the bytes; each connection has one thread that handles its requests with blocking calls. An
 * object is a plain file, which is synced before any reply reveals it.
 */
package io.spotline.testbed.store;
