package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;
import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.PairFormat;
import io.spotline.api.RecordScanner;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Two FASTQ files with the mates in the same order. Mates have the same name: the title up to its
 * first space or tab, without a final slash and digit. Names may also end in {@code .1} and {@code
 * .2}, or in {@code _1} and {@code _2}. A bad read is never skipped.
 */
public final class FastqPairFormat implements PairFormat<FastqPair> {
    @Override
    public Class<FastqPair> getRecordType() {
        return FastqPair.class;
    }

    @Override
    public RecordScanner createRecordScanner() {
        return new FastqRecordScanner(/* allowsBadRecords= */ false);
    }

    @Override
    public void readPairs(FileSplit first, FileSplit second, Emitter<FastqPair> output)
            throws IOException {
        try (LineReader lines = LineReader.open(first);
                LineReader mateLines = readMate(second, () -> LineReader.open(second))) {
            FastqParser parser = new FastqParser(lines, first);
            FastqParser mateParser = new FastqParser(mateLines, second);
            MateStep<@Nullable FastqRecord> parseMate = mateParser::parseNextRecord;
            for (long index = first.countPrecedingRecords().orElseThrow(); ; index++) {
                FastqRecord read = parser.parseNextRecord();
                FastqRecord mate = readMate(second, parseMate);
                if (read == null && mate == null) {
                    return;
                }
                if (read == null || mate == null) {
                    throw createLengthException(second, index, /* isMateShorter= */ mate == null);
                }
                if (!haveSameName(read.title(), mate.title())) {
                    throw createNameException(second, index, read, mate);
                }
                output.emit(new FastqPair(index, read, mate));
            }
        }
    }

    @FunctionalInterface
    private interface MateStep<T extends @Nullable Object> {
        T runStep() throws IOException;
    }

    /** The engine names only the first file in an error. */
    private static <T extends @Nullable Object> T readMate(FileSplit mate, MateStep<T> step)
            throws IOException {
        try {
            return step.runStep();
        } catch (MalformedRecordException cause) {
            throw new MalformedRecordException(
                    "in its mate file " + mate.describeFile() + ": " + cause.getMessage());
        }
    }

    private static boolean haveSameName(byte[] first, byte[] second) {
        int firstEnd = findNameEnd(first);
        int secondEnd = findNameEnd(second);
        int index = Arrays.mismatch(first, 0, firstEnd, second, 0, secondEnd);
        return index < 0
                || (index > 0
                        && index + 1 == firstEnd
                        && index + 1 == secondEnd
                        && (first[index - 1] == '.' || first[index - 1] == '_')
                        && first[index] == '1'
                        && second[index] == '2');
    }

    private static int findNameEnd(byte[] title) {
        int end =
                ByteArrays.findAnyByte(title, 0, title.length, (byte) ' ', (byte) ' ', (byte) '\t');
        boolean hasMateNumber =
                end > 2 && title[end - 2] == '/' && Character.isDigit(title[end - 1]);
        return hasMateNumber ? end - 2 : end;
    }

    private static MalformedRecordException createLengthException(
            FileSplit second, long pairCount, boolean isMateShorter) {
        String template =
                isMateShorter
                        ? "the file has more than %d reads, but its mate file %s ends after that many"
                        : "the file ends after %d reads, but its mate file %s has more";
        return new MalformedRecordException(
                template.formatted(pairCount, second.describeFile())
                        + "; one of them is truncated, or was filtered without the other");
    }

    private static MalformedRecordException createNameException(
            FileSplit second, long index, FastqRecord read, FastqRecord mate) {
        return new MalformedRecordException(
                ("FASTQ record %d is \"%.200s\", but \"%.200s\" in its mate file %s; both files"
                                + " must have the same reads in the same order")
                        .formatted(
                                index + 1,
                                new String(read.title(), UTF_8),
                                new String(mate.title(), UTF_8),
                                second.describeFile()));
    }
}
