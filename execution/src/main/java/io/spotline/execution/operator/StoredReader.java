package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.execution.task.OffsetInput;
import io.spotline.execution.task.PositionGate;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Codecs;
import io.spotline.plan.Positions;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads all NARROW and SHUFFLE inputs in stored order: plain records or, if there is a {@code
 * layout}, the values of entries. With a gate there is one such input; see {@link OffsetInput}.
 */
public record StoredReader<T>(Class<T> type, @Nullable EntryLayout layout)
        implements StageReader<T> {
    @Override
    public void readRecords(OperatorContext context, Operator<T> output) {
        TaskContext task = context.task();
        Codec<T> codec = Codecs.getCodec(type);
        PositionGate gate = context.gate();
        if (gate != null) {
            readRange(
                    task,
                    gate,
                    context.specializeTemplate(
                            OffsetDecoder.class, task, codec, layout, gate, output));
            return;
        }
        for (int index = 0; index < task.getStage().getInputsCount(); index++) {
            if (Positions.isMainInput(task.getStage().getInputs(index))) {
                StageReaders.readInput(task, index, codec, layout, output);
            }
        }
    }

    private static void readRange(
            TaskContext task, PositionGate gate, Consumer<OffsetInput> decoder) {
        OffsetInput input = new OffsetInput(task);
        gate.setPositionCount(input.getEndPosition());
        task.setPositionCount(input.getEndPosition());
        input.skipBlocksBefore(Positions.getLeasedRange(task.getTask()).getFirst());
        for (; input.hasBlock() && !gate.isPassed(); input.readNextBlock()) {
            decoder.accept(input);
        }
    }
}
