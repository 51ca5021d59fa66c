package io.spotline.execution.operator;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.spotline.api.Emitter;
import io.spotline.execution.task.SegmentReader;
import io.spotline.execution.task.SpillFile;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.ByteReader;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.HeapSizes;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reduce side of a {@link Fold.Top}, which writes sorted runs to disk if the values of a key
 * are large. The limit is a constant, so even an inconsistent comparator gives the same result
 * under any memory budget. It holds one key at a time, and is its own accumulator.
 */
final class SpillingTop<P> implements Fold<P, SpillingTop<P>> {
    private static final long MAX_HEAP_BYTES = 32 << 20;

    /** The top values of 2 to the power of {@code level} spills. */
    private record Run(SpillFile file, int level) {}

    private final TaskContext task;
    private final Fold.Top<P> top;
    private final Codec<P> codec;
    private final HeapSizes.Estimator estimator;

    /** In the order of their values, which precede those of {@link #values}. */
    private final List<Run> runs = new ArrayList<>();

    private final List<P> values = new ArrayList<>();
    private long heapBytes;

    SpillingTop(TaskContext task, Fold.Top<P> top, Class<P> type, Codec<P> codec) {
        this.task = task;
        this.top = top;
        this.codec = codec;
        estimator = HeapSizes.getEstimator(type);
    }

    @Override
    public SpillingTop<P> createAccumulator(P value) {
        clearValues();
        return addValue(this, value);
    }

    @Override
    public SpillingTop<P> addValue(SpillingTop<P> accumulator, P value) {
        top.addValue(values, value);
        // The values that the fold drops still count, until the limit is reached.
        heapBytes += estimateBytes(value);
        if (heapBytes > MAX_HEAP_BYTES) {
            top.trimValues(values);
            heapBytes = values.stream().mapToLong(this::estimateBytes).sum();
            if (heapBytes > MAX_HEAP_BYTES / 2) {
                spillValues();
            }
        }
        return this;
    }

    @Override
    public SpillingTop<P> mergeAccumulators(SpillingTop<P> accumulator, SpillingTop<P> later) {
        later.emitValues(later, value -> addValue(this, value));
        return this;
    }

    @Override
    public void emitValues(SpillingTop<P> accumulator, Emitter<P> output) {
        if (runs.isEmpty()) {
            top.emitValues(values, output);
        } else {
            if (!values.isEmpty()) {
                top.trimValues(values);
                spillValues();
            }
            while (runs.size() > 1) {
                mergeLastRuns();
            }
            readRun(runs.getFirst()).forEachRemaining(output::emit);
        }
        clearValues();
    }

    private long estimateBytes(P value) {
        return estimator.estimateBytes(value, /* samplesLists= */ false);
    }

    private void clearValues() {
        values.clear();
        heapBytes = 0;
        while (!runs.isEmpty()) {
            runs.removeLast().file.close();
        }
    }

    /** Merges runs of equal levels, so each value is written a logarithmic number of times. */
    private void spillValues() {
        runs.add(writeRun(values.iterator(), 0));
        values.clear();
        heapBytes = 0;
        while (runs.size() > 1 && runs.getLast().level == runs.get(runs.size() - 2).level) {
            mergeLastRuns();
        }
    }

    private void mergeLastRuns() {
        Run later = runs.removeLast();
        Run earlier = runs.removeLast();
        PeekingIterator<P> laterValues = Iterators.peekingIterator(readRun(later));
        PeekingIterator<P> earlierValues = Iterators.peekingIterator(readRun(earlier));
        Iterator<P> merged =
                new AbstractIterator<>() {
                    @Override
                    protected @Nullable P computeNext() {
                        if (!laterValues.hasNext()) {
                            return earlierValues.hasNext() ? earlierValues.next() : endOfData();
                        }
                        return earlierValues.hasNext()
                                        && top.order()
                                                        .compare(
                                                                earlierValues.peek(),
                                                                laterValues.peek())
                                                <= 0
                                ? earlierValues.next()
                                : laterValues.next();
                    }
                };
        runs.add(writeRun(Iterators.limit(merged, top.count()), earlier.level + 1));
        earlier.file.close();
        later.file.close();
    }

    /** Each value follows one byte, because its encoding can be empty. */
    private Run writeRun(Iterator<P> sortedValues, int level) {
        SpillFile file = new SpillFile(task);
        ByteWriter writer = new ByteWriter();
        while (sortedValues.hasNext()) {
            writer.setPosition(0);
            writer.writeBoolean(true);
            codec.encode(writer, sortedValues.next());
            file.appendRecords(0, writer.getBuffer(), 0, writer.getPosition());
        }
        file.endRun();
        return new Run(file, level);
    }

    private Iterator<P> readRun(Run run) {
        SegmentReader blocks = run.file.openRuns().getFirst();
        ByteReader reader = new ByteReader();
        return new AbstractIterator<>() {
            private byte[] block = {};
            private int blockBytes;

            @Override
            protected @Nullable P computeNext() {
                if (reader.getPosition() == blockBytes) {
                    if (!blocks.hasBlock()) {
                        return endOfData();
                    }
                    blockBytes = blocks.getRawLength();
                    block = blocks.readBlock(block);
                    reader.setSource(block, 0);
                }
                reader.readBoolean();
                return codec.decode(reader);
            }
        };
    }
}
