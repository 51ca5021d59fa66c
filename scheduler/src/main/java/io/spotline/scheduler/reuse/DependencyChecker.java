package io.spotline.scheduler.reuse;

import io.spotline.plan.Resumptions;
import io.spotline.protocol.message.DependencyChanges;
import io.spotline.protocol.message.DependencyCheck;
import io.spotline.protocol.message.DependencySummary;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.scheduler.model.ExpectedWorkers;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outages;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.WorkerState;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the stages of a resumed job whose recorded dependencies no worker has, before the job
 * reuses any. A check can read many files, so it asks one worker, and then twice as many for each
 * round that leaves a stage unconfirmed.
 */
final class DependencyChecker {
    private static final long ROUND_TIMEOUT_MICROS = 10_000_000;

    /** After the first reply, further workers are asked or expected for this long. */
    private static final long SEARCH_TIMEOUT_MICROS = 60_000_000;

    /** After the first reply, a worker whose mount blocks is awaited for this long. */
    private static final long REPLY_TIMEOUT_MICROS = 300_000_000;

    private static final class Check {
        final NavigableMap<Integer, DependencySummary> unconfirmedStages;
        final NavigableMap<Integer, String> differences = new TreeMap<>();
        final Set<WorkerState> askedWorkers = new LinkedHashSet<>();
        final Set<WorkerState> awaitedWorkers = new LinkedHashSet<>();
        long lastRoundMicros;
        long firstReplyMicros = Long.MAX_VALUE;

        Check(JobRun job) {
            unconfirmedStages = Resumptions.listAllDependencies(job.submission);
        }
    }

    private final Map<JobRun, Check> checksByJob = new LinkedHashMap<>();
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

    void addJob(JobRun job) {
        checksByJob.put(job, new Check(job));
    }

    void removeJob(JobRun job) {
        checksByJob.remove(job);
    }

    void applyReply(JobRun job, WorkerState worker, DependencyChanges reply) {
        Check check = checksByJob.get(job);
        if (check != null && check.awaitedWorkers.remove(worker)) {
            Map<Integer, String> differences = reply.getDifferencesByStageIndexMap();
            check.firstReplyMicros = Math.min(check.firstReplyMicros, outbox.getNowMicros());
            check.unconfirmedStages.keySet().retainAll(differences.keySet());
            differences.forEach(check.differences::putIfAbsent);
            check.differences.keySet().retainAll(check.unconfirmedStages.keySet());
        }
    }

    void advanceChecks() {
        checksByJob.entrySet().removeIf(entry -> advanceCheck(entry.getKey(), entry.getValue()));
    }

    /** Returns whether the check has ended. */
    private boolean advanceCheck(JobRun job, Check check) {
        job.reuse.stallReason = "";
        if (job.isEnding || (!check.unconfirmedStages.isEmpty() && awaitsWorkers(job, check))) {
            return false;
        }
        outbox.proposeRecord(
                job.id,
                MetadataRecord.newBuilder()
                        .setDependencyChanges(
                                DependencyChanges.newBuilder()
                                        .putAllDifferencesByStageIndex(check.differences)));
        return true;
    }

    private boolean awaitsWorkers(JobRun job, Check check) {
        check.awaitedWorkers.removeIf(worker -> !worker.equals(fleet.findWorker(worker.id)));
        long nowMicros = outbox.getNowMicros();
        long searchMicros = Math.max(0, nowMicros - check.firstReplyMicros);
        // A job that lacks its minimum of workers loses no time by waiting.
        boolean isSearching = searchMicros < SEARCH_TIMEOUT_MICROS || outages.affectsJob(job);
        if (isSearching
                && (check.awaitedWorkers.isEmpty()
                        || nowMicros - check.lastRoundMicros >= ROUND_TIMEOUT_MICROS)) {
            askWorkers(job, check);
        }
        if (check.differences.isEmpty()
                || (!check.awaitedWorkers.isEmpty() && searchMicros < REPLY_TIMEOUT_MICROS)) {
            return true;
        }
        if (outages.affectsJob(job)
                || (isSearching && expectedWorkers.isMissingWorkerSince(nowMicros))) {
            int stageIndex = check.differences.firstKey();
            job.reuse.stallReason =
                    "no registered worker has the unchanged programs and files of the reused %s: %s"
                            .formatted(
                                    stageIndex < job.stages.getPlanStages().size()
                                            ? job.stages.get(stageIndex)
                                            : "cache entries",
                                    check.differences.get(stageIndex));
            return true;
        }
        return false;
    }

    private void askWorkers(JobRun job, Check check) {
        List<WorkerState> workers =
                fleet.getWorkers().stream()
                        .filter(worker -> !check.askedWorkers.contains(worker))
                        .limit(check.askedWorkers.size() + 1L)
                        .toList();
        for (WorkerState worker : workers) {
            outbox.getMessage(worker)
                    .addDependencyChecks(
                            DependencyCheck.newBuilder()
                                    .setJobId(job.id)
                                    .putAllSummariesByStageIndex(check.unconfirmedStages));
            check.lastRoundMicros = outbox.getNowMicros();
        }
        check.askedWorkers.addAll(workers);
        check.awaitedWorkers.addAll(workers);
    }
}
