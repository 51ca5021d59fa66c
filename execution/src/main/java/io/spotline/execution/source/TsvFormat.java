package io.spotline.execution.source;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.LineReader;
import io.spotline.api.TabFields;
import java.io.IOException;
import java.util.stream.IntStream;

/** Tab-separated lines without a header; columns map to record components by position. */
public final class TsvFormat<T> implements InputFormat<T> {
    private final Class<T> type;
    private final int columnCount;
    private final RowParser<T> parser;

    /** Throws {@link IllegalArgumentException} unless {@code type} is a record of scalars. */
    public TsvFormat(Class<T> type) {
        this.type = type;
        this.columnCount = RowParser.getComponentNames(type).size();
        this.parser = new RowParser<>(type, IntStream.range(0, columnCount).toArray());
    }

    @Override
    public Class<T> getRecordType() {
        return type;
    }

    @Override
    public boolean isSplittable() {
        return true;
    }

    @Override
    public void readRecords(FileSplit split, Emitter<T> output) throws IOException {
        try (LineReader lines = LineReader.open(split)) {
            TabFields fields = new TabFields(lines);
            while (lines.readNonEmptyLine()) {
                int fieldCount = fields.splitLine();
                if (fieldCount != columnCount) {
                    throw lines.createException(
                            "found %d tab-separated columns, expected %d: %s"
                                    .formatted(
                                            fieldCount,
                                            columnCount,
                                            RowParser.getComponentNames(type)));
                }
                output.emit(parser.parseRow(fields));
            }
        }
    }
}
