package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.spotline.api.ComparedByAccessor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One alignment, with the values of its SAM line: positions are one-based, and {@code *}, {@code =}
 * and 0 keep their meanings.
 *
 * @param qualities {@code **} for a BAM or CRAM record of one base with quality 9, whose character
 *     would mean that it has none
 * @param tags the optional columns, tab-separated; empty without any. A record of a BAM file also
 *     retains the binary types of its integer tags, for {@link BamOutput} alone.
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
        @ComparedByAccessor String tags) {
    // In the field tags, this precedes the result of getIntegerTypes. No SAM or BAM file gives it.
    private static final String TYPES_SEPARATOR = "\n\0\n";

    @Override
    public String tags() {
        int index = findTypesSeparator();
        return index < 0 ? tags : tags.substring(0, index);
    }

    /**
     * Returns the name and BAM type, as in {@code msi}, of each integer tag that had not its
     * smallest type.
     */
    String getIntegerTypes() {
        int index = findTypesSeparator();
        return index < 0 ? "" : tags.substring(index + TYPES_SEPARATOR.length());
    }

    private int findTypesSeparator() {
        return tags == null ? -1 : tags.indexOf(TYPES_SEPARATOR);
    }

    /** Returns the constructor's {@code tags} for a record with {@link #getIntegerTypes}. */
    static String attachIntegerTypes(String tags, String integerTypes) {
        return integerTypes.isEmpty() || tags == null
                ? tags
                : tags + TYPES_SEPARATOR + integerTypes;
    }

    /** Returns the value of a tag, such as {@code "RG"}, or null if the record lacks it. */
    public @Nullable String findTag(String name) {
        String tags = tags();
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
                attachIntegerTypes(newTags, getIntegerTypes()));
    }

    /**
     * Returns the last reference position that the alignment covers; its position if it covers
     * none.
     */
    public int computeEndPosition() {
        return Math.toIntExact(position + Math.max(0, Cigars.countBases(cigar, "MDN=X") - 1));
    }

    /** An unmapped read covers only its position. */
    boolean overlapsRegions(Regions regions) {
        long start = Math.max(0, position - 1);
        long length = (flags & SamFlags.UNMAPPED) == 0 ? Cigars.countBases(cigar, "MDN=X") : 0;
        return regions.overlapsInterval(contig, start, start + Math.max(1, length));
    }

    /** Returns the SAM line, without a line feed. */
    public String formatLine() {
        String tags = tags();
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

    /** Like a record's implicit method, but compares {@link #tags()} instead of the field. */
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(@Nullable Object object) {
        return object instanceof SamRecord other
                && Objects.equals(readName, other.readName)
                && flags == other.flags
                && Objects.equals(contig, other.contig)
                && position == other.position
                && mappingQuality == other.mappingQuality
                && Objects.equals(cigar, other.cigar)
                && Objects.equals(mateContig, other.mateContig)
                && matePosition == other.matePosition
                && templateLength == other.templateLength
                && bases == other.bases
                && qualities == other.qualities
                && Objects.equals(tags(), other.tags());
    }

    @Override
    public int hashCode() {
        return Objects.hash(
                readName,
                flags,
                contig,
                position,
                mappingQuality,
                cigar,
                mateContig,
                matePosition,
                templateLength,
                tags());
    }

    @Override
    public String toString() {
        return "SamRecord[readName=%s, flags=%s, contig=%s, position=%s, mappingQuality=%s, cigar=%s, mateContig=%s, matePosition=%s, templateLength=%s, bases=%s, qualities=%s, tags=%s]"
                .formatted(
                        readName,
                        flags,
                        contig,
                        position,
                        mappingQuality,
                        cigar,
                        mateContig,
                        matePosition,
                        templateLength,
                        formatBytes(bases),
                        formatBytes(qualities),
                        tags());
    }

    private static String formatBytes(byte @Nullable [] bytes) {
        return bytes == null ? "null" : new String(bytes, US_ASCII);
    }
}
