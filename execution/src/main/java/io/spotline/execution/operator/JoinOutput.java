package io.spotline.execution.operator;

/** Applies the functions of a shuffled join, and emits their results. */
interface JoinOutput<T, U> {
    static <T, U, R> JoinOutput<T, U> createOutput(
            OperatorContext context, JoinDefinition<T, U, R> join, Operator<R> output) {
        return context.specializeTemplate(
                JoinFunctions.class, context, join.joinPair(), join.mapUnmatched(), output);
    }

    void emitPair(T record, U match);

    void emitUnmatched(T record);
}
