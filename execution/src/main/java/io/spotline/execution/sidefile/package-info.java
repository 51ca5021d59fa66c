/**
 * The side files of commands. A {@link io.spotline.format.source.SideFileSet} is pinned at
 * submission, and each machine keeps one {@link io.spotline.execution.sidefile.SideFileCopy} of it.
 * The set's source stage emits only the digest of its content, so the bytes are in no partition. A
 * command runs only on a copy with that digest, and its output counts only if the copy is intact
 * after its exit. All classes are thread-safe.
 */
@NullMarked
package io.spotline.execution.sidefile;

import org.jspecify.annotations.NullMarked;
