/**
 * Both sides of a shuffle, on encoded entries.
 *
 * <p>The map side builds entries ({@link io.spotline.execution.shuffle.EntryBuilder}) and scatters
 * them to buckets ({@link io.spotline.execution.shuffle.BucketBuffer}). The reduce side ({@link
 * io.spotline.execution.shuffle.GroupReader}) sorts a few buckets at a time and iterates over their
 * keys. Entries are ordered by key prefix, key bytes, order bytes, map task and position in the map
 * task. That order is total, so it is the same in memory and in an external merge. Instances are
 * confined to one task.
 */
package io.spotline.execution.shuffle;
