package io.spotline.format.source;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import java.io.IOException;

/**
 * One record per line of UTF-8 text. Empty lines are records, except at the end of a file that is
 * not a job's text output.
 */
public final class TextFormat implements InputFormat<String> {
    @Override
    public Class<String> getRecordType() {
        return String.class;
    }

    @Override
    public boolean isSplittable() {
        return true;
    }

    @Override
    public void readRecords(FileSplit split, Emitter<String> output) throws IOException {
        boolean isVerbatim = WrittenColumns.isWrittenText(split);
        try (LineReader lines = WrittenColumns.openLines(split)) {
            long emptyLineCount = 0;
            while (lines.readLine()) {
                if (lines.getLength() == 0 && !isVerbatim) {
                    emptyLineCount++;
                } else {
                    emitEmptyLines(emptyLineCount, output);
                    emptyLineCount = 0;
                    emitLine(lines, output);
                }
            }
            while (emptyLineCount > 0 && lines.readContinuationLine()) {
                if (lines.getLength() > 0) {
                    emitEmptyLines(emptyLineCount, output);
                    return;
                }
            }
        }
    }

    private static void emitLine(LineReader lines, Emitter<String> output) {
        String line;
        try {
            line = lines.decodeLine();
        } catch (MalformedRecordException cause) {
            lines.rejectLine(cause);
            return;
        }
        output.emit(line);
    }

    private static void emitEmptyLines(long lineCount, Emitter<String> output) {
        for (long index = 0; index < lineCount; index++) {
            output.emit("");
        }
    }
}
