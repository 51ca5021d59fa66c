package io.spotline.genomics;

/** The validation of a CIGAR string that SAM and BAM share. */
final class Cigars {
    private Cigars() {}

    /** Returns the number of read bases that {@code cigar} covers, or -1 if it is malformed. */
    static long countReadBases(String cigar) {
        long baseCount = 0;
        long length = -1;
        for (int index = 0; index < cigar.length(); index++) {
            char character = cigar.charAt(index);
            if (character >= '0' && character <= '9' && length <= Integer.MAX_VALUE) {
                length = Math.max(length, 0) * 10 + (character - '0');
                continue;
            }
            boolean consumesBases = "MIS=X".indexOf(character) >= 0;
            if (length < 0 || !(consumesBases || "DNHPB".indexOf(character) >= 0)) {
                return -1;
            }
            baseCount += consumesBases ? length : 0;
            length = -1;
        }
        return length < 0 && !cigar.isEmpty() ? baseCount : -1;
    }
}
