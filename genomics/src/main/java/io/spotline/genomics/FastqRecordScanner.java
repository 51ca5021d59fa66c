package io.spotline.genomics;

import io.spotline.api.ByteArrays;
import io.spotline.api.RecordScanner;

/** Finds the ends of FASTQ records, wrapped or not, where {@link FastqParser} finds them. */
final class FastqRecordScanner implements RecordScanner {
    /** What the current line is. */
    private enum State {
        /** A title or a blank line. */
        TITLE,
        FIRST_BASES,
        FIRST_SEPARATOR,
        WRAPPED_BASES,
        FOURTH_LINE,
        /** Further qualities, or what follows a bad record of four lines. */
        FIFTH_LINE,
        WRAPPED_QUALITIES,
        /** The same as TITLE, directly after a record. */
        RECORD_END,
        INVALID
    }

    private final boolean allowsBadRecords;
    private State state = State.TITLE;
    private long recordCount;

    /** The record's bases so far, less its qualities so far. */
    private long missingQualityCount;

    // Of the current line so far.
    private byte firstByte;
    private long lineLength;
    private long strippedLength;

    FastqRecordScanner(boolean allowsBadRecords) {
        this.allowsBadRecords = allowsBadRecords;
    }

    @Override
    public int scanBytes(byte[] bytes, int start, int end, long maxRecordCount) {
        for (int index = start; index < end; index++) {
            int lineEnd = ByteArrays.findByte(bytes, index, end, (byte) '\n');
            extendLine(bytes, index, lineEnd);
            index = lineEnd;
            if (index == end) {
                break;
            }
            state = finishLine();
            lineLength = 0;
            strippedLength = 0;
            if (state == State.INVALID) {
                return MALFORMED;
            }
            if (state == State.RECORD_END && ++recordCount >= maxRecordCount) {
                return index;
            }
        }
        return end;
    }

    private void extendLine(byte[] bytes, int start, int end) {
        if (lineLength == 0) {
            firstByte = bytes[start];
        }
        int strippedEnd = end;
        while (strippedEnd > start
                && (bytes[strippedEnd - 1] == ' ' || bytes[strippedEnd - 1] == '\r')) {
            strippedEnd--;
        }
        if (strippedEnd > start) {
            strippedLength = lineLength + strippedEnd - start;
        }
        lineLength += end - start;
    }

    private State finishLine() {
        return switch (state) {
            case TITLE, RECORD_END -> finishTitle();
            case FIRST_BASES -> {
                missingQualityCount = strippedLength;
                yield State.FIRST_SEPARATOR;
            }
            case FIRST_SEPARATOR -> firstByte == '+' ? State.FOURTH_LINE : addBases();
            case WRAPPED_BASES -> firstByte == '+' ? State.WRAPPED_QUALITIES : addBases();
            case FOURTH_LINE -> {
                missingQualityCount -= strippedLength;
                yield missingQualityCount <= 0 ? State.RECORD_END : State.FIFTH_LINE;
            }
            case FIFTH_LINE -> {
                if (allowsBadRecords
                        && FastqBoundaries.canFollowRecord(Byte.toUnsignedInt(firstByte))) {
                    recordCount++;
                    yield finishTitle();
                }
                yield addQualities();
            }
            case WRAPPED_QUALITIES -> addQualities();
            case INVALID -> State.INVALID;
        };
    }

    private State finishTitle() {
        if (strippedLength == 0) {
            return State.TITLE;
        }
        return firstByte == '@' ? State.FIRST_BASES : State.INVALID;
    }

    private State addBases() {
        missingQualityCount += strippedLength;
        return State.WRAPPED_BASES;
    }

    private State addQualities() {
        missingQualityCount -= strippedLength;
        if (missingQualityCount == 0) {
            return State.RECORD_END;
        }
        return missingQualityCount > 0 ? State.WRAPPED_QUALITIES : State.INVALID;
    }

    @Override
    public long getRecordCount() {
        return recordCount;
    }
}
