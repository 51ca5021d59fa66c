package io.spotline.scheduler.model;

import io.spotline.protocol.message.DependencySummary;
import java.util.List;
import java.util.Map;

/**
 * Dependencies that only a worker which could run all of {@code stages} may confirm.
 *
 * @param summariesByIndex as in {@code DependencyCheck}
 */
public record DependencyGroup(
        List<StageRun> stages, Map<Integer, DependencySummary> summariesByIndex) {
    public boolean fitsWorker(WorkerState worker) {
        return stages.stream().allMatch(worker::canHoldTask);
    }
}
