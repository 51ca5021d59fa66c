/**
 * Gives ranges of running or lost attempts to idle slots.
 *
 * <p>Once no task waits for a slot, longer attempts release the end of their range, so that all
 * slots could finish together. Rebuilds go first, and a split cancels a duplicate that is behind,
 * but no late original. A released range is leased before any new task. A task is divided only if
 * moving its data costs much less than computing it, and each part takes several times its setup.
 * Waits for a CPU count in neither time, because they do not move with a range.
 *
 * <p>The attempts of one task wait for the same few workers, and one without extracts reads whole
 * buckets, so their number is bounded. A range whose extracts are late is read from the relays. A
 * striped stage that is divided by key can start divided, in proportion to the workers' speeds.
 */
package io.spotline.scheduler.splitting;
