/**
 * Striped stages: the workers' positions in the grid, the shards that each relay holds, and their
 * repair. Shards are soft state. A reader that misses one uses a holder of the whole file, and a
 * file that cannot be decoded is lost like any other.
 */
package io.spotline.scheduler.grid;
