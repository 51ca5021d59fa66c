package io.spotline.execution.operator;

import io.spotline.execution.task.SideOutputCollector;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.Codecs;
import io.spotline.format.parquet.read.KeySet;
import io.spotline.format.parquet.read.ParquetInput;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Reads Parquet files, filtered by the keys of the stage's first inputs. */
public record KeyedParquetReader<T>(ParquetInput<T> format, List<KeyInput<?>> keyInputs)
        implements StageReader<T> {
    /** The records of one input, and their keys. */
    public record KeyInput<U>(Class<U> type, ToLongFunction<? super U> getKey) {
        private KeySet buildSet(OperatorContext context) {
            KeySet.Builder keys = new KeySet.Builder();
            // The key function runs on each worker, so it must not count.
            SideOutputCollector.runWithCollector(
                    null,
                    () ->
                            RecordCollector.readSideInput(
                                    context,
                                    Codecs.getCodec(type),
                                    record -> {
                                        try {
                                            keys.addKey(getKey.applyAsLong(record));
                                        } catch (RuntimeException cause) {
                                            throw context.recordFailure(record, cause);
                                        }
                                    }));
            return keys.buildSet();
        }
    }

    @Override
    public void readRecords(OperatorContext context, Operator<T> output) {
        List<KeySet> keySets = new ArrayList<>();
        for (KeyInput<?> input : keyInputs) {
            OperatorContext side =
                    new OperatorContext(
                            context.task(), context.name(), keySets.size(), null, false);
            boolean exceedsLimit =
                    context.task().getTask().getInputs(keySets.size()).getEndPartition() == 0;
            keySets.add(
                    exceedsLimit
                            ? KeySet.ALL
                            : ResidentFilter.getFilter(
                                    side, input, () -> input.buildSet(side), KeySet::countBytes));
        }
        StageReaders.createFileReader(format.withKeySets(keySets)).readRecords(context, output);
    }

    @Override
    public void scanSource(TaskContext task) {
        StageReaders.createFileReader(format).scanSource(task);
    }
}
