package io.spotline.scheduler.failure;

import io.spotline.protocol.message.CommandUsage;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.Resources;
import io.spotline.scheduler.model.StageRun;

/** Raises the memory that the tasks of a stage reserve, after a command was killed for memory. */
final class MemoryKills {
    private static final int GROWTH_FACTOR = 2;

    private MemoryKills() {}

    static boolean isMemoryKill(TaskFailed result) {
        return result.getKind() == FailureKind.FAILURE_KIND_TASK
                && result.getCommandsList().stream()
                        .anyMatch(usage -> usage.getMemoryKillCount() > 0);
    }

    /**
     * Returns whether a retry reserves more than {@code attempt} did. That ends at the memory of
     * the largest worker.
     */
    static boolean raiseReservation(Attempt attempt, TaskFailed result, Fleet fleet) {
        StageRun stage = attempt.task.stage;
        // The commands of a task run at the same time.
        long usedBytes =
                (long)
                        result.getCommandsList().stream()
                                .mapToDouble(CommandUsage::getPeakMemoryBytes)
                                .sum();
        long reservedBytes = attempt.demand.memoryBytes();
        long insufficientBytes = Math.max(1, Math.max(usedBytes, reservedBytes));
        // A first kill can have another cause. After a second one, fewer tasks must share a worker.
        if (reservedBytes > stage.plan.getCommandResources().getMemoryBytes()) {
            Resources capacity = attempt.worker.capacity;
            insufficientBytes =
                    Math.max(
                            insufficientBytes,
                            capacity.memoryBytes()
                                    / Math.max(1, attempt.demand.countAttempts(capacity)));
        }
        long maxBytes =
                fleet.streamCandidates(stage)
                        .mapToLong(worker -> worker.capacity.memoryBytes())
                        .max()
                        .orElse(0);
        stage.job.raiseCommandMemory(stage, Math.min(maxBytes, GROWTH_FACTOR * insufficientBytes));
        return stage.demand.memoryBytes() > reservedBytes;
    }
}
