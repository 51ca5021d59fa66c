package io.spotline.execution.pipe;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.LineReader;
import java.io.IOException;

/** Every line of a command's output. Unlike in a text file, empty lines at the end are records. */
public final class OutputLinesFormat implements InputFormat<String> {
    @Override
    public Class<String> getRecordType() {
        return String.class;
    }

    @Override
    public boolean isSplittable() {
        return false;
    }

    @Override
    public void readRecords(FileSplit split, Emitter<String> output) throws IOException {
        try (LineReader lines = LineReader.openVerbatim(split)) {
            while (lines.readLine()) {
                output.emit(lines.decodeLine());
            }
        }
    }
}
