package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.LineReader;
import java.io.IOException;
import java.util.Arrays;

/** FASTA, wrapped or not. A sequence is read by the split that holds its title. */
public final class FastaFormat implements InputFormat<FastaRecord> {
    /** The number of bases in the largest record. */
    public static final int MAX_BASE_COUNT = 16 << 20;

    private final int maxBaseCount;
    private final boolean emitsWindows;

    /**
     * Emits one record per sequence, and rejects one of more than {@link #MAX_BASE_COUNT} bases.
     */
    public FastaFormat() {
        this(MAX_BASE_COUNT, false);
    }

    private FastaFormat(int maxBaseCount, boolean emitsWindows) {
        this.maxBaseCount = maxBaseCount;
        this.emitsWindows = emitsWindows;
    }

    /** Returns a format that cuts sequences of any length into windows; the last may be shorter. */
    public static FastaFormat createWindowFormat(int windowBaseCount) {
        if (windowBaseCount < 1 || windowBaseCount > MAX_BASE_COUNT) {
            throw new IllegalArgumentException(
                    "windowBaseCount=" + windowBaseCount + " must be from 1 to " + MAX_BASE_COUNT);
        }
        return new FastaFormat(windowBaseCount, true);
    }

    @Override
    public Class<FastaRecord> getRecordType() {
        return FastaRecord.class;
    }

    @Override
    public boolean isSplittable() {
        return true;
    }

    @Override
    public void readRecords(FileSplit split, Emitter<FastaRecord> output) throws IOException {
        try (LineReader lines = LineReader.open(split)) {
            SequenceParser parser = new SequenceParser(lines, output);
            if (split.isFirst()) {
                parser.requireFirstTitle();
            }
            while (lines.readLine()) {
                if (lines.startsWith('>')) {
                    parser.parseSequence();
                }
            }
        }
    }

    private final class SequenceParser {
        private final LineReader lines;
        private final Emitter<FastaRecord> output;
        private byte[] bases = new byte[256];
        private int baseCount;
        private long windowOffset;
        private String title = "";

        SequenceParser(LineReader lines, Emitter<FastaRecord> output) {
            this.lines = lines;
            this.output = output;
        }

        void requireFirstTitle() throws IOException {
            while (readSequenceLine()) {
                if (!lines.isBlank()) {
                    throw lines.createException("expected a FASTA title that starts with '>'");
                }
            }
        }

        /** Parses the sequence whose title is the current line. */
        void parseSequence() throws IOException {
            title = lines.decodeRange(lines.getStart() + 1, lines.getEnd()).stripTrailing();
            windowOffset = 0;
            while (readSequenceLine()) {
                appendLine();
            }
            emitWindow();
        }

        private boolean readSequenceLine() throws IOException {
            return lines.peekFirstByte(0) != '>' && lines.readContinuationLine();
        }

        private void appendLine() {
            byte[] buffer = lines.getBuffer();
            int start = lines.getStart();
            int end = Sequences.findInvalidBase(buffer, start, lines.getEnd());
            for (int index = end; index < lines.getEnd(); index++) {
                if (buffer[index] != ' ' && buffer[index] != '\t') {
                    throw lines.createException(
                            "invalid base " + Sequences.describeByte(lines, end));
                }
            }
            while (start < end) {
                if (baseCount == maxBaseCount) {
                    if (!emitsWindows) {
                        throw lines.createException(
                                "sequence \"%.80s\" exceeds the limit of %d bases; use FastaFormat.createWindowFormat"
                                        .formatted(title, maxBaseCount));
                    }
                    emitWindow();
                }
                int length = Math.min(end - start, maxBaseCount - baseCount);
                if (baseCount + length > bases.length) {
                    bases = Arrays.copyOf(bases, Math.max(2 * bases.length, baseCount + length));
                }
                System.arraycopy(buffer, start, bases, baseCount, length);
                baseCount += length;
                start += length;
            }
        }

        private void emitWindow() {
            output.emit(new FastaRecord(title, windowOffset, Arrays.copyOf(bases, baseCount)));
            windowOffset += baseCount;
            baseCount = 0;
        }
    }
}
