package io.spotline.execution.operator;

import io.spotline.protocol.message.TaskSpec;

/** The reader of a shuffled join, which merges its sorted inputs. */
public record JoinReader<K, T, U, R>(
        KeyDefinition<K, T> leftKey, KeyDefinition<K, U> rightKey, JoinDefinition<T, U, R> join)
        implements KeyedReader<R> {
    @Override
    public KeyedStep openStep(OperatorContext context, Sources sources, Operator<R> output) {
        return context.specializeTemplate(
                MergeJoin.class,
                context,
                join,
                JoinOutput.createOutput(context, join, output),
                KeyedInput.openInput(sources, 0, leftKey),
                KeyedInput.openInput(sources, 1, rightKey));
    }

    /** Returns a reader that uses a {@link HashJoin}. Neither side may have a value order. */
    public StageReader<R> createHashReader() {
        return new StageReader<>() {
            @Override
            public void readRecords(OperatorContext context, Operator<R> output) {
                if (allowsExtracts(context.task().getTask())) {
                    JoinReader.this.readRecords(context, output);
                } else {
                    context.<Runnable>specializeTemplate(
                                    HashJoin.class,
                                    context,
                                    JoinReader.this,
                                    output,
                                    JoinOutput.createOutput(context, join, output))
                            .run();
                }
            }

            // A hash join needs whole buckets, and a right one must cover each left one.
            @Override
            public boolean allowsExtracts(TaskSpec task) {
                return task.getInputs(1).getBucketCount() > task.getInputs(0).getBucketCount();
            }
        };
    }
}
