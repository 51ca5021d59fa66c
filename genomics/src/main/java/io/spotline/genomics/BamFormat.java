package io.spotline.genomics;

import io.spotline.api.ByteArrays;
import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.HeaderFormat;
import io.spotline.api.InputFormat;
import io.spotline.api.SplitInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The alignments of a BAM file. No index is needed. */
public final class BamFormat implements HeaderFormat<SamRecord> {
    static final HeaderReader<BamScanner.Header> HEADER_READER =
            file -> scanHeader(file, OutputStream.nullOutputStream());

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

    /**
     * Returns a format for the records that overlap {@code regions}, each once and in file order.
     * It pins each file's BAI or CSI index, and reads little else.
     */
    public InputFormat<SamRecord> selectRegions(Regions regions) {
        return new RegionFormat<>(this, new BamRegionSource(this), regions, comparesHeaders);
    }

    /** Returns a format that also emits each file's header, before its records. */
    public InputFormat<SamItem> includeHeader() {
        return ItemFormat.wrapBinaryFormat(this);
    }

    /** The contigs are those of the binary list, to which the records refer. */
    @Override
    public List<String> readHeader(FileSplit file) throws IOException {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        BamScanner.Header header = scanHeader(file, text);
        // Some writers pad the text with NUL bytes.
        byte[] bytes = text.toByteArray();
        int textEnd = ByteArrays.findByte(bytes, 0, bytes.length, (byte) 0);
        List<SamHeaderLine> lines =
                Sequences.decodeText(bytes, 0, textEnd, "the header")
                        .lines()
                        .filter(line -> !line.isBlank())
                        .map(line -> new SamHeaderLine(line.stripTrailing()))
                        .toList();
        Map<String, SamHeaderLine> linesByContig = new HashMap<>();
        lines.stream()
                .filter(line -> line.hasType("SQ"))
                .forEach(line -> linesByContig.put(line.findValue("SN").orElse(""), line));
        Stream<SamHeaderLine> contigLines =
                header.contigs().stream()
                        .map(
                                name ->
                                        linesByContig
                                                .getOrDefault(
                                                        name, new SamHeaderLine("@SQ\tSN:" + name))
                                                .withValue(
                                                        "LN",
                                                        Long.toString(
                                                                header.references()
                                                                        .getLength(name))));
        boolean keepsOrder = !linesByContig.isEmpty();
        List<SamHeaderLine> leadingLines =
                lines.stream().takeWhile(line -> keepsOrder && !line.hasType("SQ")).toList();
        return Stream.of(
                        lines.stream().filter(line -> line.hasType("HD")),
                        leadingLines.stream().filter(line -> !line.hasType("HD")),
                        contigLines,
                        lines.stream()
                                .skip(leadingLines.size())
                                .filter(line -> !line.hasType("HD") && !line.hasType("SQ")))
                .flatMap(group -> group)
                .map(SamHeaderLine::text)
                .toList();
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
        BamScanner.Header header = readComparedHeader(split);
        try (SplitInputStream content = split.openContent()) {
            BamScanner scanner = new BamScanner(content, header.contigs());
            if (split.isFirst()) {
                scanner.readHeader(OutputStream.nullOutputStream());
            } else if (!scanner.skipToRecord()) {
                return;
            }
            SamRecord record;
            while ((record = scanner.readRecord()) != null) {
                output.emit(record);
            }
        }
    }

    BamScanner.Header readComparedHeader(FileSplit split) throws IOException {
        BamScanner.Header header = HEADER_READER.readHeader(split.getWholeFile());
        if (comparesHeaders && split.isFirst()) {
            header.references()
                    .compareWithGlob(
                            split,
                            file -> HEADER_READER.readHeader(file).references(),
                            "BamFormat");
        }
        return header;
    }

    private static BamScanner.Header scanHeader(FileSplit file, OutputStream text)
            throws IOException {
        try (SplitInputStream content = file.openContent()) {
            return new BamScanner(content, List.of()).readHeader(text);
        }
    }
}
