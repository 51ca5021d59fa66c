package io.spotline.examples.sequencing;

import io.spotline.api.Emitter;
import io.spotline.genomics.SamRecord;

/** An alignment and its sample. */
record Read(String sample, SamRecord alignment) {
    /**
     * Emits each region of {@code length} bases that the read overlaps, as a line of a bcftools
     * targets file. The form {@code chr1:1-500} is ambiguous for a contig with a colon.
     */
    void emitRegions(int length, Emitter<String> output) {
        if (alignment.position() > 0) {
            int end = alignment.computeEndPosition();
            for (long start = (alignment.position() - 1L) / length * length + 1;
                    start <= end;
                    start += length) {
                output.emit(alignment.contig() + "\t" + start + "\t" + (start + length - 1));
            }
        }
    }
}
