package io.spotline.genomics;

/**
 * The two reads of one fragment.
 *
 * @param index the zero-based index of both reads in their files
 */
public record FastqPair(long index, FastqRecord first, FastqRecord second) {}
