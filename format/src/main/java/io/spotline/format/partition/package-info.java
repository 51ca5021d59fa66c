/**
 * The partition file: checksummed blocks ordered by bucket, then an index and a footer.
 *
 * <p>{@link io.spotline.format.partition.PartitionWriter} writes a file, {@link
 * io.spotline.format.partition.PartitionFile} locates and verifies its contents, and {@link
 * io.spotline.format.partition.BlockReader} decodes a byte range. Writers and readers are confined
 * to one thread. A file's digest and raw size depend only on its records and their buckets, never
 * on block boundaries or compression.
 */
package io.spotline.format.partition;
