package io.spotline.execution.operator;

/** Creates a task's instance of an operator that passes its results to {@code output}. */
@FunctionalInterface
public interface OperatorFactory<T, R> {
    Operator<T> createOperator(OperatorContext context, Operator<R> output);

    default OperatorFactory<T, R> withRejection(OperatorContext.Rejection rejection) {
        return (context, output) -> createOperator(context.withRejection(rejection), output);
    }
}
