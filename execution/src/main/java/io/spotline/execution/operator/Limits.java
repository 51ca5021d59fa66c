package io.spotline.execution.operator;

/** The two steps of {@code Dataset.limit}. */
public final class Limits {
    private Limits() {}

    /** Keeps the first {@code count} records of each partition. */
    public static <T> OperatorFactory<T, T> createPartitionLimit(long count) {
        return (_, output) -> createPrefixFilter(count, output);
    }

    /** The operator must directly follow the reader of input 0, whose summary is its side input. */
    public static <T> OperatorFactory<T, T> createDatasetLimit(int summaryId, long count) {
        return (context, output) -> {
            int firstPartition = context.task().getTask().getInputs(0).getFirstPartition();
            return createPrefixFilter(
                    count - Summaries.countRecordsBefore(context, summaryId, firstPartition),
                    output);
        };
    }

    private static <T> Operator<T> createPrefixFilter(long count, Operator<T> output) {
        return new Operator<>() {
            private long remainingCount = count;

            @Override
            public void emit(T record) {
                if (remainingCount > 0) {
                    remainingCount--;
                    output.emit(record);
                }
            }
        };
    }
}
