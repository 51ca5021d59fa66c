/**
 * Durable objects on S3 or in a shared directory, and the atomic commit of a job's output.
 *
 * <p>{@link io.spotline.storage.ObjectStores#createDefault} is the entry point. {@link
 * io.spotline.storage.object.StorageUris} defines the URIs. All classes are thread-safe and all
 * calls block; an interrupt ends a call with {@link java.io.InterruptedIOException} and leaves the
 * thread's interrupt status set.
 */
package io.spotline.storage;
