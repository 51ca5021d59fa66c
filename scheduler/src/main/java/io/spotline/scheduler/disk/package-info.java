/**
 * Deletes and evicts data, and decides between jobs that compete for the disks.
 *
 * <p>A worker first loses the extra copies and shards of stages that only a rebuild would read,
 * then their last copies, and then the extra copies of stages in use. If an attempt does not fit on
 * a worker that has something to evict, the failure does not count, and every worker reserves twice
 * that attempt's space until the stage completes.
 *
 * <p>Before full disks fail a job, its stages run undivided, and then one at a time without the
 * later stages' files. Of several stalled jobs, one whose end is delayed loses its files first,
 * then one that is stalled for another cause, and then the lowest priority or the youngest. An
 * evicted job of a higher priority tries again after a time that doubles, so that the other can
 * finish.
 */
package io.spotline.scheduler.disk;
