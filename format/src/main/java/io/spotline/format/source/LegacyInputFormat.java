package io.spotline.format.source;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import java.io.IOException;

/** Gives {@code format} splits that {@linkplain FileSplit#usesLegacyRules use legacy rules}. */
public record LegacyInputFormat<T>(InputFormat<T> format) implements InputFormat<T> {
    @Override
    public Class<T> getRecordType() {
        return format.getRecordType();
    }

    @Override
    public boolean isSplittable() {
        return format.isSplittable();
    }

    @Override
    public void readRecords(FileSplit split, Emitter<T> output) throws IOException {
        format.readRecords(((ObjectSplit) split).withLegacyRules(), output);
    }
}
