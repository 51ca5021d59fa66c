/**
 * Input files. {@link io.spotline.format.source.SplitPlanner} divides pinned objects into tasks at
 * submission, and {@link io.spotline.format.source.SourceReader} decompresses and parses one split
 * on the task's thread.
 *
 * <p>Splits depend only on the objects, and the splits of an object yield each record exactly once.
 * Bad content is a {@link io.spotline.api.MalformedRecordException}; an {@link java.io.IOException}
 * always comes from the storage.
 */
package io.spotline.format.source;
