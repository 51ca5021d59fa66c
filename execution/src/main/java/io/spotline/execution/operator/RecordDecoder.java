package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.execution.task.ClassSpecializer;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.ByteReader;
import io.spotline.format.codec.Codec;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Emits the plain records of blocks or, if there is a layout, the values of their entries. A {@link
 * ClassSpecializer} template.
 */
final class RecordDecoder<T> implements ObjIntConsumer<byte[]> {
    private final TaskContext task;
    private final Codec<T> codec;
    private final @Nullable EntryLayout layout;
    private final Operator<T> output;

    RecordDecoder(
            TaskContext task, Codec<T> codec, @Nullable EntryLayout layout, Operator<T> output) {
        this.task = task;
        this.codec = codec;
        this.layout = layout;
        this.output = output;
    }

    @Override
    public void accept(byte[] block, int length) {
        ByteReader reader = new ByteReader();
        int recordCount = 0;
        for (int offset = 0; offset < length; offset = reader.getPosition()) {
            reader.setSource(block, layout == null ? offset : layout.findValue(block, offset));
            output.emit(codec.decode(reader));
            recordCount++;
        }
        task.countInputRecords(recordCount);
    }
}
