package io.spotline.genomics;

import io.spotline.api.HeaderFormat;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.Pipeline;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The header of a SAM or BAM file. Immutable. An invalid or contradictory header causes a {@link
 * MalformedRecordException}.
 */
public final class SamHeader {
    private static final Pattern LINE = Pattern.compile("@[A-Za-z]{2}(\t[^\r\n\0]*)?");
    private static final SamHeaderLine DEFAULT_VERSION_LINE = new SamHeaderLine("@HD\tVN:1.6");

    private final SamHeaderLine versionLine;
    private final List<SamHeaderLine> contigLines;
    private final ContigDictionary dictionary;
    private final List<SamHeaderLine> otherLines;

    /** Those of {@code otherLines} at a lower index precede the contigs. */
    private final int leadingLineCount;

    private final Set<String> readGroupIds;

    private SamHeader(
            SamHeaderLine versionLine,
            List<SamHeaderLine> contigLines,
            ContigDictionary dictionary,
            List<SamHeaderLine> otherLines,
            int leadingLineCount) {
        this.versionLine = versionLine;
        this.contigLines = contigLines;
        this.dictionary = dictionary;
        this.otherLines = otherLines;
        this.leadingLineCount = leadingLineCount;
        readGroupIds = collectIds(otherLines, "RG");
    }

    /** Parses header lines, such as those of a {@code .dict} file. */
    public static SamHeader parseHeader(String text) {
        return parseLines(text.lines().toList());
    }

    /**
     * Returns a header with the contigs of a {@code .fai} file, as {@link Pipeline#loadText}
     * returns it.
     */
    public static SamHeader parseFastaIndex(List<String> lines) {
        return parseLines(
                Contig.parseFastaIndex(lines).stream()
                        .map(contig -> "@SQ\tSN:" + contig.name() + "\tLN:" + contig.length())
                        .toList());
    }

    /** Returns the {@linkplain #mergeHeaders merged} headers of files of any size. */
    public static SamHeader loadHeader(
            Pipeline pipeline, String glob, HeaderFormat<SamRecord> format) {
        SamHeaderMerger merger = new SamHeaderMerger(false);
        pipeline.loadHeaders(glob, format).forEach(merger::addLines);
        return merger.buildHeader();
    }

    /**
     * Returns all contigs, read groups, programs and comments, without those that an earlier header
     * has. Throws if a contig has two lengths or checksums, or if two read groups share an id;
     * {@link MergedAlignments} can rename those. A program whose id is taken gets a suffix.
     */
    public static SamHeader mergeHeaders(List<SamHeader> headers) {
        SamHeaderMerger merger = new SamHeaderMerger(false);
        for (int index = 0; index < headers.size(); index++) {
            merger.addHeader("header " + (index + 1), headers.get(index));
        }
        return merger.buildHeader();
    }

    static SamHeader parseLines(List<String> texts) {
        List<SamHeaderLine> lines =
                texts.stream().filter(text -> !text.isBlank()).map(SamHeader::parseLine).toList();
        List<SamHeaderLine> contigLines =
                lines.stream().filter(line -> line.hasType("SQ")).toList();
        return new SamHeader(
                lines.stream()
                        .filter(line -> line.hasType("HD"))
                        .findFirst()
                        .orElse(DEFAULT_VERSION_LINE),
                contigLines,
                new ContigDictionary(contigLines.stream().map(SamHeader::parseContig).toList()),
                selectOtherLines(lines.stream()),
                contigLines.isEmpty()
                        ? 0
                        : selectOtherLines(lines.stream().takeWhile(line -> !line.hasType("SQ")))
                                .size());
    }

    /** Omits {@code @HD}, {@code @SQ} and repeated definitions. */
    private static List<SamHeaderLine> selectOtherLines(Stream<SamHeaderLine> lines) {
        Set<SamHeaderLine> definitions = new HashSet<>();
        return lines.filter(line -> !line.hasType("HD") && !line.hasType("SQ"))
                .filter(line -> line.hasType("CO") || definitions.add(line))
                .toList();
    }

    /** Returns this header with one more line, such as {@code "@RG\tID:a\tSM:b\tPL:ILLUMINA"}. */
    public SamHeader addLine(String text) {
        SamHeaderLine line = parseLine(text);
        if (line.hasType("SQ")) {
            return parseLines(Stream.concat(getFileLines().stream(), Stream.of(text)).toList());
        }
        return line.hasType("HD")
                ? new SamHeader(line, contigLines, dictionary, otherLines, leadingLineCount)
                : new SamHeader(
                        versionLine,
                        contigLines,
                        dictionary,
                        selectOtherLines(Stream.concat(otherLines.stream(), Stream.of(line))),
                        leadingLineCount);
    }

    public SamHeader addReadGroup(String id, String sample) {
        if ((id + sample).contains("\t")) {
            throw new MalformedRecordException(
                    "id=\"%.80s\" or sample=\"%.80s\" contains a tab".formatted(id, sample));
        }
        return addLine("@RG\tID:" + id + "\tSM:" + sample);
    }

    /** Returns this header without the read groups of other samples. */
    public SamHeader selectSample(String sample) {
        Predicate<SamHeaderLine> isKept =
                line -> !line.hasType("RG") || line.findValue("SM").equals(Optional.of(sample));
        return new SamHeader(
                versionLine,
                contigLines,
                dictionary,
                otherLines.stream().filter(isKept).toList(),
                (int) otherLines.stream().limit(leadingLineCount).filter(isKept).count());
    }

    public List<Contig> getContigs() {
        return dictionary.getContigs();
    }

    /** Returns the sample of each read group that has one, by the read group's id. */
    public Map<String, String> getSamplesByReadGroup() {
        Map<String, String> samplesById = new LinkedHashMap<>();
        for (SamHeaderLine line : otherLines) {
            if (line.hasType("RG")) {
                line.findValue("SM")
                        .ifPresent(sample -> samplesById.put(line.getValue("ID"), sample));
            }
        }
        return samplesById;
    }

    /** Returns {@code @HD}, the contigs, and then the other lines. */
    public List<String> getLines() {
        return moveContigsFirst().getFileLines();
    }

    /** Returns the lines in the order of a BAM file, where others can precede the contigs. */
    List<String> getFileLines() {
        return Stream.of(
                        List.of(versionLine),
                        otherLines.subList(0, leadingLineCount),
                        contigLines,
                        otherLines.subList(leadingLineCount, otherLines.size()))
                .flatMap(List::stream)
                .map(SamHeaderLine::text)
                .toList();
    }

    /** Returns the lines, each with a line feed. */
    public String getText() {
        return joinLines(getLines());
    }

    static String joinLines(List<String> lines) {
        return String.join("\n", lines) + "\n";
    }

    ContigDictionary getDictionary() {
        return dictionary;
    }

    Set<String> getReadGroupIds() {
        return readGroupIds;
    }

    int getLeadingLineCount() {
        return leadingLineCount;
    }

    private SamHeader moveContigsFirst() {
        return new SamHeader(versionLine, contigLines, dictionary, otherLines, 0);
    }

    SamHeader markSorted() {
        return addLine(versionLine.removeOrder().withValue("SO", "coordinate").text());
    }

    private static SamHeaderLine parseLine(String text) {
        if (!LINE.matcher(text).matches()) {
            throw new MalformedRecordException(
                    "\"%.200s\" is not a SAM header line, which has '@', two letters and tab-separated fields"
                            .formatted(text));
        }
        return new SamHeaderLine(text);
    }

    private static Contig parseContig(SamHeaderLine line) {
        String length = line.getValue("LN").strip();
        if (!length.matches("[0-9]{1,10}") || Long.parseLong(length) > Integer.MAX_VALUE) {
            throw new MalformedRecordException(
                    "the header line \"%.200s\" needs a length of at most %d"
                            .formatted(line.text(), Integer.MAX_VALUE));
        }
        return new Contig(line.getValue("SN"), Long.parseLong(length));
    }

    private static Set<String> collectIds(List<SamHeaderLine> lines, String type) {
        Set<String> ids = new HashSet<>();
        for (SamHeaderLine line : lines) {
            if (line.hasType(type) && !ids.add(line.getValue("ID"))) {
                throw new MalformedRecordException(
                        "the header has two different @%s lines with ID:%s"
                                .formatted(type, line.getValue("ID")));
            }
        }
        return ids;
    }
}
