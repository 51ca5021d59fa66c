package io.spotline.examples.sequencing;

import io.spotline.genomics.SamRecord;

/** One row of the QC table. The counts are of primary records, as in {@code samtools flagstat}. */
record SampleQc(
        String sample,
        long readCount,
        long mappedCount,
        long properlyPairedCount,
        long duplicateCount,
        long baseCount) {
    private static final int PROPER_PAIR = 0x2;
    private static final int UNMAPPED = 0x4;
    private static final int DUPLICATE = 0x400;
    private static final int SECONDARY_OR_SUPPLEMENTARY = 0x900;

    static SampleQc createEmpty(String sample) {
        return new SampleQc(sample, 0, 0, 0, 0, 0);
    }

    static SampleQc countRead(String sample, SamRecord read) {
        int flags = read.flags();
        return (flags & SECONDARY_OR_SUPPLEMENTARY) != 0
                ? createEmpty(sample)
                : new SampleQc(
                        sample,
                        1,
                        (flags & UNMAPPED) == 0 ? 1 : 0,
                        (flags & (PROPER_PAIR | UNMAPPED)) == PROPER_PAIR ? 1 : 0,
                        (flags & DUPLICATE) != 0 ? 1 : 0,
                        read.countBases());
    }

    SampleQc addCounts(SampleQc other) {
        return new SampleQc(
                sample,
                readCount + other.readCount,
                mappedCount + other.mappedCount,
                properlyPairedCount + other.properlyPairedCount,
                duplicateCount + other.duplicateCount,
                baseCount + other.baseCount);
    }
}
