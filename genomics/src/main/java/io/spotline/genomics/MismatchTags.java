package io.spotline.genomics;

import io.spotline.api.ByteArrays;

/**
 * Derives the tags {@code MD} and {@code NM}, which CRAM omits, from the differences between a read
 * and its reference.
 */
final class MismatchTags {
    private final StringBuilder mismatches = new StringBuilder();
    private int matchCount;
    private int editDistance;

    void startRead() {
        mismatches.setLength(0);
        matchCount = 0;
        editDistance = 0;
    }

    /** Adds bases that equal those of the reference. An {@code N} matches nothing. */
    void addEqualBases(byte[] bases, int start, int end) {
        for (int index = start; index < end; index++) {
            int unknownIndex = ByteArrays.findByte(bases, index, end, (byte) 'N');
            matchCount += unknownIndex - index;
            if (unknownIndex < end) {
                addMismatch((byte) 'N');
            }
            index = unknownIndex;
        }
    }

    /** Adds bases after the end of the reference, for which CRAM stores no difference. */
    void addOverhang(int baseCount) {
        matchCount += baseCount;
    }

    void addMismatch(byte referenceBase) {
        mismatches.append(matchCount).append((char) referenceBase);
        matchCount = 0;
        editDistance++;
    }

    /** Like htslib, gives a deletion without bases its {@code ^}. */
    void addDeletion(byte[] referenceBases, int baseCount) {
        mismatches.append(matchCount).append('^');
        for (int index = 0; index < baseCount; index++) {
            mismatches.append((char) referenceBases[index]);
        }
        matchCount = 0;
        editDistance += baseCount;
    }

    void addInsertion(int baseCount) {
        editDistance += baseCount;
    }

    /** Returns the value of {@code MD}, which is valid until {@link #startRead}. */
    CharSequence finishMismatches() {
        return mismatches.append(matchCount);
    }

    int getEditDistance() {
        return editDistance;
    }
}
