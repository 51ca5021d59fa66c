/**
 * Records as messages of Arrow's IPC format, with the columns that they have in Parquet files.
 *
 * <p>An {@link io.spotline.format.arrow.ArrowType} is thread-safe. Its writers and readers are
 * confined to one thread, and keep one batch on the heap. Only Arrow's metadata classes are used:
 * its vectors would need access to the JDK's internals, and a call through an allocator per value.
 */
@NullMarked
package io.spotline.format.arrow;

import org.jspecify.annotations.NullMarked;
