package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.execution.task.ClassSpecializer;
import io.spotline.execution.task.OffsetInput;
import io.spotline.execution.task.PositionGate;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.ByteReader;
import io.spotline.format.codec.Codec;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Emits those records of an input's current block whose offsets the gate admits. A {@link
 * ClassSpecializer} template.
 */
final class OffsetDecoder<T> implements Consumer<OffsetInput> {
    private final TaskContext task;
    private final Codec<T> codec;
    private final @Nullable EntryLayout layout;
    private final PositionGate gate;
    private final Operator<T> output;

    OffsetDecoder(
            TaskContext task,
            Codec<T> codec,
            @Nullable EntryLayout layout,
            PositionGate gate,
            Operator<T> output) {
        this.task = task;
        this.codec = codec;
        this.layout = layout;
        this.gate = gate;
        this.output = output;
    }

    @Override
    public void accept(OffsetInput input) {
        byte[] block = input.getBytes();
        int length = input.getLength();
        long blockPosition = input.getBlockPosition();
        ByteReader reader = new ByteReader();
        int recordCount = 0;
        for (int offset = input.getFirstOffset(); offset < length; offset = reader.getPosition()) {
            reader.setSource(block, layout == null ? offset : layout.findValue(block, offset));
            T record = codec.decode(reader);
            if (gate.admitItem(blockPosition + offset, reader.getPosition() - offset)) {
                output.emit(record);
                recordCount++;
            }
        }
        task.countInputRecords(recordCount);
    }
}
