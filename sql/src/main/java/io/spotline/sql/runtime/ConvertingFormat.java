package io.spotline.sql.runtime;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.RecordScanner;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;

/** Applies {@code convert} inside {@code textFormat}, which adds the position to its errors. */
record ConvertingFormat(
        InputFormat<Record> textFormat, Class<Object> resultType, Function<Object, Object> convert)
        implements InputFormat<Object> {
    @Override
    public Class<Object> getRecordType() {
        return resultType;
    }

    @Override
    public boolean isSplittable() {
        return textFormat.isSplittable();
    }

    @Override
    public Optional<RecordScanner> createRecordScanner(boolean allowsBadRecords) {
        return textFormat.createRecordScanner(allowsBadRecords);
    }

    @Override
    public void readRecords(FileSplit split, Emitter<Object> output) throws IOException {
        textFormat.readRecords(split, texts -> output.emit(convert.apply(texts)));
    }
}
