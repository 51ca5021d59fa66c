package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.HeaderFormat;
import io.spotline.api.InputFormat;
import io.spotline.api.LineReader;
import io.spotline.api.TabFields;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Text VCF. Every record must have the columns of the {@code #CHROM} line. Records identify samples
 * by index, so all files of a source must have the same samples in the same order.
 */
public final class VcfFormat extends TabularFormat<VcfRecord> implements HeaderFormat<VcfRecord> {
    private static final HeaderReader<VcfColumns> HEADER_READER = VcfColumns::readColumns;

    private final boolean comparesHeaders;
    private final boolean comparesSamples;

    public VcfFormat() {
        this(/* comparesHeaders= */ true, /* comparesSamples= */ true);
    }

    private VcfFormat(boolean comparesHeaders, boolean comparesSamples) {
        super(VcfRecord.class, Integer.MAX_VALUE);
        this.comparesHeaders = comparesHeaders;
        this.comparesSamples = comparesSamples;
    }

    /** Returns a format that accepts files with different samples or references. */
    public VcfFormat allowDifferentHeaders() {
        return new VcfFormat(/* comparesHeaders= */ false, /* comparesSamples= */ false);
    }

    /** Returns a format that accepts files with different samples, but of only one reference. */
    public VcfFormat allowDifferentSamples() {
        return new VcfFormat(comparesHeaders, /* comparesSamples= */ false);
    }

    /**
     * Returns a format for the records that overlap {@code regions}, each once and in file order.
     * It pins each file's TBI or CSI index, and reads little else.
     */
    public InputFormat<VcfRecord> selectRegions(Regions regions) {
        return new RegionFormat<>(this, new VcfRegionSource(this), regions, comparesHeaders);
    }

    /** Returns a format that also emits each file's header, before its records. */
    public InputFormat<VcfItem> includeHeader() {
        return new ItemFormat<>(
                this,
                this::readRecords,
                line -> Optional.of("##fileformat=").filter(line::startsWith),
                VcfItem.class,
                VcfItem::new);
    }

    @Override
    public List<String> readHeader(FileSplit file) throws IOException {
        List<String> headerLines = new ArrayList<>();
        try (LineReader lines = LineReader.open(file)) {
            while (lines.readNonBlankLine() && lines.startsWith('#')) {
                lines.stripTrailingSpaces();
                headerLines.add(lines.decodeLine());
                if (!VcfColumns.parseColumns(lines).isEmpty()) {
                    return headerLines;
                }
            }
        }
        throw VcfColumns.createMissingColumnsException(file);
    }

    @Override
    public void readRecords(FileSplit split, Emitter<VcfRecord> output) throws IOException {
        readRecords(split, _ -> {}, output);
    }

    private void readRecords(
            FileSplit split, Consumer<LineReader> visitHeaderLine, Emitter<VcfRecord> output)
            throws IOException {
        readRecords(split, split, visitHeaderLine, output);
    }

    /** Reads the lines of {@code content}, which are some or all of those of {@code split}. */
    void readRecords(
            FileSplit split,
            FileSplit content,
            Consumer<LineReader> visitHeaderLine,
            Emitter<VcfRecord> output)
            throws IOException {
        VcfColumns header = HEADER_READER.readHeader(split.getWholeFile());
        if (comparesHeaders) {
            HeaderDefinitions.reportLaterFiles(
                    split, file -> HEADER_READER.readHeader(file).references(), "VcfFormat");
        }
        Optional<FileSplit> firstFile = split.findFirstFile();
        if (comparesHeaders && split.isFirst() && firstFile.isPresent()) {
            VcfColumns expected = HEADER_READER.readFirstHeader(firstFile.get());
            if (comparesSamples) {
                header.checkSameSamples(expected, firstFile.get());
            }
            header.references()
                    .checkSameAssembly(expected.references(), firstFile.get(), "VcfFormat");
        }
        int columnCount = header.columns().size();
        HeaderDefinitions definitions =
                new HeaderDefinitions(
                        split,
                        lines -> lines.startsWith('#'),
                        lines -> !VcfColumns.parseColumns(lines).isEmpty(),
                        VcfFormat::findDefinition);
        readRecords(
                content,
                // Without samples, FORMAT describes nothing, and tools differ in writing it.
                columnCount == VcfColumns.FIRST_SAMPLE_INDEX
                        ? VcfColumns.FIXED_COLUMN_COUNT
                        : columnCount,
                columnCount,
                definitions.wrapHeaderTest(
                        lines -> checkHeaderLine(lines, header), comparesHeaders),
                visitHeaderLine,
                output);
    }

    private static Optional<HeaderDefinitions.Definition> findDefinition(LineReader lines) {
        if (!Sequences.hasPrefix(lines, "##contig=")) {
            return Optional.empty();
        }
        return VcfHeaderLine.parseLine(lines.decodeLine().stripTrailing())
                .findContig()
                .filter(contig -> contig.length() > 0)
                .map(
                        contig ->
                                HeaderDefinitions.Definition.describeContig(
                                        contig.name(), Long.toString(contig.length())));
    }

    /**
     * Returns whether the current line is a header line. Concatenated files have several headers.
     */
    private static boolean checkHeaderLine(LineReader lines, VcfColumns header) {
        if (!lines.startsWith('#')) {
            return false;
        }
        List<String> columns = VcfColumns.parseColumns(lines);
        if (!columns.isEmpty()
                && !VcfColumns.getSamples(columns)
                        .equals(VcfColumns.getSamples(header.columns()))) {
            throw lines.createException(
                    "the samples differ from those of the file's first #CHROM line");
        }
        return true;
    }

    @Override
    VcfRecord parseRecord(TabFields fields, int fieldCount) {
        String format = decodeOptional(fields, 8);
        String[] samples = new String[Math.max(0, fieldCount - VcfColumns.FIRST_SAMPLE_INDEX)];
        int keyCount = format == null ? Integer.MAX_VALUE : countValues(format);
        boolean hasGenotype = format != null && (format.equals("GT") || format.startsWith("GT:"));
        for (int index = 0; index < samples.length; index++) {
            int fieldIndex = VcfColumns.FIRST_SAMPLE_INDEX + index;
            String sample = fields.decodeString(fieldIndex);
            if (hasGenotype && !startsWithGenotype(sample)) {
                throw fields.createException(fieldIndex, "a genotype such as 0/1");
            }
            if ((sample.isEmpty() && index == samples.length - 1)
                    || countValues(sample) > keyCount) {
                throw fields.createException(
                        fieldIndex, "the values of FORMAT " + fields.decodeString(8));
            }
            samples[index] = sample;
        }
        return new VcfRecord(
                fields.decodeString(0),
                fields.parseInteger(1, 0, Long.MAX_VALUE),
                decodeOptional(fields, 2),
                fields.decodeString(3),
                fields.isNull(4) ? List.of() : List.of(fields.decodeString(4).split(",", -1)),
                fields.isNull(5) ? null : fields.parseDouble(5),
                decodeOptional(fields, 6),
                decodeOptional(fields, 7),
                format,
                List.of(samples));
    }

    private static int countValues(String column) {
        int valueCount = 1;
        for (int index = 0; index < column.length(); index++) {
            valueCount += column.charAt(index) == ':' ? 1 : 0;
        }
        return valueCount;
    }

    /** Tests for separated alleles. Since VCF 4.4, a separator can also precede the first one. */
    private static boolean startsWithGenotype(String sample) {
        boolean followsAllele = false;
        for (int index = 0; index < sample.length() && sample.charAt(index) != ':'; index++) {
            char character = sample.charAt(index);
            boolean isAllele = character == '.' || (character >= '0' && character <= '9');
            boolean isSeparator = character == '/' || character == '|';
            if (!isAllele && !(isSeparator && (followsAllele || index == 0))) {
                return false;
            }
            followsAllele = isAllele;
        }
        return followsAllele;
    }
}
