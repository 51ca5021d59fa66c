package io.spotline.scheduler.reuse;

import io.spotline.plan.Resumptions;
import io.spotline.protocol.message.DependencyChanges;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Stage;
import io.spotline.scheduler.model.DependencyGroup;
import io.spotline.scheduler.model.ExpectedWorkers;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outages;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.ScatterRun;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Finds the recorded dependencies that no worker has which could run their stages: those of a
 * resumed job's stages before it reuses them, and those of a scatter's cache entries once its
 * branches could start. A check can read many files, so it asks one worker, and then twice as many
 * for each round that leaves a dependency unconfirmed, or one for each environment that is still
 * missing.
 */
final class DependencyChecker {
    private static final long ROUND_TIMEOUT_MICROS = 10_000_000;

    /** Once each dependency has a reply, further workers are asked or expected for this long. */
    private static final long SEARCH_TIMEOUT_MICROS = 60_000_000;

    /** Once each dependency has a reply, a worker whose mount blocks is awaited for this long. */
    private static final long REPLY_TIMEOUT_MICROS = 300_000_000;

    /** A dependency without any reply counts as changed after this long, apart from outages. */
    private static final long FIRST_REPLY_TIMEOUT_MICROS = 1_800_000_000;

    /** A crash in the job's {@code define} counts against the job only once it has tasks. */
    private static final int MAX_LOSS_COUNT_PER_MACHINE = 3;

    private static final class Check {
        final UnconfirmedDependencies dependencies;
        final Map<Integer, String> knownDifferences;
        final Set<WorkerState> askedWorkers = new LinkedHashSet<>();
        final Set<WorkerState> awaitedWorkers = new LinkedHashSet<>();
        final Map<String, Integer> lossCountsByMachineId = new HashMap<>();
        long lastRoundMicros;
        long waitStartMicros;
        long answeredMicros = Long.MAX_VALUE;
        boolean isProposed;

        Check(
                UnconfirmedDependencies dependencies,
                Map<Integer, String> knownDifferences,
                long nowMicros) {
            this.knownDifferences = knownDifferences;
            this.dependencies = dependencies;
            waitStartMicros = nowMicros;
        }
    }

    private record CheckKey(JobRun job, int scatterIndex) {}

    private final Map<CheckKey, Check> checksByKey = new HashMap<>();
    private final Fleet fleet;
    private final Outages outages;
    private final ExpectedWorkers expectedWorkers;
    private final Outbox outbox;

    DependencyChecker(
            Fleet fleet, Outages outages, ExpectedWorkers expectedWorkers, Outbox outbox) {
        this.fleet = fleet;
        this.outages = outages;
        this.expectedWorkers = expectedWorkers;
        this.outbox = outbox;
    }

    void removeCheck(JobRun job, int scatterIndex) {
        checksByKey.remove(new CheckKey(job, scatterIndex));
    }

    void removeJob(JobRun job) {
        checksByKey.keySet().removeIf(key -> key.job() == job);
    }

    void applyReply(JobRun job, WorkerState worker, DependencyChanges reply) {
        Check check = checksByKey.get(new CheckKey(job, reply.getScatterIndex()));
        if (check != null && check.awaitedWorkers.remove(worker)) {
            check.dependencies.applyReply(reply);
            if (check.dependencies.hasAllReplies()) {
                check.answeredMicros = Math.min(check.answeredMicros, outbox.getNowMicros());
            }
        }
    }

    void advanceChecks(JobRun job) {
        job.reuse.stallReason = "";
        job.reuse.unconfirmedStages.clear();
        if (job.isEnding) {
            return;
        }
        job.reuse
                .findNextRound()
                .ifPresent(
                        round -> {
                            if (hasGatheredData(job, round)) {
                                advanceCheck(
                                        job,
                                        Resumptions.encodeRound(round),
                                        () -> createStageCheck(job, round));
                            }
                        });
        job.cache
                .dependencies
                .getAwaitedGroupsByScatterIndex()
                .forEach(
                        (scatterIndex, groups) ->
                                advanceCheck(
                                        job,
                                        scatterIndex,
                                        () -> createCheck(job, scatterIndex, groups, Map.of())));
    }

    /** A stage can gather an earlier scatter than the last one from which it derives. */
    private static boolean hasGatheredData(JobRun job, int round) {
        return job.reuse.listLayouts(round).keySet().stream()
                .map(index -> job.stages.get(index).plan)
                .filter(Stage::hasGather)
                .allMatch(plan -> canGather(job, plan.getGather().getScatterIndex()));
    }

    private static boolean canGather(JobRun job, int scatterIndex) {
        ScatterRun scatter = job.branches.getScatters().get(scatterIndex);
        return job.branches.isGatherable(scatter)
                && scatter.gatherStages.stream()
                        .flatMap(stage -> stage.inputs.stream())
                        .allMatch(input -> input.branch == null || input.isReadable());
    }

    private Check createCheck(
            JobRun job,
            int scatterIndex,
            List<DependencyGroup> groups,
            Map<Integer, String> knownDifferences) {
        return new Check(
                new UnconfirmedDependencies(job.id, scatterIndex, groups),
                knownDifferences,
                outbox.getNowMicros());
    }

    private Check createStageCheck(JobRun job, int round) {
        Map<Integer, String> differences = new HashMap<>();
        job.reuse
                .listLayouts(round)
                .forEach(
                        (index, layout) -> {
                            StageRun stage = job.stages.get(index);
                            // A stage that was skipped has read nothing.
                            if (stage.plan.hasGather()
                                    && (layout.getTaskCount() > 0
                                            || layout.getGatheredDigest() != 0)
                                    && layout.getGatheredDigest()
                                            != stage.inputEdges.digestGatheredData()) {
                                differences.put(index, "the branches have given other partitions");
                            }
                        });
        List<DependencyGroup> groups =
                job.reuse.listDependencies(round, differences).entrySet().stream()
                        .map(
                                entry ->
                                        new DependencyGroup(
                                                List.of(job.stages.get(entry.getKey())),
                                                Map.of(entry.getKey(), entry.getValue())))
                        .toList();
        return createCheck(job, Resumptions.encodeRound(round), groups, differences);
    }

    private void advanceCheck(JobRun job, int scatterIndex, Supplier<Check> createCheck) {
        Check check =
                checksByKey.computeIfAbsent(
                        new CheckKey(job, scatterIndex), _ -> createCheck.get());
        check.dependencies.streamStages().forEach(job.reuse.unconfirmedStages::add);
        if (!check.isProposed && (check.dependencies.isEmpty() || !awaitsWorkers(job, check))) {
            check.isProposed = true;
            outbox.proposeRecord(
                    job.id,
                    MetadataRecord.newBuilder()
                            .setDependencyChanges(
                                    check.dependencies.createRecord().toBuilder()
                                            .putAllDifferencesByStageIndex(
                                                    check.knownDifferences)));
        }
    }

    private boolean awaitsWorkers(JobRun job, Check check) {
        if (removeLostWorkers(job, check)) {
            return false;
        }
        long nowMicros = outbox.getNowMicros();
        long searchMicros = Math.max(0, nowMicros - check.answeredMicros);
        // A job that lacks its minimum of workers loses no time by waiting.
        boolean isSearching = searchMicros < SEARCH_TIMEOUT_MICROS || outages.affectsJob(job);
        if (isSearching
                && (check.awaitedWorkers.isEmpty()
                        || nowMicros - check.lastRoundMicros >= ROUND_TIMEOUT_MICROS)) {
            askWorkers(job, check);
        }
        if (!check.dependencies.hasAllReplies()) {
            return awaitsFirstReply(job, check);
        }
        if (!check.awaitedWorkers.isEmpty() && searchMicros < REPLY_TIMEOUT_MICROS) {
            return true;
        }
        if (outages.affectsJob(job)
                || (isSearching && expectedWorkers.isMissingWorkerSince(nowMicros))) {
            job.reuse.stallReason = check.dependencies.describeFirstDifference();
            return true;
        }
        return false;
    }

    /** Returns whether the job's {@code define} probably crashes the workers. */
    private boolean removeLostWorkers(JobRun job, Check check) {
        boolean isCrashing = false;
        // A worker that was asked earlier and is still alive shows that the job can be loaded.
        boolean hasSurvivor = false;
        for (WorkerState worker : List.copyOf(check.awaitedWorkers)) {
            if (!worker.canLoadJob(job)) {
                // It refuses the job without a reply, and can be asked again in another JVM.
                check.awaitedWorkers.remove(worker);
                check.askedWorkers.remove(worker);
            } else if (!worker.equals(fleet.findWorker(worker.id))) {
                check.awaitedWorkers.remove(worker);
                isCrashing |=
                        check.lossCountsByMachineId.merge(worker.machineId, 1, Integer::sum)
                                        >= MAX_LOSS_COUNT_PER_MACHINE
                                && !hasSurvivor;
            } else {
                hasSurvivor = true;
            }
        }
        return isCrashing;
    }

    private boolean awaitsFirstReply(JobRun job, Check check) {
        if (outages.affectsJob(job)
                || fleet.getWorkers().stream().noneMatch(worker -> worker.canLoadJob(job))) {
            check.waitStartMicros = outbox.getNowMicros();
        } else if (check.awaitedWorkers.isEmpty()) {
            job.reuse.stallReason = check.dependencies.describeMissingReply();
        }
        return outbox.getNowMicros() - check.waitStartMicros < FIRST_REPLY_TIMEOUT_MICROS;
    }

    /** Those go first that could run the most stages. */
    private void askWorkers(JobRun job, Check check) {
        List<WorkerState> workers =
                fleet.getWorkers().stream()
                        .filter(
                                worker ->
                                        !check.askedWorkers.contains(worker)
                                                && worker.canLoadJob(job)
                                                && check.dependencies.countGroups(worker) > 0)
                        .sorted(
                                Comparator.comparingLong(check.dependencies::countGroups)
                                        .reversed())
                        .limit(
                                Math.max(
                                        check.askedWorkers.size() + 1L,
                                        check.dependencies.countEnvironments()))
                        .toList();
        for (WorkerState worker : workers) {
            outbox.getMessage(worker).addDependencyChecks(check.dependencies.createRequest(worker));
            check.lastRoundMicros = outbox.getNowMicros();
        }
        check.askedWorkers.addAll(workers);
        check.awaitedWorkers.addAll(workers);
    }
}
