package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.HeaderFormat;
import io.spotline.api.InputFormat;
import io.spotline.api.SplitInputStream;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The alignments of a CRAM 2.1, 3.0 or 3.1 file, with the values that {@code samtools view} prints.
 * No index is needed. One task reads a file of version 2.1.
 */
public final class CramFormat implements HeaderFormat<SamRecord> {
    private final @Nullable ReferenceGenome reference;
    private final boolean comparesHeaders;

    /** For files that need no reference: unaligned ones, and those that embed or omit it. */
    public CramFormat() {
        this(null, true);
    }

    public CramFormat(ReferenceGenome reference) {
        this(reference, true);
    }

    private CramFormat(@Nullable ReferenceGenome reference, boolean comparesHeaders) {
        this.reference = reference;
        this.comparesHeaders = comparesHeaders;
    }

    /** Returns a format that accepts files in which a contig has different lengths. */
    public CramFormat allowDifferentHeaders() {
        return new CramFormat(reference, false);
    }

    /**
     * Returns a format for the records that overlap {@code regions}, each once and in file order.
     * It pins each file's CRAI index, and reads little else.
     */
    public InputFormat<SamRecord> selectRegions(Regions regions) {
        return new RegionFormat<>(this, new CramRegionSource(this), regions, comparesHeaders);
    }

    /** Returns a format that also emits each file's header, before its records. */
    public InputFormat<SamItem> includeHeader() {
        return ItemFormat.wrapBinaryFormat(this);
    }

    @Override
    public List<String> readHeader(FileSplit file) throws IOException {
        return CramFileHeader.readHeader(file).lines().stream().map(SamHeaderLine::text).toList();
    }

    @Override
    public Class<SamRecord> getRecordType() {
        return SamRecord.class;
    }

    @Override
    public boolean isSplittable() {
        return true;
    }

    @Override
    public void readRecords(FileSplit split, Emitter<SamRecord> output) throws IOException {
        CramFileHeader header = readComparedHeader(split);
        boolean isSplit = CramScanner.hasChecksums(header.version());
        if (!isSplit && !split.isFirst()) {
            return;
        }
        CramSliceDecoder decoder = createDecoder(split, header);
        try (SplitInputStream content = (isSplit ? split : split.getWholeFile()).openContent()) {
            int offset = split.isFirst() ? CramScanner.DEFINITION_BYTES : 0;
            content.skipNBytes(offset);
            CramScanner scanner = new CramScanner(content, offset, header.version());
            if (!split.isFirst() && !scanner.skipToContainer()) {
                return;
            }
            for (CramScanner.Container container; (container = scanner.readContainer()) != null; ) {
                decoder.decodeContainer(
                        container, content.describeOffset(container.offset()), output);
            }
        }
    }

    CramFileHeader readComparedHeader(FileSplit split) throws IOException {
        CramFileHeader header = CramFileHeader.readHeader(split.getWholeFile());
        if (comparesHeaders && split.isFirst()) {
            header.getReferences()
                    .compareWithGlob(
                            split,
                            file -> CramFileHeader.readHeader(file).getReferences(),
                            "CramFormat");
        }
        return header;
    }

    CramSliceDecoder createDecoder(FileSplit split, CramFileHeader header) {
        return new CramSliceDecoder(
                header,
                split.getFileName(),
                reference == null ? null : new FastaReader(reference, split::openPinnedRange));
    }
}
