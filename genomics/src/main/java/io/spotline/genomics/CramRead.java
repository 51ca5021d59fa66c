package io.spotline.genomics;

import org.jspecify.annotations.Nullable;

/** A record of a CRAM slice before its mates are resolved. Positions are one-based. */
final class CramRead {
    // The bits of the series CF.
    static final int HAS_QUALITIES = 0x1;
    static final int IS_DETACHED = 0x2;
    static final int HAS_LATER_MATE = 0x4;
    static final int LACKS_BASES = 0x8;
    // The bits of the series MF.
    static final int MATE_IS_REVERSE = 0x1;
    static final int MATE_IS_UNMAPPED = 0x2;

    @Nullable String name;
    int flags;
    int contigIndex;
    int position;
    int endPosition;
    int mappingQuality;
    String cigar = "*";
    int mateContigIndex = -1;
    int matePosition;
    int templateLength;
    byte[] bases = {};
    // Phred scores, or null.
    byte @Nullable [] qualities;
    String tags = "";
    // The index in the slice of the template's next record, or -1.
    int nextIndex = -1;
    boolean hasEarlierMate;
}
