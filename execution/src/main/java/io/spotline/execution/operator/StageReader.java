package io.spotline.execution.operator;

/** Produces the records of a task from its source or its inputs. */
@FunctionalInterface
public interface StageReader<T> {
    void readRecords(OperatorContext context, Operator<T> output);

    /** Returns whether job code decides the order or the number of the records. */
    default boolean isOrderedByJobCode() {
        return false;
    }
}
