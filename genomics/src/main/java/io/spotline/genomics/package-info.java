/**
 * Input formats for sequencing data, for use with {@link io.spotline.api.Pipeline#read}. Formats
 * are stateless and thread-safe. They accept plain, gzip, BGZF and zstd files, and reject bad
 * content with its position rather than skip it.
 */
package io.spotline.genomics;
