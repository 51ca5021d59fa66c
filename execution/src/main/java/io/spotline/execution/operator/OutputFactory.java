package io.spotline.execution.operator;

/** Creates the last operator of a task, which writes the output file and the task's result. */
@FunctionalInterface
public interface OutputFactory<T> {
    Operator<T> createOperator(OperatorContext context);
}
