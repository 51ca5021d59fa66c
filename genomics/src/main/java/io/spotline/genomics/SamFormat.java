package io.spotline.genomics;

import io.spotline.api.ByteArrays;
import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.HeaderFormat;
import io.spotline.api.InputFormat;
import io.spotline.api.LineReader;
import io.spotline.api.TabFields;
import io.spotline.genomics.HeaderDefinitions.Definition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The alignments of a text SAM file. Header lines are skipped. */
public final class SamFormat extends TabularFormat<SamRecord> implements HeaderFormat<SamRecord> {
    private static final int MANDATORY_COLUMN_COUNT = 11;
    private static final int MIN_TAG_LENGTH = "XX:Z:".length();
    private static final Pattern CONTIG_NAME = Pattern.compile("\tSN:([^\t]+)");
    private static final Pattern CONTIG_LENGTH = Pattern.compile("\tLN:([^\t]+)");
    private static final HeaderReader<ReferenceSequences> HEADER_READER = SamFormat::readReferences;

    private final boolean comparesHeaders;

    public SamFormat() {
        this(true);
    }

    private SamFormat(boolean comparesHeaders) {
        super(SamRecord.class, MANDATORY_COLUMN_COUNT + 1);
        this.comparesHeaders = comparesHeaders;
    }

    /** Returns a format that accepts files in which a contig has different lengths. */
    public SamFormat allowDifferentHeaders() {
        return new SamFormat(false);
    }

    /** Returns a format that also emits each file's header, before its records. */
    public InputFormat<SamItem> includeHeader() {
        return new ItemFormat<>(
                this, this::readRecords, SamFormat::findUniqueKey, SamItem.class, SamItem::new);
    }

    private static Optional<String> findUniqueKey(String line) {
        if (line.startsWith("@SQ\t")) {
            return CONTIG_NAME.matcher(line).results().findFirst().map(MatchResult::group);
        }
        return Optional.of("@HD").filter(line::startsWith);
    }

    @Override
    public List<String> readHeader(FileSplit file) throws IOException {
        return readHeaderLines(file);
    }

    @Override
    public void readRecords(FileSplit split, Emitter<SamRecord> output) throws IOException {
        readRecords(split, _ -> {}, output);
    }

    void readRecords(
            FileSplit split, Consumer<LineReader> visitHeaderLine, Emitter<SamRecord> output)
            throws IOException {
        if (comparesHeaders) {
            HeaderDefinitions.reportLaterFiles(split, HEADER_READER, "SamFormat");
        }
        Optional<FileSplit> firstFile = split.findFirstFile();
        if (comparesHeaders && split.isFirst() && firstFile.isPresent()) {
            HEADER_READER
                    .readHeader(split.getWholeFile())
                    .checkSameAssembly(
                            HEADER_READER.readFirstHeader(firstFile.get()),
                            firstFile.get(),
                            "SamFormat");
        }
        HeaderDefinitions definitions =
                new HeaderDefinitions(
                        split, SamFormat::isHeaderLine, _ -> false, SamFormat::findDefinition);
        readRecords(
                split,
                MANDATORY_COLUMN_COUNT,
                MANDATORY_COLUMN_COUNT + 1,
                definitions.wrapHeaderTest(SamFormat::isHeaderLine, comparesHeaders),
                visitHeaderLine,
                output);
    }

    static Optional<Definition> findDefinition(LineReader lines) {
        return Sequences.hasPrefix(lines, "@SQ\t") || Sequences.hasPrefix(lines, "@RG\t")
                ? parseDefinition(new SamHeaderLine(lines.decodeLine().stripTrailing()))
                : Optional.empty();
    }

    /** Returns empty unless {@code line} defines a contig, read group or program. */
    static Optional<Definition> parseDefinition(SamHeaderLine line) {
        if (line.hasType("SQ")) {
            return line.findValue("SN")
                    .flatMap(
                            name ->
                                    line.findValue("LN")
                                            .map(
                                                    length ->
                                                            Definition.describeContig(
                                                                    name, length)));
        }
        if (!line.hasType("RG") && !line.hasType("PG")) {
            return Optional.empty();
        }
        String kind = line.hasType("RG") ? "read group " : "program ";
        return line.findValue("ID")
                .map(
                        id ->
                                new Definition(
                                        kind + id,
                                        line.listFields().stream().sorted().toList().toString()));
    }

    /** A string tag can end with a space. */
    @Override
    boolean keepsTrailingSpaces() {
        return true;
    }

    /** A header line starts with '@' and a two-letter code. A read name can start with '@' too. */
    static boolean isHeaderLine(LineReader lines) {
        return lines.startsWith('@')
                && (lines.getLength() == 3
                        || (lines.getLength() > 3
                                && Character.isWhitespace(
                                        lines.getBuffer()[lines.getStart() + 3] & 0xFF)));
    }

    static List<String> readHeaderLines(FileSplit file) throws IOException {
        List<String> headerLines = new ArrayList<>();
        try (LineReader lines = LineReader.open(file)) {
            while (lines.readNonBlankLine() && isHeaderLine(lines)) {
                lines.stripTrailingSpaces();
                headerLines.add(lines.decodeLine());
            }
        }
        return headerLines;
    }

    private static ReferenceSequences readReferences(FileSplit file) throws IOException {
        ReferenceSequences references = new ReferenceSequences();
        for (String line : readHeaderLines(file)) {
            Matcher name = CONTIG_NAME.matcher(line);
            Matcher length = CONTIG_LENGTH.matcher(line);
            if (line.startsWith("@SQ\t") && name.find() && length.find()) {
                references.addContig(name.group(1), length.group(1));
            } else if (line.startsWith("@RG\t")) {
                parseDefinition(new SamHeaderLine(line.stripTrailing()))
                        .ifPresent(references::addReadGroup);
            }
        }
        return references;
    }

    @Override
    SamRecord parseRecord(TabFields fields, int fieldCount) {
        byte[] bases = fields.copyBytes(9);
        byte[] qualities = fields.copyBytes(10);
        int baseCount = isAbsent(bases) ? 0 : bases.length;
        if (ByteArrays.findByteOutside(bases, 0, baseCount, '!', '~') < baseCount) {
            throw fields.createException(9, "* or bases in ASCII");
        }
        if (!isAbsent(qualities)
                && (qualities.length != baseCount
                        || ByteArrays.findByteOutside(qualities, 0, baseCount, '!', '~')
                                < baseCount)) {
            throw fields.createException(10, "* or " + baseCount + " qualities from '!' to '~'");
        }
        String cigar = fields.decodeString(5);
        if (!cigar.equals("*")) {
            long cigarBaseCount = Cigars.countReadBases(cigar);
            if (cigarBaseCount < 0 || (cigarBaseCount != baseCount && !isAbsent(bases))) {
                throw fields.createException(5, "* or a CIGAR for " + baseCount + " bases");
            }
        }
        String tags = fieldCount > MANDATORY_COLUMN_COUNT ? fields.decodeString(11) : "";
        for (int start = 0; start < tags.length(); ) {
            int tabIndex = tags.indexOf('\t', start);
            int end = tabIndex < 0 ? tags.length() : tabIndex;
            if (!isCompleteTag(tags, start, end)) {
                throw fields.createException(
                        11,
                        "complete tags such as NM:i:0, not \"%.80s\""
                                .formatted(tags.substring(start, end)));
            }
            start = end + 1;
        }
        return new SamRecord(
                fields.decodeString(0),
                (int) fields.parseInteger(1, 0, 0xFFFF),
                fields.decodeString(2),
                (int) fields.parseInteger(3, 0, Integer.MAX_VALUE),
                (int) fields.parseInteger(4, 0, 0xFF),
                cigar,
                fields.decodeString(6),
                (int) fields.parseInteger(7, 0, Integer.MAX_VALUE),
                (int) fields.parseInteger(8, -Integer.MAX_VALUE, Integer.MAX_VALUE),
                bases,
                qualities,
                tags);
    }

    private static boolean isAbsent(byte[] column) {
        return column.length == 1 && column[0] == '*';
    }

    private static boolean isCompleteTag(String tags, int start, int end) {
        int valueStart = start + MIN_TAG_LENGTH;
        int valueLength = end - valueStart;
        return valueLength >= 0
                && switch (tags.charAt(start + 3)) {
                    case 'Z' -> true;
                    case 'H' -> valueLength % 2 == 0;
                    case 'A', 'a', 'c', 'C', 'f', 'd' -> valueLength > 0;
                    case 'i', 'I' ->
                            valueLength > 0
                                    && (valueLength < 10
                                            || isInteger(tags.substring(valueStart, end)));
                    case 'B' ->
                            valueLength > 0
                                    && "cCsSiIf".indexOf(tags.charAt(valueStart)) >= 0
                                    && (valueLength == 1 || tags.charAt(valueStart + 1) == ',');
                    default -> false;
                };
    }

    /** Tests for a signed or unsigned 32-bit integer. */
    private static boolean isInteger(String text) {
        try {
            long value = Long.parseLong(text.strip());
            return value >= Integer.MIN_VALUE && value <= 0xFFFF_FFFFL;
        } catch (NumberFormatException _) {
            return false;
        }
    }
}
