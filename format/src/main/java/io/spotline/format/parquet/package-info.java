/**
 * Parquet output. parquet-java encodes the columns; this package compresses its pages and writes
 * the footer, because the library's file writer needs Hadoop and cannot join the row groups of
 * several tasks. No class of the library is loaded until a task writes.
 */
@NullMarked
package io.spotline.format.parquet;

import org.jspecify.annotations.NullMarked;
