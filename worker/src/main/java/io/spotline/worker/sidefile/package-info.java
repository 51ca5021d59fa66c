/**
 * Gets the side files of commands onto this worker, and keeps them from job to job. The workers
 * that use a set of files exchange its chunks. The leader only names neighbors, and the one worker
 * that reads from the store. The entry point is {@link io.spotline.worker.sidefile.SideFileCache},
 * which is thread-safe. See journal/side-files.md.
 */
@NullMarked
package io.spotline.worker.sidefile;

import org.jspecify.annotations.NullMarked;
