/**
 * Striped stages: the workers' positions in the grid, the shards that each relay holds, and their
 * repair. Shards are soft state. A reader that misses one uses a holder of the whole file, and a
 * file that cannot be decoded is lost like any other.
 *
 * <p>Workers keep their positions from stage to stage, and so their connections. A new worker takes
 * a vacant position or shares one, and a new JVM relays only if no older one of its column can. A
 * file's shards are on different workers.
 *
 * <p>For a stage in use, each file has one whole holder, and each of its shards is on the relay of
 * its <i>cell</i>, the pair of a row and a shard index. The cells of a lost, draining or
 * quarantined relay go to different workers of its column, so that none receives them all, and the
 * holders send the missing shards, those that readers wait for first. The file of a lost holder is
 * decoded by one worker, which becomes its holder. During a burst, only stages in use are repaired.
 * A file whose shards no relays accept gets a second whole copy. Further parity leaves the existing
 * shards valid. A new leader restores the grid from the workers' reports.
 */
package io.spotline.scheduler.grid;
