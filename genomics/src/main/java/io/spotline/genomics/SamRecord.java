package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.US_ASCII;

import org.jspecify.annotations.Nullable;

/**
 * One alignment, with the values of its SAM line: positions are one-based, and {@code *}, {@code =}
 * and 0 keep their meanings.
 *
 * @param qualities {@code **} for a BAM record of one base with quality 9, whose character would
 *     mean that it has none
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

    /** Returns the value of a tag, such as {@code "RG"}, or null if the record lacks it. */
    public @Nullable String findTag(String name) {
        for (int start = 0; start < tags.length(); ) {
            int tabIndex = tags.indexOf('\t', start);
            int end = tabIndex < 0 ? tags.length() : tabIndex;
            int valueStart = start + name.length() + ":Z:".length();
            if (valueStart <= end
                    && tags.startsWith(name, start)
                    && tags.charAt(start + name.length()) == ':') {
                return tags.substring(valueStart, end);
            }
            start = end + 1;
        }
        return null;
    }

    /** Returns the number of bases, which is 0 if {@link #bases} is {@code *}. */
    public int countBases() {
        return bases.length == 1 && bases[0] == '*' ? 0 : bases.length;
    }

    /** Returns whether the read has one base with quality 9, which SAM text cannot express. */
    boolean hasEscapedQuality() {
        return countBases() == 1
                && qualities.length == 2
                && qualities[0] == '*'
                && qualities[1] == '*';
    }

    public SamRecord withTags(String newTags) {
        return new SamRecord(
                readName,
                flags,
                contig,
                position,
                mappingQuality,
                cigar,
                mateContig,
                matePosition,
                templateLength,
                bases,
                qualities,
                newTags);
    }

    /**
     * Returns the last reference position that the alignment covers; its position if it covers
     * none.
     */
    public int computeEndPosition() {
        return Math.toIntExact(position + Math.max(0, Cigars.countBases(cigar, "MDN=X") - 1));
    }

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
                + (hasEscapedQuality() ? "*" : new String(qualities, US_ASCII))
                + (tags.isEmpty() ? "" : '\t' + tags);
    }
}
