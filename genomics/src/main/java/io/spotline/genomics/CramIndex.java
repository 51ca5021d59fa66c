package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.spotline.api.FileEncoder;
import io.spotline.api.OutputOptions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** The {@code .crai} format: gzip-compressed lines, one for each contig of each slice. */
final class CramIndex {
    static final String EXTENSION = ".crai";

    private static final Pattern LINE =
            Pattern.compile("(-1|[0-9]{1,9})(\t-?[0-9]{1,18}){2}(\t[0-9]{1,18}){3}");

    private CramIndex() {}

    /**
     * @param contigIndex -1 for unplaced reads
     * @param position one-based
     * @param sliceOffset from the end of the container's header
     */
    record Entry(
            int contigIndex,
            long position,
            long span,
            long containerOffset,
            long sliceOffset,
            long sliceBytes) {
        void writeSummary(BinaryBuffer summary) {
            Arrays.stream(
                            new long[] {
                                contigIndex,
                                position,
                                span,
                                containerOffset,
                                sliceOffset,
                                sliceBytes
                            })
                    .forEach(summary::putLong);
        }
    }

    static List<Entry> parseEntries(IndexedFile file, byte[] text, int contigCount) {
        List<Entry> entries = new ArrayList<>();
        for (String line :
                new String(text, US_ASCII).lines().filter(line -> !line.isBlank()).toList()) {
            long[] values =
                    LINE.matcher(line).matches()
                            ? Arrays.stream(line.split("\t", -1))
                                    .mapToLong(Long::parseLong)
                                    .toArray()
                            : null;
            if (values == null || values[0] >= contigCount) {
                throw file.createMismatchException("its line \"%.80s\" is invalid".formatted(line));
            }
            entries.add(
                    new Entry(
                            (int) values[0],
                            values[1],
                            values[2],
                            values[3],
                            values[4],
                            values[5]));
        }
        return entries;
    }

    /** Returns the index of sections whose summaries consist of entries. */
    static FileEncoder.IndexFile encodeIndex(List<FileEncoder.Section> sections) {
        StringBuilder lines = new StringBuilder();
        for (FileEncoder.Section section : sections) {
            ByteBuffer summary = ByteBuffer.wrap(section.summary()).order(ByteOrder.LITTLE_ENDIAN);
            while (summary.hasRemaining()) {
                lines.append(summary.getLong()).append('\t');
                lines.append(summary.getLong()).append('\t');
                lines.append(summary.getLong()).append('\t');
                lines.append(summary.getLong() + section.offset()).append('\t');
                lines.append(summary.getLong()).append('\t');
                lines.append(summary.getLong()).append('\n');
            }
        }
        // htslib reads only the first gzip member of the index.
        return new FileEncoder.IndexFile(
                EXTENSION,
                OutputOptions.Compression.NONE,
                new CramGzipCompressor().compress(lines.toString().getBytes(US_ASCII), null));
    }
}
