package io.spotline.execution.plan;

import io.spotline.execution.capture.OperatorFunctions;
import io.spotline.execution.task.ClassSpecializer;
import io.spotline.execution.task.TaskContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides which tasks of a job run {@linkplain ClassSpecializer specialized} operators on this
 * worker. Those save some nanoseconds per record, but are compiled again for each stage. The choice
 * does not affect the output.
 */
final class SpecializationPolicy {
    private final ClassSpecializer specializer = new ClassSpecializer();
    // Stages with equal classes, such as branches and the rounds of a loop, count together.
    private final Map<List<Class<?>>, AtomicLong> recordCountsByClasses = new ConcurrentHashMap<>();

    ClassSpecializer selectSpecializer(PlannedStage stage, TaskContext task) {
        return findRecordCount(stage).get() < task.getEnvironment().getMinSpecializedRecordCount()
                ? ClassSpecializer.DISABLED
                : specializer;
    }

    void recordTask(PlannedStage stage, TaskContext task) {
        findRecordCount(stage).addAndGet(task.estimateProcessedRecordCount());
    }

    private AtomicLong findRecordCount(PlannedStage stage) {
        List<Class<?>> classes = new ArrayList<>();
        for (OperatorFunctions operator : stage.content().operators) {
            classes.add(operator.recordType());
            operator.functions().stream()
                    .filter(Objects::nonNull)
                    .forEach(
                            function ->
                                    classes.add(
                                            function instanceof Class<?> type
                                                    ? type
                                                    : function.getClass()));
        }
        return recordCountsByClasses.computeIfAbsent(classes, _ -> new AtomicLong());
    }
}
