package io.spotline.execution.operator;

import io.spotline.api.Emitter;
import io.spotline.api.FlatMapFunction;
import io.spotline.api.InputFormat;
import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.execution.task.InputBlocks;
import io.spotline.execution.task.SegmentReader;
import io.spotline.execution.task.SideOutputCollector;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.Codec;
import io.spotline.format.parquet.read.ParquetInput;
import io.spotline.format.source.CsvFormat;
import io.spotline.format.source.InputSplits;
import io.spotline.format.source.InputVerifier;
import io.spotline.format.source.ScanRelay;
import io.spotline.format.source.SequentialSplits;
import io.spotline.format.source.SourceReader;
import io.spotline.format.source.TextFormat;
import io.spotline.format.source.TsvFormat;
import io.spotline.plan.SourceSplits;
import io.spotline.protocol.message.InputSplit;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The readers that pass on records in stored order. */
public final class StageReaders {
    private record FileReader<R>(
            InputFormat<?> format, StageReader<R> reader, boolean isOrderedByJobCode)
            implements StageReader<R> {
        @Override
        public void readRecords(OperatorContext context, Operator<R> output) {
            reader.readRecords(context, output);
        }

        @Override
        public void scanSource(TaskContext task) {
            var _ = locateSplits(task, format, task.getEnvironment().getScanRelay());
        }
    }

    private StageReaders() {}

    public static <T> StageReader<T> createFileReader(InputFormat<T> format) {
        return new FileReader<>(
                format,
                (context, output) -> readSplits(context, format, _ -> output),
                /* isOrderedByJobCode= */ !isBuiltIn(format));
    }

    public static <T, R> StageReader<R> createFileReader(
            InputFormat<T> format, Function<InputSplit, FlatMapFunction<T, R>> createFunction) {
        return new FileReader<>(
                format,
                (context, output) ->
                        readSplits(
                                context,
                                format,
                                split ->
                                        NarrowOperators.createFlatMap(createFunction.apply(split))
                                                .createOperator(context, output)),
                /* isOrderedByJobCode= */ true);
    }

    public static boolean isBuiltIn(InputFormat<?> format) {
        return format instanceof TextFormat
                || format instanceof TsvFormat
                || format instanceof ParquetInput
                || format instanceof CsvFormat;
    }

    public static StageReader<Long> createRangeReader(long count) {
        return (context, output) -> {
            int taskCount = context.task().getTask().getLayout().getTaskCount();
            int taskIndex = context.task().getPartitionIndex();
            long first = count / taskCount * taskIndex + Math.min(taskIndex, count % taskCount);
            long end = first + count / taskCount + (taskIndex < count % taskCount ? 1 : 0);
            for (long number = first; number < end; number++) {
                if ((number - first) % 1024 == 0) {
                    context.task().checkCancellation();
                }
                output.emit(number);
            }
        };
    }

    /** Reads the plain records of all NARROW and SHUFFLE inputs. */
    public static <T> StageReader<T> createRecordReader(Class<T> type) {
        return new StoredReader<>(type, null);
    }

    /** Reads the values of the shuffle at input 0, and sorts only if their order requires it. */
    public static <K, T> StageReader<T> createValueReader(KeyDefinition<K, T> key) {
        EntryLayout layout = key.getLayout();
        if (layout.hasOrder() || !layout.isHashed()) {
            return KeyedReaders.createSortedReader(key);
        }
        return new StoredReader<>(key.recordType(), layout);
    }

    /** Decodes plain records or, if there is a {@code layout}, the values of entries. */
    public static <T> void readInput(
            TaskContext task,
            int inputIndex,
            Codec<T> codec,
            @Nullable EntryLayout layout,
            Operator<T> output) {
        ObjIntConsumer<byte[]> decoder = createDecoder(task, codec, layout, output);
        InputBlocks blocks = new InputBlocks(task, inputIndex);
        while (blocks.readNextBlock()) {
            decoder.accept(blocks.getBytes(), blocks.getLength());
        }
    }

    public static <T> void readSegments(
            TaskContext task,
            List<SegmentReader> segments,
            Codec<T> codec,
            @Nullable EntryLayout layout,
            Operator<T> output) {
        ObjIntConsumer<byte[]> decoder = createDecoder(task, codec, layout, output);
        byte[] block = new byte[0];
        for (SegmentReader segment : segments) {
            while (segment.hasBlock()) {
                int length = segment.getRawLength();
                block = segment.readBlock(block);
                decoder.accept(block, length);
            }
        }
    }

    private static <T> ObjIntConsumer<byte[]> createDecoder(
            TaskContext task, Codec<T> codec, @Nullable EntryLayout layout, Operator<T> output) {
        return task.getSpecializer()
                .createInstance(RecordDecoder.class, task, codec, layout, output);
    }

    private static List<InputSplit> locateSplits(
            TaskContext task, InputFormat<?> format, @Nullable ScanRelay relay) {
        List<InputSplit> splits = task.getTask().getSplitsList();
        if (SourceSplits.isSequential(splits)) {
            task.setSourceUri(InputSplits.getLogicalUri(splits.getFirst()));
        }
        try {
            return SequentialSplits.locateSplits(
                    splits,
                    format,
                    task.allowsBadRecords(),
                    task.getEnvironment(),
                    relay,
                    task::checkCancellation);
        } catch (IOException exception) {
            task.checkCancellation();
            throw task.recordIoFailure(exception);
        }
    }

    private static <T> void readSplits(
            OperatorContext context,
            InputFormat<T> format,
            Function<InputSplit, Emitter<T>> createOutput) {
        TaskContext task = context.task();
        InputSplit firstObject =
                task.getTask().hasFirstObject() ? task.getTask().getFirstObject() : null;
        SideOutputCollector sideOutput = task.getSideOutput();
        for (InputSplit split : locateSplits(task, format, /* relay= */ null)) {
            if (split.getIndexFile()) {
                continue;
            }
            task.checkCancellation();
            task.setSourceUri(InputSplits.getLogicalUri(split));
            Emitter<T> output = createOutput.apply(split);
            SerialEmitter<T> serialOutput = SerialEmitter.createEmitter(context, output);
            serialOutput.beginCall();
            try {
                InputVerifier.verifySplit(
                        split, task.getTask(), task.getEnvironment(), task::checkCancellation);
                InputVerifier.verifySplit(
                        split.getMate(),
                        task.getTask(),
                        task.getEnvironment(),
                        task::checkCancellation);
                SourceReader.readSplit(
                        split,
                        firstObject,
                        task.getTask().getLaterObjectsList(),
                        sideOutput == null || firstObject == null
                                ? _ -> {}
                                : sideOutput::addHeaderDefinition,
                        format,
                        task.getEnvironment(),
                        task.allowsBadRecords() ? context::rejectOrFail : null,
                        isBuiltIn(format) ? output : serialOutput);
            } catch (IOException exception) {
                task.checkCancellation();
                throw task.recordIoFailure(exception);
            } finally {
                serialOutput.endCall();
            }
        }
    }
}
