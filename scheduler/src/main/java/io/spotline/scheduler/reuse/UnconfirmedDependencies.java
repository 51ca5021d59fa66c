package io.spotline.scheduler.reuse;

import io.spotline.protocol.message.DependencyChanges;
import io.spotline.protocol.message.DependencyCheck;
import io.spotline.scheduler.model.DependencyGroup;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What one check of dependencies has yet to confirm, and what workers have replied about it. */
final class UnconfirmedDependencies {
    private final long jobId;
    private final int scatterIndex;
    private final List<DependencyGroup> groups = new ArrayList<>();
    private final Map<Integer, DependencyGroup> groupsByIndex = new TreeMap<>();
    private final NavigableMap<Integer, String> differencesByIndex = new TreeMap<>();
    private final Map<Integer, Long> environmentDigestsByIndex = new HashMap<>();

    UnconfirmedDependencies(long jobId, int scatterIndex, List<DependencyGroup> initialGroups) {
        this.jobId = jobId;
        this.scatterIndex = scatterIndex;
        for (DependencyGroup initial : initialGroups) {
            DependencyGroup group =
                    new DependencyGroup(
                            initial.stages(), new TreeMap<>(initial.summariesByIndex()));
            groups.add(group);
            group.summariesByIndex().keySet().forEach(index -> groupsByIndex.put(index, group));
        }
    }

    boolean isEmpty() {
        return groupsByIndex.isEmpty();
    }

    /** Returns whether some worker has reported a difference for each unconfirmed dependency. */
    boolean hasAllReplies() {
        return differencesByIndex.size() == groupsByIndex.size();
    }

    /** A worker has one environment, so this many are needed to confirm the known ones. */
    long countEnvironments() {
        return environmentDigestsByIndex.values().stream().distinct().count();
    }

    Stream<StageRun> streamStages() {
        return groups.stream().flatMap(group -> group.stages().stream());
    }

    /** Returns the number of groups that {@code worker} may confirm. */
    long countGroups(WorkerState worker) {
        return streamGroups(worker).count();
    }

    private Stream<DependencyGroup> streamGroups(WorkerState worker) {
        return groups.stream().filter(group -> group.fitsWorker(worker));
    }

    DependencyCheck createRequest(WorkerState worker) {
        DependencyCheck.Builder request =
                DependencyCheck.newBuilder()
                        .setJobId(jobId)
                        .setScatterIndex(scatterIndex)
                        .putAllEnvironmentDigestsByStageIndex(environmentDigestsByIndex);
        streamGroups(worker)
                .forEach(group -> request.putAllSummariesByStageIndex(group.summariesByIndex()));
        return request.build();
    }

    void applyReply(DependencyChanges reply) {
        for (int index : reply.getConfirmedStageIndexesList()) {
            DependencyGroup group = groupsByIndex.remove(index);
            if (group != null) {
                group.summariesByIndex().remove(index);
            }
        }
        groups.removeIf(group -> group.summariesByIndex().isEmpty());
        reply.getDifferencesByStageIndexMap().forEach(differencesByIndex::putIfAbsent);
        differencesByIndex.keySet().retainAll(groupsByIndex.keySet());
        environmentDigestsByIndex.putAll(reply.getEnvironmentDigestsByStageIndexMap());
        environmentDigestsByIndex.keySet().retainAll(groupsByIndex.keySet());
    }

    /** Whatever is unconfirmed counts as changed. */
    DependencyChanges createRecord() {
        DependencyChanges.Builder record =
                DependencyChanges.newBuilder().setScatterIndex(scatterIndex);
        for (int index : groupsByIndex.keySet()) {
            record.putDifferencesByStageIndex(
                    index,
                    differencesByIndex.getOrDefault(
                            index,
                            "no worker that could run it has checked its programs and files"));
        }
        return record.build();
    }

    /** Requires a reply with a difference. */
    String describeFirstDifference() {
        Map.Entry<Integer, String> first = differencesByIndex.firstEntry();
        return "no registered worker has the unchanged programs and files of the reused %s: %s"
                .formatted(
                        describeGroup(Objects.requireNonNull(groupsByIndex.get(first.getKey()))),
                        first.getValue());
    }

    /** Requires a dependency without a reply. */
    String describeMissingReply() {
        return "no registered worker could run the reused %s, so none can check its programs and files"
                .formatted(
                        describeGroup(
                                groups.stream()
                                        .filter(
                                                group ->
                                                        !differencesByIndex
                                                                .keySet()
                                                                .containsAll(
                                                                        group.summariesByIndex()
                                                                                .keySet()))
                                        .findFirst()
                                        .orElseThrow()));
    }

    private static String describeGroup(DependencyGroup group) {
        return group.stages().stream().map(Object::toString).findFirst().orElse("cache entries");
    }
}
