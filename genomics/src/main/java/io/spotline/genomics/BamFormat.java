package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.SplitInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The alignments of a BAM file. No index is needed. */
public final class BamFormat implements InputFormat<SamRecord> {
    private final boolean isSplittable;

    public BamFormat() {
        this(true);
    }

    private BamFormat(boolean isSplittable) {
        this.isSplittable = isSplittable;
    }

    /** Returns a format that reads each file in one task, for a file that cannot be split. */
    public static BamFormat createUnsplitFormat() {
        return new BamFormat(false);
    }

    @Override
    public Class<SamRecord> getRecordType() {
        return SamRecord.class;
    }

    @Override
    public boolean isSplittable() {
        return isSplittable;
    }

    @Override
    public void readRecords(FileSplit split, Emitter<SamRecord> output) throws IOException {
        List<String> contigs;
        try (SplitInputStream content = split.getWholeFile().openContent()) {
            contigs = new BamScanner(content, 0).readHeader();
        }
        try (SplitInputStream content = split.openContent()) {
            BamScanner scanner = new BamScanner(content, contigs.size());
            if (split.isFirst()) {
                scanner.readHeader();
            } else if (!scanner.skipToRecord()) {
                return;
            }
            BamDecoder decoder = new BamDecoder(contigs);
            ByteBuffer bytes;
            while ((bytes = scanner.readRecord()) != null) {
                SamRecord record;
                try {
                    record = decoder.decodeRecord(bytes);
                } catch (RuntimeException exception) {
                    throw scanner.createException("invalid BAM record: " + exception);
                }
                output.emit(record);
            }
        }
    }
}
