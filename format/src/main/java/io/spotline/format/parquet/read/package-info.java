/**
 * Reads Parquet files. {@link io.spotline.format.parquet.read.ParquetInput} is the format, and
 * {@link io.spotline.format.parquet.read.ParquetFile} gives a file's schema and statistics. Both
 * are immutable; the other classes hold the state of one task.
 */
package io.spotline.format.parquet.read;
