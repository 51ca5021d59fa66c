package promises;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import promises.CheckedJob.Row;

/** Emits one row per split without reading it, so a sparse file gives thousands of small tasks. */
final class SplitFormat implements InputFormat<Row> {
    @Override
    public Class<Row> getRecordType() {
        return Row.class;
    }

    @Override
    public boolean isSplittable() {
        return true;
    }

    @Override
    public void readRecords(FileSplit split, Emitter<Row> output) {
        output.emit(new Row(0, 0, 0, ""));
    }
}
