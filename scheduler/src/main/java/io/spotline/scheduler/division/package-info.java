/**
 * The ranges and pieces of divided tasks.
 *
 * <p>Pieces are deleted once the head's partition is protected, so the loss of a head repeats only
 * its own range. A long attempt stores its range as pieces, or ends a run, every few seconds if the
 * expected loss exceeds the cost of the copies.
 *
 * <p>Each ordinal range has the digests of all items before its start and before its end. If those
 * of adjacent pieces differ, the pieces are discarded and the stage runs undivided. So it does if a
 * record would not be copied at the cut, if its pieces need too much of a disk, or if an attempt
 * runs out of heap. None of these counts as a failure.
 *
 * <p>Until its stage completes, a run is a piece. The stage's record then lists one sequence of
 * runs per task, with their first positions and digests, and a rebuild computes the same range.
 */
package io.spotline.scheduler.division;
