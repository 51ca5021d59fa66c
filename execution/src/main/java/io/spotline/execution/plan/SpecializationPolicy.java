package io.spotline.execution.plan;

import io.spotline.execution.task.ClassSpecializer;
import io.spotline.execution.task.TaskContext;
import io.spotline.plan.TaskStages;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides which tasks of a job run {@linkplain ClassSpecializer specialized} operators on this
 * worker. Those save some nanoseconds per record, but are compiled again for each stage. The choice
 * does not affect the output.
 */
final class SpecializationPolicy {
    private final ClassSpecializer specializer = new ClassSpecializer();
    // By the stage's index in the plan, so the branches of a scatter count together.
    private final Map<Integer, AtomicLong> recordCountsByStage = new ConcurrentHashMap<>();

    /** Tasks start roughly in the order of their indexes, which gives the stage's progress. */
    ClassSpecializer selectSpecializer(TaskContext task) {
        double progress =
                (task.getPartitionIndex() + 1.0) / task.getTask().getLayout().getTaskCount();
        double expectedRecordCount = findRecordCount(task).get() / progress;
        long minRecordCount = task.getEnvironment().getMinSpecializedRecordCount();
        if (expectedRecordCount < minRecordCount) {
            return ClassSpecializer.DISABLED;
        }
        // Once the classes are compiled, they are the faster ones for all later tasks.
        findRecordCount(task).accumulateAndGet(minRecordCount, Math::max);
        return specializer;
    }

    void recordTask(TaskContext task) {
        findRecordCount(task).addAndGet(task.estimateProcessedRecordCount());
    }

    private AtomicLong findRecordCount(TaskContext task) {
        return recordCountsByStage.computeIfAbsent(
                TaskStages.getPlanIndex(task.getTask()), _ -> new AtomicLong());
    }
}
