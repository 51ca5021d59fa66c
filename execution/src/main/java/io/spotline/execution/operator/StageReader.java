package io.spotline.execution.operator;

import io.spotline.execution.task.TaskContext;
import io.spotline.protocol.message.TaskSpec;

/** Produces the records of a task from its source or its inputs. */
@FunctionalInterface
public interface StageReader<T> {
    void readRecords(OperatorContext context, Operator<T> output);

    /** Finds the access points of the task's sequential splits, which the reader also can. */
    default void scanSource(TaskContext task) {}

    /** Returns whether a range of key positions needs only the entries with those positions. */
    default boolean allowsExtracts(TaskSpec task) {
        return true;
    }

    /** Returns whether job code decides the order or the number of the records. */
    default boolean isOrderedByJobCode() {
        return false;
    }
}
