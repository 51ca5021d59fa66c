/**
 * Runs one task on several workers, with the bytes of a single run.
 *
 * <p>A stage's operators have a <i>gate</i>, which gives each item a position, and a later
 * <i>cut</i>. The operators between the two keep no state from one position to the next, so any
 * attempt can run them on any range of positions. The <i>head</i> attempt starts at position 0 and
 * writes the task's output. Other attempts store the records that reach the cut as <i>pieces</i>.
 * After its own range, the head passes the pieces' records to the operators behind the cut, in
 * order. Those operators, such as a combiner, see exactly the records of an undivided run, because
 * every record crosses the cut as a copy.
 *
 * <p>Copying at the cut is bounded. A huge record crosses it as itself, and a task stops copying
 * once its records mostly repeat large lists, strings or arrays. Both rules use only the records'
 * content, so a head reaches them at the same record as an undivided task.
 */
package io.spotline.execution.division;
