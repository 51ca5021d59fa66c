package io.spotline.genomics;

import io.spotline.api.FileSplit;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the records of a VCF file depend on. {@code columns} are those of the #CHROM line. */
record VcfColumns(List<String> columns, ReferenceSequences references) {
    static final int FIXED_COLUMN_COUNT = 8;
    static final int FIRST_SAMPLE_INDEX = 9;

    private static final Pattern CONTIG_ID = Pattern.compile("[<,]ID=([^,>]+)");
    private static final Pattern CONTIG_LENGTH = Pattern.compile("[<,]length=([^,>]+)");

    static VcfColumns readColumns(FileSplit file) throws IOException {
        ReferenceSequences references = new ReferenceSequences();
        try (LineReader lines = LineReader.open(file)) {
            while (lines.readNonBlankLine() && lines.startsWith('#')) {
                if (Sequences.hasPrefix(lines, "##contig=")) {
                    String line = lines.decodeLine();
                    Matcher id = CONTIG_ID.matcher(line);
                    Matcher length = CONTIG_LENGTH.matcher(line);
                    if (id.find() && length.find()) {
                        references.addContig(id.group(1), length.group(1));
                    }
                }
                List<String> columns = parseColumns(lines);
                if (!columns.isEmpty()) {
                    return new VcfColumns(columns, references);
                }
            }
        }
        throw createMissingColumnsException(file);
    }

    static MalformedRecordException createMissingColumnsException(FileSplit file)
            throws IOException {
        try (LineReader lines = LineReader.open(file)) {
            if (!lines.readNonBlankLine()) {
                return new MalformedRecordException(
                        "the file is empty, but a VCF file without records still has a #CHROM line; its writer may have failed, so write it again or exclude it from the glob");
            }
        }
        return new MalformedRecordException(
                "the VCF header lacks a #CHROM line with at least 8 tab-separated columns");
    }

    /** Returns the columns of the current line if it is a #CHROM line, and otherwise none. */
    static List<String> parseColumns(LineReader lines) {
        if (!Sequences.hasPrefix(lines, "#CHROM\t")) {
            return List.of();
        }
        lines.stripTrailingSpaces();
        List<String> columns = List.of(lines.decodeLine().split("\t", -1));
        return columns.size() >= FIXED_COLUMN_COUNT ? columns : List.of();
    }

    /** Returns the sample names among the {@code columns} of a #CHROM line. */
    static List<String> getSamples(List<String> columns) {
        return columns.subList(Math.min(FIRST_SAMPLE_INDEX, columns.size()), columns.size());
    }

    /** Throws unless the samples agree with {@code expected}, the header of {@code firstFile}. */
    void checkSameSamples(VcfColumns expected, FileSplit firstFile) {
        List<String> samples = getSamples(columns);
        List<String> expectedSamples = getSamples(expected.columns);
        if (!samples.equals(expectedSamples)) {
            int index = Arrays.mismatch(samples.toArray(), expectedSamples.toArray());
            throw new MalformedRecordException(
                    "sample %d is %s, but %s in %s; give all files the same samples in the same order (bcftools view -S), or, if the job treats each file by itself, use VcfFormat.allowDifferentHeaders()"
                            .formatted(
                                    index + 1,
                                    describeSample(samples, index),
                                    describeSample(expectedSamples, index),
                                    firstFile.describeFile()));
        }
    }

    private static String describeSample(List<String> samples, int index) {
        return index < samples.size() ? "\"%.80s\"".formatted(samples.get(index)) : "absent";
    }
}
