package io.spotline.genomics;

import io.spotline.api.MalformedRecordException;
import io.spotline.api.Pipeline;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The header of a VCF file. Immutable. An invalid or contradictory header causes a {@link
 * MalformedRecordException}.
 */
public final class VcfHeader {
    private static final String DEFAULT_VERSION_LINE = "##fileformat=VCFv4.2";
    private static final String FIXED_COLUMNS = "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO";

    private final List<String> metaLines;
    private final ContigDictionary dictionary;
    private final List<String> samples;

    private VcfHeader(List<String> metaLines, ContigDictionary dictionary, List<String> samples) {
        this.metaLines = metaLines;
        this.dictionary = dictionary;
        this.samples = List.copyOf(samples);
        Set<String> distinctSamples = new HashSet<>();
        for (String sample : samples) {
            if (!sample.matches("[^\t\r\n\0]+") || !distinctSamples.add(sample)) {
                throw new MalformedRecordException(
                        "sample=\"%.80s\" is repeated, is empty, or contains a tab or line break"
                                .formatted(sample));
            }
        }
    }

    /** Parses {@code ##} lines. Without a {@code #CHROM} line, the header has no samples. */
    public static VcfHeader parseHeader(String text) {
        return mergeLines(Map.of("the header", text.lines().toList()));
    }

    /** Returns the {@linkplain #mergeHeaders merged} headers of files of any size. */
    public static VcfHeader loadHeader(Pipeline pipeline, String glob) {
        return mergeLines(pipeline.loadHeaders(glob, new VcfFormat()));
    }

    /**
     * Returns all definitions and other lines, each once, under the latest version. Throws if the
     * samples differ, if a contig has two lengths or checksums, or a field two numbers or types. A
     * header without samples can be merged with any other.
     */
    public static VcfHeader mergeHeaders(List<VcfHeader> headers) {
        Map<String, List<String>> linesBySource = new LinkedHashMap<>();
        headers.forEach(
                header ->
                        linesBySource.put(
                                "header " + (linesBySource.size() + 1), header.getLines()));
        return mergeLines(linesBySource);
    }

    /**
     * Returns this header with one more line, such as {@code
     * ##FILTER=<ID=LowQual,Description="...">}.
     */
    public VcfHeader addLine(String line) {
        return addLines(List.of(VcfHeaderLine.parseLine(line).text()));
    }

    /**
     * Returns this header with {@code contigs} after its own; see {@link Contig#parseFastaIndex}.
     */
    public VcfHeader addContigs(List<Contig> contigs) {
        return addLines(
                contigs.stream()
                        .map(
                                contig ->
                                        "##contig=<ID=%s%s>"
                                                .formatted(
                                                        contig.name(),
                                                        contig.length() > 0
                                                                ? ",length=" + contig.length()
                                                                : ""))
                        .toList());
    }

    public VcfHeader withSamples(List<String> newSamples) {
        return new VcfHeader(metaLines, dictionary, newSamples);
    }

    public List<Contig> getContigs() {
        return dictionary.getContigs();
    }

    public List<String> getSamples() {
        return samples;
    }

    public List<String> getLines() {
        String columns =
                samples.isEmpty()
                        ? FIXED_COLUMNS
                        : FIXED_COLUMNS + "\tFORMAT\t" + String.join("\t", samples);
        return Stream.concat(metaLines.stream(), Stream.of(columns)).toList();
    }

    /** Returns the lines, each with a line feed. */
    public String getText() {
        return String.join("\n", getLines()) + "\n";
    }

    ContigDictionary getDictionary() {
        return dictionary;
    }

    private VcfHeader addLines(List<String> lines) {
        VcfHeader merged =
                mergeLines(
                        Map.of(
                                "the header",
                                Stream.concat(getLines().stream(), lines.stream()).toList()));
        // The headers of many keys share one dictionary in memory.
        return merged.getContigs().equals(getContigs())
                ? new VcfHeader(merged.metaLines, dictionary, merged.samples)
                : merged;
    }

    private static VcfHeader mergeLines(Map<String, List<String>> linesBySource) {
        Map<String, VcfHeaderLine> linesByIdentity = new LinkedHashMap<>();
        Set<List<String>> contigOrders = new LinkedHashSet<>();
        List<String> samples = List.of();
        for (Map.Entry<String, List<String>> source : linesBySource.entrySet()) {
            Set<String> contigOrder = new LinkedHashSet<>();
            try {
                for (String text : source.getValue()) {
                    if (text.startsWith("#CHROM\t")) {
                        samples =
                                mergeSamples(
                                        samples,
                                        VcfColumns.getSamples(
                                                List.of(text.stripTrailing().split("\t", -1))));
                    } else if (!text.isBlank()
                            && (text.startsWith("##") || !text.startsWith("#"))) {
                        // A comment with one '#' is left out, because htslib refuses it.
                        VcfHeaderLine line = VcfHeaderLine.parseLine(text.stripTrailing());
                        linesByIdentity.merge(line.getIdentity(), line, VcfHeaderLine::mergeLine);
                        line.findContig().ifPresent(_ -> contigOrder.add(line.getIdentity()));
                    }
                }
            } catch (MalformedRecordException exception) {
                throw new MalformedRecordException(source.getKey() + ": " + exception.getMessage());
            }
            contigOrders.add(List.copyOf(contigOrder));
        }
        List<VcfHeaderLine> contigLines =
                ContigDictionary.mergeOrders(contigOrders).stream()
                        .map(identity -> Objects.requireNonNull(linesByIdentity.get(identity)))
                        .toList();
        VcfHeaderLine version = linesByIdentity.remove("fileformat");
        List<String> metaLines =
                new ArrayList<>(List.of(version == null ? DEFAULT_VERSION_LINE : version.text()));
        Iterator<VcfHeaderLine> nextContigs = contigLines.iterator();
        linesByIdentity
                .values()
                .forEach(
                        line ->
                                metaLines.add(
                                        (line.findContig().isPresent() ? nextContigs.next() : line)
                                                .text()));
        return new VcfHeader(
                List.copyOf(metaLines),
                new ContigDictionary(
                        contigLines.stream().map(line -> line.findContig().orElseThrow()).toList()),
                samples);
    }

    private static List<String> mergeSamples(List<String> samples, List<String> newSamples) {
        if (!samples.isEmpty() && !newSamples.isEmpty() && !samples.equals(newSamples)) {
            throw new MalformedRecordException(
                    "the samples are %.200s, but %.200s in an earlier header; one file needs the same samples in the same order"
                            .formatted(newSamples, samples));
        }
        return samples.isEmpty() ? newSamples : samples;
    }
}
