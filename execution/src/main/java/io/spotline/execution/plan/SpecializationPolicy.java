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
    // A rebuild or a released range can have a low index at any time.
    private static final double MIN_PROGRESS = 1.0 / 16;

    private final ClassSpecializer specializer = new ClassSpecializer();
    // Stages with equal classes, such as branches and the rounds of a loop, count together.
    private final Map<List<Class<?>>, AtomicLong> recordCountsByClasses = new ConcurrentHashMap<>();

    ClassSpecializer selectSpecializer(PlannedStage stage, TaskContext task) {
        AtomicLong recordCount = findRecordCount(stage);
        long minRecordCount = task.getEnvironment().getMinSpecializedRecordCount();
        if (recordCount.get() < minRecordCount * computeProgress(task)) {
            return ClassSpecializer.DISABLED;
        }
        // Once the classes are compiled, they are the faster ones for all later tasks.
        recordCount.accumulateAndGet(minRecordCount, Math::max);
        return specializer;
    }

    void recordTask(PlannedStage stage, TaskContext task) {
        findRecordCount(stage).addAndGet(task.estimateProcessedRecordCount());
    }

    /** Tasks start roughly in the order of their indexes. */
    private static double computeProgress(TaskContext task) {
        return Math.max(
                MIN_PROGRESS,
                (task.getPartitionIndex() + 1.0) / task.getTask().getLayout().getTaskCount());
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
