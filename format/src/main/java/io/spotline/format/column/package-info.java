/**
 * A lossless transcoder between a block of encoded rows and packed columns.
 *
 * <p>{@link io.spotline.format.column.ColumnEncoder} splits the rows as a {@link
 * io.spotline.format.column.Schema} describes them, and {@link
 * io.spotline.format.column.ColumnDecoder} restores the same bytes, so digests do not depend on it.
 * A block includes its schema, and rows that do not match the schema are refused. Every loop
 * handles one field of all rows, so no code is generated. Encoders and decoders are confined to one
 * thread. See journal/column-blocks.md.
 */
package io.spotline.format.column;
