package io.spotline.format.source;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.PairFormat;
import io.spotline.api.RecordScanner;
import java.io.IOException;
import java.util.Optional;

/** Reads each split together with its mate. */
public record PairInputFormat<T>(PairFormat<T> format) implements InputFormat<T> {
    @Override
    public Class<T> getRecordType() {
        return format.getRecordType();
    }

    /** Only a scan finds the same record in both files. */
    @Override
    public boolean isSplittable() {
        return false;
    }

    @Override
    public Optional<RecordScanner> createRecordScanner(boolean allowsBadRecords) {
        return Optional.of(format.createRecordScanner());
    }

    @Override
    public void readRecords(FileSplit split, Emitter<T> output) throws IOException {
        ObjectSplit first = (ObjectSplit) split;
        long budgetBytes = first.memoryBudgetBytes() / 2;
        // Neither split can reject a record, because that would shift the pairs.
        format.readPairs(
                new ObjectSplit(first.split(), null, first.opener(), budgetBytes),
                new ObjectSplit(first.split().getMate(), null, first.opener(), budgetBytes),
                output);
    }
}
