package io.spotline.genomics;

/** The bits of {@link SamRecord#flags}. */
final class SamFlags {
    static final int PAIRED = 0x1;
    static final int UNMAPPED = 0x4;
    static final int MATE_UNMAPPED = 0x8;
    static final int REVERSE = 0x10;
    static final int MATE_REVERSE = 0x20;
    static final int FIRST_SEGMENT = 0x40;
    static final int ALL_DEFINED = 0xFFF;

    private SamFlags() {}

    /** Returns the bits that a record's mate has if the record has {@code flags}. */
    static int deriveMateFlags(int flags) {
        return PAIRED
                | ((flags & UNMAPPED) == 0 ? 0 : MATE_UNMAPPED)
                | ((flags & REVERSE) == 0 ? 0 : MATE_REVERSE);
    }
}
