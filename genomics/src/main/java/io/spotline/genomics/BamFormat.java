package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.SplitInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The alignments of a BAM file. No index is needed. */
public final class BamFormat implements InputFormat<SamRecord> {
    private static final HeaderReader<BamScanner.Header> HEADER_READER = BamFormat::readHeader;

    private final boolean isSplittable;
    private final boolean comparesHeaders;

    public BamFormat() {
        this(true, true);
    }

    private BamFormat(boolean isSplittable, boolean comparesHeaders) {
        this.isSplittable = isSplittable;
        this.comparesHeaders = comparesHeaders;
    }

    /** Returns a format that reads each file in one task, for a file that cannot be split. */
    public static BamFormat createUnsplitFormat() {
        return new BamFormat(false, true);
    }

    /** Returns a format that accepts files in which a contig has different lengths. */
    public BamFormat allowDifferentHeaders() {
        return new BamFormat(isSplittable, false);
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
        BamScanner.Header header = HEADER_READER.readHeader(split.getWholeFile());
        Optional<FileSplit> firstFile = split.findFirstFile();
        if (comparesHeaders && split.isFirst() && firstFile.isPresent()) {
            header.references()
                    .checkSameAssembly(
                            HEADER_READER.readFirstHeader(firstFile.get()).references(),
                            firstFile.get(),
                            "BamFormat");
        }
        try (SplitInputStream content = split.openContent()) {
            BamScanner scanner = new BamScanner(content, header.contigs());
            if (split.isFirst()) {
                scanner.readHeader();
            } else if (!scanner.skipToRecord()) {
                return;
            }
            SamRecord record;
            while ((record = scanner.readRecord()) != null) {
                output.emit(record);
            }
        }
    }

    private static BamScanner.Header readHeader(FileSplit file) throws IOException {
        try (SplitInputStream content = file.openContent()) {
            return new BamScanner(content, List.of()).readHeader();
        }
    }
}
