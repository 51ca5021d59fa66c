package io.spotline.scheduler.model;

import io.spotline.protocol.message.ControlFile;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Where the stages of one scatter have succeeded. Such a control shows that a failure in another
 * branch does not come from something that the branches share. A new leader knows only their files.
 */
public final class BranchControls {
    /** Bounds the record of a stage whose first tasks each have files of their own. */
    private static final int MAX_FILE_COUNT = 2000;

    /** The time of the first success, by the index of the template stage and by worker id. */
    private final Map<Integer, Map<Long, Long>> successMicrosByPlanIndex = new HashMap<>();

    /** The time of the last lease that has succeeded, by the index of the template stage. */
    private final Map<Integer, Long> leaseMicrosByPlanIndex = new HashMap<>();

    /** The files of the first successes, by the index of the template stage and by path. */
    private final Map<Integer, Map<String, ControlFile>> filesByPlanIndex = new HashMap<>();

    /** The failed tasks whose stages have no control yet. */
    private final Set<Task> waitingTasks = new LinkedHashSet<>();

    public void recordSuccess(
            StageRun stage, WorkerState worker, long leaseMicros, long nowMicros) {
        leaseMicrosByPlanIndex.merge(stage.planIndex, leaseMicros, Math::max);
        successMicrosByPlanIndex
                .computeIfAbsent(stage.planIndex, _ -> new HashMap<>())
                .putIfAbsent(worker.id, nowMicros);
        waitingTasks.removeIf(task -> task.stage.planIndex == stage.planIndex);
    }

    /**
     * Keeps the largest version of each file, since a task can succeed with a truncated one.
     *
     * @return whether {@link #getFiles} has changed
     */
    public boolean recordFiles(StageRun stage, List<ControlFile> files) {
        boolean hasChanged = false;
        for (ControlFile file : files) {
            Map<String, ControlFile> filesByPath =
                    filesByPlanIndex.computeIfAbsent(stage.planIndex, _ -> new TreeMap<>());
            ControlFile earlierFile = filesByPath.get(file.getPath());
            if (earlierFile == null
                    ? filesByPath.size() < MAX_FILE_COUNT
                    : earlierFile.getSizeBytes() < file.getSizeBytes()) {
                filesByPath.put(file.getPath(), file);
                hasChanged = true;
            }
        }
        return hasChanged;
    }

    /**
     * Returns whether a task of {@code stage} with a lease after {@code minMicros} has succeeded.
     */
    public boolean hasControlSince(StageRun stage, long minMicros) {
        return leaseMicrosByPlanIndex.getOrDefault(stage.planIndex, Long.MIN_VALUE) >= minMicros;
    }

    public Collection<ControlFile> getFiles(StageRun stage) {
        return filesByPlanIndex.getOrDefault(stage.planIndex, Map.of()).values();
    }

    /** Returns whether {@code stage} has succeeded in any branch until {@code maxMicros}. */
    public boolean hasControl(StageRun stage, long maxMicros) {
        return getSuccesses(stage).values().stream().anyMatch(micros -> micros <= maxMicros);
    }

    public boolean hasControl(StageRun stage, WorkerState worker, long maxMicros) {
        Long micros = getSuccesses(stage).get(worker.id);
        return micros != null && micros <= maxMicros;
    }

    private Map<Long, Long> getSuccesses(StageRun stage) {
        return successMicrosByPlanIndex.getOrDefault(stage.planIndex, Map.of());
    }

    public void addWaitingTask(Task task) {
        waitingTasks.add(task);
    }

    public boolean isWaiting(Task task) {
        return waitingTasks.contains(task);
    }

    public Stream<StageRun> streamWaitingStages() {
        return waitingTasks.stream()
                .filter(task -> task.failures != null && !task.stage.isExcluded())
                .map(task -> task.stage);
    }

    public long countWaitingBranches() {
        return waitingTasks.isEmpty()
                ? 0
                : streamWaitingStages().map(stage -> stage.branch).distinct().count();
    }
}
