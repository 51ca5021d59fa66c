package io.spotline.execution.file;

import io.spotline.api.FileEncoder;
import io.spotline.execution.file.FileOutput.EncodedRecord;
import io.spotline.execution.operator.Operator;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.task.SideOutputCollector;
import io.spotline.format.sink.LineEncoder;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes the items of a dataset, of type {@code S}, as the records of their keys' files. */
public final class RecordEncoder<S, T> extends Operator<S> {
    private static final int MAX_ENCODER_COUNT = 1 << 17;
    private static final int MAX_PINNED_ENCODER_COUNT = 1024;

    private final OperatorContext context;
    private final FileOutput<T> definition;
    private final Function<? super S, String> getKey;
    private final Function<? super S, ? extends @Nullable T> getRecord;
    private final Operator<EncodedRecord> output;
    private final boolean isSorted;
    // An encoder's size is unknown, so all but the first ones yield to a shortage of heap.
    private final Map<String, SoftReference<FileEncoder<T>>> encodersByKey = new HashMap<>();
    private final List<FileEncoder<T>> pinnedEncoders = new ArrayList<>();

    public RecordEncoder(
            OperatorContext context,
            FileOutput<T> definition,
            Function<? super S, String> getKey,
            Function<? super S, ? extends @Nullable T> getRecord,
            Operator<EncodedRecord> output) {
        this.context = context;
        this.definition = definition;
        this.getKey = getKey;
        this.getRecord = getRecord;
        this.output = output;
        isSorted = definition.format().isSorted();
    }

    @Override
    public void emit(S item) {
        try {
            String key = getKey.apply(item);
            T record = Objects.requireNonNull(getRecord.apply(item), "FileSink.map returned null");
            FileEncoder<T> encoder = getEncoder(key);
            byte[] bytes = encoder.encodeRecord(record);
            output.emit(new EncodedRecord(key, isSorted ? encoder.getSortKey(record) : 0, bytes));
        } catch (Throwable cause) {
            throw context.recordFailure(item, cause);
        }
    }

    private FileEncoder<T> getEncoder(String key) {
        SoftReference<FileEncoder<T>> reference = encodersByKey.get(key);
        FileEncoder<T> encoder = reference == null ? null : reference.get();
        if (encoder == null) {
            // An invalid key fails the job here, where the failure can name its record.
            var _ = definition.getBaseName(key);
            if (encodersByKey.size() == MAX_ENCODER_COUNT) {
                encodersByKey.clear();
            }
            encoder = definition.createEncoder(context, key);
            SideOutputCollector sideOutput = context.task().getSideOutput();
            if (sideOutput != null && encoder instanceof LineEncoder<T> lines) {
                lines.trackValues(sideOutput.getTsvValues());
            }
            encodersByKey.put(key, new SoftReference<>(encoder));
            if (pinnedEncoders.size() < MAX_PINNED_ENCODER_COUNT) {
                pinnedEncoders.add(encoder);
            }
        }
        return encoder;
    }
}
