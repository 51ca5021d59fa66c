/**
 * Input files. {@link io.spotline.format.source.SplitPlanner} divides pinned objects into tasks at
 * submission, and {@link io.spotline.format.source.SourceReader} decompresses and parses one split
 * on the task's thread.
 *
 * <p>Splits depend only on the objects, and the splits of an object yield each record exactly once.
 * Bad content is a {@link io.spotline.api.MalformedRecordException}; an {@link java.io.IOException}
 * always comes from the storage.
 *
 * <p>An ordinary gzip file is divided at <i>access points</i>: a bit offset with the 32 KiB before
 * it, the CRC so far, and the numbers of lines and records. A task whose access point is lost or
 * corrupt scans from an earlier one. Idle slots scan later ranges from guesses, and such a result
 * counts only if the true access point equals the guess.
 */
package io.spotline.format.source;
