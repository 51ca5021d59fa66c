/**
 * One attempt of a task. It fetches without a slot, computes in a slot, and uploads a sink's part
 * after it, so a slot never waits for a peer. Each attempt reports one result, unless its job ends.
 *
 * <p>An attempt of a divisible task releases the end of its range without waiting for the current
 * item. A second thread counts the ordinals, or writes the records of each released range to an
 * <i>extract</i>. Pieces and extracts are temporary partition files.
 */
package io.spotline.worker.attempt;
