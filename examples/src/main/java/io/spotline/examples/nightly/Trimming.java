package io.spotline.examples.nightly;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.spotline.api.ByteArrays;
import io.spotline.api.Emitter;
import io.spotline.api.FlatMapFunction;
import io.spotline.api.MalformedRecordException;
import io.spotline.genomics.FastqRecord;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stages 1 and 2 for one FASTQ file: parses titles, and trims adapters and low qualities. */
final class Trimming implements FlatMapFunction<FastqRecord, Trimming.Read> {
    private static final Pattern SAMPLE_FILE_NAME = Pattern.compile("S([0-9]{1,9})_.*");
    private static final int SAMPLE_IN_TITLE = -1;
    private static final String ADAPTER = "AGATCGGAAGAGC";
    private static final int READ_LENGTH = 150;
    private static final int QUALITY_OFFSET = 33;
    private static final char MIN_UNMASKED_QUALITY = QUALITY_OFFSET + 10;

    record Read(long pair, boolean isSecondMate, short quality, long[] bases) {}

    private final int fileSample;

    /**
     * A part file of {@link GenerateReadsJob} has no sample in its name. Its titles end with the
     * sample number instead of a barcode.
     */
    Trimming(String fileName) {
        Matcher matcher = SAMPLE_FILE_NAME.matcher(fileName);
        if (matcher.matches()) {
            fileSample = Integer.parseInt(matcher.group(1));
        } else if (fileName.startsWith("part-")) {
            fileSample = SAMPLE_IN_TITLE;
        } else {
            throw new MalformedRecordException(
                    "the file name must start with S<sample>_: " + fileName);
        }
    }

    @Override
    public void apply(FastqRecord record, Emitter<Read> output) {
        // 1. The title is "instrument:run:flowcell:lane:tile:x:y mate:filtered:0:barcode".
        TitleCursor title = new TitleCursor(record.title());
        title.skipFields(3);
        long lane = title.readNumber(':');
        long tile = title.readNumber(':');
        long x = title.readNumber(':');
        long y = title.readNumber(' ');
        boolean isSecondMate = title.readFlag('1', '2');
        boolean isFiltered = title.readFlag('N', 'Y');
        long sample = fileSample;
        if (sample == SAMPLE_IN_TITLE) {
            title.skipFields(1);
            sample = title.readNumber(TitleCursor.END);
        }
        if (record.bases().length > READ_LENGTH) {
            throw title.createException(
                    "has " + record.bases().length + " bases; the limit is " + READ_LENGTH);
        }

        // 2.
        int length = isFiltered ? 0 : findTrimmedLength(record);
        if (length < 50) {
            return;
        }
        long[] bases = Bases.packLetters(record.bases(), length);
        byte[] qualities = record.qualities();
        for (int index = findLowQuality(qualities, 0, length);
                index < length;
                index = findLowQuality(qualities, index + 1, length)) {
            Bases.maskBase(bases, index);
        }
        if (Bases.countUnknownBases(bases) <= 2) {
            long pair = Identifiers.createPair(sample, lane, tile, x, y);
            output.emit(new Read(pair, isSecondMate, sumQualities(qualities, length), bases));
        }
    }

    private static int findTrimmedLength(FastqRecord record) {
        int adapterIndex = new String(record.bases(), ISO_8859_1).indexOf(ADAPTER);
        int length = adapterIndex < 0 ? record.bases().length : adapterIndex;
        while (length > 0 && record.qualities()[length - 1] - QUALITY_OFFSET < 20) {
            length--;
        }
        return length;
    }

    private static int findLowQuality(byte[] qualities, int start, int end) {
        return ByteArrays.findByteOutside(qualities, start, end, MIN_UNMASKED_QUALITY, '~');
    }

    private static short sumQualities(byte[] qualities, int length) {
        long partialSums = 0; // Four sums of 16 bits.
        for (int index = 0; index < length; index += Long.BYTES) {
            long word = Bases.readBytes(qualities, index, length);
            partialSums += (word & 0x00FF00FF00FF00FFL) + (word >>> 8 & 0x00FF00FF00FF00FFL);
        }
        return (short)
                (((partialSums * 0x0001000100010001L) >>> 48) - (long) QUALITY_OFFSET * length);
    }

    /** Reads the fields of a title from left to right. */
    private static final class TitleCursor {
        static final char END = '\n';
        private static final int MAX_DIGIT_COUNT = 9;

        private final byte[] title;
        private int index;

        TitleCursor(byte[] title) {
            this.title = title;
        }

        void skipFields(int count) {
            for (int field = 0; field < count && index < title.length; field++) {
                index = ByteArrays.findByte(title, index, title.length, (byte) ':') + 1;
            }
        }

        long readNumber(char terminator) {
            int start = index;
            long value = 0;
            int character;
            while ((character = readCharacter()) >= '0' && character <= '9') {
                value = 10 * value + character - '0';
            }
            int digitCount = index - start - 1;
            checkFormat(character == terminator && digitCount > 0 && digitCount <= MAX_DIGIT_COUNT);
            return value;
        }

        boolean readFlag(char falseValue, char trueValue) {
            int character = readCharacter();
            checkFormat(
                    (character == falseValue || character == trueValue) && readCharacter() == ':');
            return character == trueValue;
        }

        private int readCharacter() {
            int characterIndex = index++;
            return characterIndex < title.length ? title[characterIndex] : END;
        }

        private void checkFormat(boolean condition) {
            if (!condition) {
                throw createException(
                        "does not match instrument:run:flowcell:lane:tile:x:y mate:filtered:0:barcode");
            }
        }

        MalformedRecordException createException(String cause) {
            return new MalformedRecordException(
                    "read '" + new String(title, ISO_8859_1) + "' " + cause);
        }
    }
}
