package io.spotline.execution.pipe;

import io.spotline.api.Command;
import io.spotline.api.GroupCommandFunction;
import io.spotline.execution.operator.KeyDefinition;
import io.spotline.execution.operator.KeyedReaders;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.operator.StageReader;

/** The reader of {@code pipeByKey}: input 0 is the shuffle, and input 1 has the side files. */
public final class GroupCommands {
    private static final int SIDE_FILES_INPUT_INDEX = 1;

    private GroupCommands() {}

    public static <K, T, R> StageReader<R> createReader(
            KeyDefinition<K, T> key, Command command, GroupCommandFunction<K, T, R> function) {

        return (readerContext, stageOutput) -> {
            OperatorContext context =
                    new OperatorContext(
                            readerContext.task(),
                            readerContext.name(),
                            SIDE_FILES_INPUT_INDEX,
                            readerContext.gate(),
                            readerContext.isBehindCut());
            KeyedReaders.<K, T, R>createGroupReader(
                            key,
                            (groupKey, values, output) -> {
                                Object description = new KeyedReaders.WithKey(groupKey);
                                GroupCall call = new GroupCall(context, command, description);
                                try {
                                    function.apply(groupKey, values, call, output);
                                } catch (Throwable cause) {
                                    throw context.recordFailure(description, cause);
                                } finally {
                                    call.endCall();
                                }
                                context.task().checkFailure();
                            })
                    .readRecords(context, stageOutput);
        };
    }
}
