package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.US_ASCII;

/**
 * One alignment, with the values of its SAM line: positions are one-based, and {@code *}, {@code =}
 * and 0 keep their meanings.
 *
 * @param tags the optional columns, tab-separated; empty without any
 */
public record SamRecord(
        String readName,
        int flags,
        String contig,
        int position,
        int mappingQuality,
        String cigar,
        String mateContig,
        int matePosition,
        int templateLength,
        byte[] bases,
        byte[] qualities,
        String tags) {

    /** Returns the SAM line, without a line feed. */
    public String formatLine() {
        return readName
                + '\t'
                + flags
                + '\t'
                + contig
                + '\t'
                + position
                + '\t'
                + mappingQuality
                + '\t'
                + cigar
                + '\t'
                + mateContig
                + '\t'
                + matePosition
                + '\t'
                + templateLength
                + '\t'
                + new String(bases, US_ASCII)
                + '\t'
                + new String(qualities, US_ASCII)
                + (tags.isEmpty() ? "" : '\t' + tags);
    }
}
