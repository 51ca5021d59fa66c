package io.spotline.scheduler.health;

import io.spotline.protocol.message.CpuSpeed;
import io.spotline.protocol.message.LinkProbeResult;
import io.spotline.protocol.message.NetworkUsage;
import io.spotline.protocol.message.PeerUnreachable;
import io.spotline.protocol.message.SlowFetch;
import io.spotline.scheduler.health.LinkFailures.Link;
import io.spotline.scheduler.health.LinkFailures.Outlier;
import io.spotline.scheduler.health.SpeedComparison.SlowWorker;
import io.spotline.scheduler.health.SplitDetector.Split;
import io.spotline.scheduler.health.Suspects.Fault;
import io.spotline.scheduler.ledger.TimeLedger;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.WorkerFailures;
import io.spotline.scheduler.model.WorkerHealth;
import io.spotline.scheduler.model.WorkerState;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Starts and ends every quarantine, and names it in the jobs' logs and reports. A quarantine
 * withholds work from a worker:
 *
 * <ul>
 *   <li>all work, if its {@link WorkerHealth} is not healthy;
 *   <li>work that needs the store, if other workers reach the store and it does not;
 *   <li>the tasks of one job, if it fails those that other workers finish.
 * </ul>
 *
 * <p>See journal/worker-health.md and journal/degraded-fleets.md.
 */
public final class HealthMonitor implements JobListener {
    /** Each further quarantine of a worker lasts twice as long, so a lasting fault costs little. */
    private static final long QUARANTINE_MICROS = 30_000_000;

    /** The same for a slow CPU and for a split, whose probes leave little doubt. */
    private static final long SHORT_QUARANTINE_MICROS = 2_000_000;

    private static final int MAX_DOUBLING_COUNT = 10;

    /** After this time without a quarantine, the next one has the initial duration. */
    private static final long DOUBLING_RESET_MICROS = 600_000_000;

    /** Workers notice the start and the end of a store outage within about this time. */
    private static final long STORE_QUARANTINE_DELAY_MICROS = 2_000_000;

    /** Longer than the leader needs to notice an outage of the store itself. */
    private static final long REPLACEMENT_DELAY_MICROS = 10_000_000;

    /**
     * Autoscaling replaces a worker whose quarantine has this long to go, or is this much overdue.
     */
    private static final long LASTING_QUARANTINE_MICROS = 120_000_000;

    /** The limit for slow workers and those with broken links; at least one worker. */
    private static final double MAX_DRAINED_FRACTION = 0.25;

    /** A hanging attempt needs a second worker for its duplicate. */
    private static final int MIN_HEALTHY_COUNT = 2;

    /**
     * After a network-wide outage of this length, jobs continue on workers that reach each other.
     */
    private static final long NETWORK_OUTAGE_TIMEOUT_MICROS = 60_000_000;

    /** Longer than the interval between the reports of an outage that continues. */
    private static final long MAX_OUTAGE_GAP_MICROS = 20_000_000;

    private static final long STRAGGLER_SUSPICION_MICROS = 30_000_000;

    private static final int JOB_QUARANTINE_THRESHOLD = 2;

    private static final String STORE_REASON =
            "it cannot reach the object store, and gets no work that needs the store";

    /** Moves attempts and data after a verdict. */
    public interface Listener {
        /** Called after {@code worker.health} has changed. */
        void handleHealthChange(WorkerState worker, WorkerHealth previousHealth);

        void handleStoreQuarantine(WorkerState worker);
    }

    private final SequencedMap<WorkerState, Verdict> verdictsByWorker = new LinkedHashMap<>();

    /** The workers that have registered with a verdict, of which the listener has yet to learn. */
    private final Set<WorkerState> inheritingWorkers = new LinkedHashSet<>();

    /** For each worker that does not reach the store: since when others have reached it. */
    private final Map<WorkerState, Long> storeFaultMicrosByWorker = new LinkedHashMap<>();

    /** When the leader, or every worker, last failed to reach the store. */
    private long storeOutageMicros;

    private final LinkFailures links = new LinkFailures();
    private final SlowLinks slowLinks = new SlowLinks();
    private final TrafficPeaks traffic = new TrafficPeaks();
    private final SpeedComparison speeds;
    private final ProbeRounds rounds;
    private final SplitDetector splits;
    private final OutlierCheck outliers;
    private final Suspects suspects;
    private final Readmissions readmissions;
    private final DepartedWorkers departedWorkers;
    private final Collection<JobRun> jobs;
    private final Fleet fleet;
    private final TimeLedger ledger;
    private final Outbox outbox;
    private boolean doesLeaderReachStore = true;

    /** Whether so many workers have slow links that no quarantine would avoid them. */
    private boolean isNetworkSlow;

    /** The size of the side that continued at the last split. */
    private int keptWorkerCount;

    private long networkOutageStartMicros;

    /** A network-wide outage before this time continues the previous one. */
    private long networkOutageExpiryMicros;

    /** {@code jobs} is a view of the unfinished jobs. */
    public HealthMonitor(Collection<JobRun> jobs, Fleet fleet, TimeLedger ledger, Outbox outbox) {
        this.jobs = jobs;
        this.fleet = fleet;
        this.ledger = ledger;
        this.outbox = outbox;
        speeds = new SpeedComparison(outbox);
        rounds = new ProbeRounds(outbox);
        splits = new SplitDetector(fleet, rounds, traffic);
        outliers = new OutlierCheck(links, rounds);
        WorkerProber prober = new WorkerProber(fleet, rounds);
        suspects = new Suspects(fleet, prober, traffic);
        readmissions = new Readmissions(prober);
        departedWorkers = new DepartedWorkers(jobs);
    }

    /** Call before the inventory of {@code worker} is adopted. */
    public void addWorker(WorkerState worker, boolean hasReconnected) {
        long nowMicros = outbox.getNowMicros();
        Verdict verdict = departedWorkers.restoreWorker(worker, nowMicros);
        if (verdict == null && countSeparatedWorkers() > 0) {
            verdict = Verdict.createForSplit(nowMicros);
        }
        if (verdict != null) {
            verdictsByWorker.put(worker, verdict);
            fleet.setHealth(worker, verdict.getHealth(nowMicros));
            inheritingWorkers.add(worker);
        } else if (hasReconnected) {
            suspects.addSuspect(worker, nowMicros);
        }
    }

    public void recordProbeResult(WorkerState worker, LinkProbeResult result) {
        rounds.recordResult(worker, result);
    }

    public void recordSlowFetch(WorkerState reader, SlowFetch report) {
        // A request that has ended delays nothing any more.
        if (report.getAttemptId() == 0) {
            recordSlowPeer(reader, report.getHolderId());
        }
    }

    private void recordSlowPeer(WorkerState reader, long holderId) {
        WorkerState holder = fleet.findWorker(holderId);
        if (holder != null && reader.isHealthy()) {
            suspects.addSuspect(holder, outbox.getNowMicros());
        }
    }

    public void recordSpeed(WorkerState worker, CpuSpeed sample) {
        speeds.addSample(worker, sample);
    }

    /** Call when an attempt on {@code worker} is duplicated because it takes too long. */
    public void recordStraggler(WorkerState worker) {
        speeds.recordStraggler(worker);
        suspects.addSuspect(worker, outbox.getNowMicros());
        worker.suspicionEndMicros =
                Math.max(
                        worker.suspicionEndMicros,
                        outbox.getNowMicros() + STRAGGLER_SUSPICION_MICROS);
    }

    public void recordTraffic(WorkerState worker, NetworkUsage usage) {
        traffic.addUsage(worker, usage, outbox.getNowMicros());
    }

    public void recordLinkFailure(WorkerState reader, PeerUnreachable report) {
        WorkerState holder = fleet.findWorker(report.getWorkerId());
        if (holder == null
                || holder == reader
                || holder.isUnreachable()
                || reader.isUnreachable()) {
            return;
        }
        Link link = new Link(reader, holder);
        if (!report.getIsSlow() && !report.getIsForwarded()) {
            splits.addReport(link, outbox.getNowMicros());
        }
        recordSlowPeer(reader, holder.id);
        if (!(report.getIsSlow() && traffic.isServing(holder, outbox.getNowMicros()))
                && !traffic.isOverloaded(holder, outbox.getNowMicros())
                && !traffic.isOverloaded(reader, outbox.getNowMicros())) {
            if (report.getIsSlow()) {
                slowLinks.addReport(link, outbox.getNowMicros());
            }
            if (report.getIsSlow() && (isNetworkSlow || !slowLinks.isComparable(link))) {
                links.removeLink(link);
            } else {
                links.addReport(link, report, outbox.getNowMicros());
            }
        }
    }

    public void recordStoreAccess(WorkerState worker, boolean reachesStore) {
        fleet.setReachesStore(worker, reachesStore);
        if (!reachesStore) {
            storeFaultMicrosByWorker.putIfAbsent(worker, outbox.getNowMicros());
        } else if (storeFaultMicrosByWorker.remove(worker) != null) {
            worker.needsReplacement = false;
            endStoreQuarantine(worker);
        }
    }

    public void recordLeaderStoreAccess(boolean reachesStore) {
        if (!doesLeaderReachStore) {
            storeFaultMicrosByWorker.replaceAll((_, _) -> outbox.getNowMicros());
        }
        doesLeaderReachStore = reachesStore;
    }

    /**
     * Call when another worker has finished a task of {@code job} that failed on {@code worker}.
     */
    public void recordAttributedFailure(JobRun job, WorkerState worker, WorkerFailures failures) {
        long nowMicros = outbox.getNowMicros();
        if (++failures.attributedFailureCount >= JOB_QUARANTINE_THRESHOLD
                && !failures.isQuarantined(nowMicros)) {
            failures.extendBackoff(computeEnd(QUARANTINE_MICROS, failures.quarantineCount++));
            failures.quarantineReason =
                    "it fails tasks that other workers finish: " + failures.lastMessage;
            announceQuarantine(job, worker, failures.quarantineReason);
        }
    }

    public void removeWorker(WorkerState worker) {
        suspects.removeWorker(worker);
        departedWorkers.addWorker(worker, verdictsByWorker.remove(worker), outbox.getNowMicros());
        inheritingWorkers.remove(worker);
        readmissions.removeWorker(worker);
        storeFaultMicrosByWorker.remove(worker);
        links.removeWorker(worker);
        slowLinks.removeWorker(worker);
        speeds.removeWorker(worker);
        traffic.removeWorker(worker);
    }

    /** Names the workers that are quarantined at the start of {@code job}. */
    @Override
    public void addJob(JobRun job) {
        verdictsByWorker.forEach(
                (worker, verdict) -> announceQuarantine(job, worker, verdict.reason()));
        storeFaultMicrosByWorker.keySet().stream()
                .filter(worker -> worker.hasStoreQuarantine)
                .forEach(worker -> announceQuarantine(job, worker, STORE_REASON));
    }

    /** Returns why {@code worker} is quarantined, or an empty string. */
    public String findQuarantineReason(WorkerState worker) {
        Verdict verdict = verdictsByWorker.get(worker);
        if (verdict != null) {
            return verdict.reason();
        }
        if (worker.hasStoreQuarantine) {
            return STORE_REASON;
        }
        for (JobRun job : jobs) {
            WorkerFailures failures = job.failuresByWorker.get(worker);
            if (failures != null && failures.isQuarantined(outbox.getNowMicros())) {
                return failures.quarantineReason;
            }
        }
        return "";
    }

    /** Starts and ends quarantines, after the observations since the previous call. */
    public void reviewWorkers(Listener listener) {
        for (WorkerState worker : inheritingWorkers) {
            // An earlier registration of the same process has been named already.
            if (worker.quarantineCount == 0) {
                announceQuarantine(worker, findQuarantineReason(worker));
            }
            listener.handleHealthChange(worker, WorkerHealth.HEALTHY);
        }
        inheritingWorkers.clear();
        endQuarantines(listener);
        Split split = splits.reviewLinks(outbox.getNowMicros());
        if (split != null) {
            separateSides(split, listener);
        }
        reviewSuspects(listener);
        reviewLinks(listener);
        for (SlowWorker slow : speeds.reviewSpeeds()) {
            if (canDrainWorker(slow.worker())) {
                String reason =
                        "it is slow: it computes at "
                                + Math.round(100 * slow.speedRatio())
                                + "% of the speed of other workers";
                long endMicros = countQuarantine(slow.worker(), SHORT_QUARANTINE_MICROS);
                applyVerdict(
                        slow.worker(),
                        Verdict.createForSpeed(reason, endMicros, slow.referenceSpeed()),
                        listener);
            }
        }
        reviewStoreAccess(listener);
        verdictsByWorker.forEach(
                (worker, verdict) ->
                        worker.needsReplacement |=
                                Math.abs(outbox.getNowMicros() - verdict.minEndMicros())
                                        > LASTING_QUARANTINE_MICROS);
    }

    private void reviewSuspects(Listener listener) {
        long nowMicros = outbox.getNowMicros();
        for (Fault fault : suspects.reviewSuspects(nowMicros)) {
            WorkerState worker = fault.worker();
            if (splits.isSurveying()
                    || !(worker.health == WorkerHealth.BROKEN_LINKS || canDrainWorker(worker))) {
                continue;
            }
            Verdict earlier = verdictsByWorker.get(worker);
            long endMicros =
                    earlier != null
                            ? earlier.minEndMicros()
                            : countQuarantine(worker, QUARANTINE_MICROS);
            long drainEndMicros =
                    DrainDeadline.computeDeadline(worker, fleet.getSlotCount(), nowMicros);
            applyVerdict(
                    worker,
                    Verdict.createForProbes(fault.reason(), endMicros, drainEndMicros),
                    listener);
        }
        verdictsByWorker.forEach(
                (worker, verdict) -> {
                    if (worker.health != verdict.getHealth(nowMicros)) {
                        changeHealth(worker, verdict.getHealth(nowMicros), listener);
                    }
                });
    }

    private void separateSides(Split split, Listener listener) {
        keptWorkerCount = split.keptWorkers().size();
        for (WorkerState worker : split.keptWorkers()) {
            // The split may explain this verdict, so the worker is probed at once.
            verdictsByWorker.computeIfPresent(
                    worker, (_, verdict) -> verdict.withMinEnd(outbox.getNowMicros()));
        }
        suspects.cancelProbes();
        links.removeAllReports();
        for (WorkerState worker : split.separatedWorkers()) {
            long endMicros = countQuarantine(worker, SHORT_QUARANTINE_MICROS);
            applyVerdict(worker, Verdict.createForSplit(endMicros), listener);
        }
    }

    private int countSeparatedWorkers() {
        return (int) verdictsByWorker.values().stream().filter(Verdict::isSeparated).count();
    }

    private void reviewLinks(Listener listener) {
        links.removeExpiredReports(outbox.getNowMicros());
        slowLinks.removeExpiredReports(outbox.getNowMicros());
        isNetworkSlow = !slowLinks.isConfinedToWorkers(fleet.getWorkerCount() / 2);
        for (Link link;
                (link = links.findLastingOutage(outbox.getNowMicros())) != null
                        && !postponeOutageVerdict()
                        && !splits.isSurveying(); ) {
            WorkerState worker = links.chooseFaultyEnd(link);
            links.recordDecision(link, outbox.getNowMicros());
            links.removeWorker(worker);
            String reason = link.reader() + " cannot reach " + link.holder() + " on any route";
            startQuarantine(worker, WorkerHealth.UNREACHABLE, reason, listener);
        }
        // A slow network also makes links time out, and its slow ones are not in the comparison.
        Outlier outlier =
                isNetworkSlow || splits.isSearching()
                        ? null
                        : outliers.pollOutlier(fleet.getWorkerCount(), outbox.getNowMicros());
        if (outlier != null && canDrainWorker(outlier.worker())) {
            String reason = "its links to " + outlier.failedLinkCount() + " peers are broken";
            startQuarantine(outlier.worker(), WorkerHealth.BROKEN_LINKS, reason, listener);
        }
    }

    /**
     * Call for a lasting outage. Returns true at the start of a network-wide one, whose verdicts
     * would discard the data of more workers than may be drained.
     */
    private boolean postponeOutageVerdict() {
        int unreachableCount =
                (int) verdictsByWorker.keySet().stream().filter(WorkerState::isUnreachable).count();
        int separatedCount = countSeparatedWorkers();
        int spareCount =
                computeMaxDrainedCount(fleet.getWorkerCount() - separatedCount)
                        - (unreachableCount - separatedCount);
        if (!isNetworkSlow
                && !splits.isNetworkDown()
                && spareCount > 0
                && links.areOutagesConfinedToWorkers(spareCount)) {
            return false;
        }
        long nowMicros = outbox.getNowMicros();
        if (nowMicros >= networkOutageExpiryMicros) {
            networkOutageStartMicros = nowMicros;
        }
        boolean isPostponed = nowMicros - networkOutageStartMicros < NETWORK_OUTAGE_TIMEOUT_MICROS;
        // After the verdicts, the outage has no reports until their quarantines have ended.
        networkOutageExpiryMicros =
                nowMicros
                        + (isPostponed ? MAX_OUTAGE_GAP_MICROS : 2 * NETWORK_OUTAGE_TIMEOUT_MICROS);
        return isPostponed;
    }

    private void reviewStoreAccess(Listener listener) {
        long nowMicros = outbox.getNowMicros();
        for (Map.Entry<WorkerState, Long> entry : storeFaultMicrosByWorker.entrySet()) {
            WorkerState worker = entry.getKey();
            worker.needsReplacement =
                    doesLeaderReachStore
                            && nowMicros - entry.getValue() >= REPLACEMENT_DELAY_MICROS;
            if (!doesLeaderReachStore || fleet.mayUseStore(worker)) {
                storeOutageMicros = nowMicros;
                endStoreQuarantine(worker);
            } else if (!worker.hasStoreQuarantine
                    && nowMicros - Math.max(entry.getValue(), storeOutageMicros)
                            >= STORE_QUARANTINE_DELAY_MICROS) {
                worker.hasStoreQuarantine = true;
                announceQuarantine(worker, STORE_REASON);
                listener.handleStoreQuarantine(worker);
            }
        }
    }

    private void endStoreQuarantine(WorkerState worker) {
        if (worker.hasStoreQuarantine) {
            worker.hasStoreQuarantine = false;
            announceEnd(worker);
        }
    }

    private boolean canDrainWorker(WorkerState worker) {
        return worker.isHealthy()
                && !isOnlyCandidate(worker)
                && 2 * worker.slotCount <= fleet.getSlotCount()
                && canSpareWorkers(verdictsByWorker.size() + 1)
                && fleet.getWorkersByLoad().stream()
                        .anyMatch(other -> other != worker && other.reachesStore);
    }

    /**
     * Returns whether the jobs can go on well with {@code verdictCount} verdicts. The other side of
     * a split and retiring workers count as absent.
     */
    private boolean canSpareWorkers(int verdictCount) {
        int separatedCount = countSeparatedWorkers();
        int replacedCount =
                (int)
                        verdictsByWorker.entrySet().stream()
                                .filter(
                                        entry ->
                                                entry.getKey().isRetiring
                                                        && !entry.getValue().isSeparated())
                                .count();
        int quarantinedCount = verdictCount - separatedCount - replacedCount;
        int activeCount =
                fleet.getWorkerCount() - fleet.getDrainingWorkers().size() - separatedCount;
        return quarantinedCount <= computeMaxDrainedCount(activeCount)
                && activeCount - quarantinedCount >= MIN_HEALTHY_COUNT
                && jobs.stream().noneMatch(this::failsOnAllHealthyWorkers);
    }

    /** Returns whether a command that is due fits on {@code worker}, and on no healthy other. */
    private boolean isOnlyCandidate(WorkerState worker) {
        return jobs.stream()
                .flatMap(job -> job.heavyStages.stream())
                .filter(
                        stage ->
                                !stage.lineage.runnableRanks.isEmpty() || !stage.attempts.isEmpty())
                .anyMatch(
                        stage ->
                                worker.canHoldTask(stage)
                                        && fleet.getWorkers().stream()
                                                .noneMatch(
                                                        other ->
                                                                other != worker
                                                                        && other.isHealthy()
                                                                        && other.canHoldTask(
                                                                                stage)));
    }

    private static int computeMaxDrainedCount(int workerCount) {
        return Math.max(1, (int) (MAX_DRAINED_FRACTION * workerCount));
    }

    private boolean failsOnAllHealthyWorkers(JobRun job) {
        return fleet.getWorkersByLoad().stream()
                .map(job.failuresByWorker::get)
                .allMatch(failures -> failures != null && failures.failureCount > 0);
    }

    private void startQuarantine(
            WorkerState worker, WorkerHealth health, String reason, Listener listener) {
        long endMicros = countQuarantine(worker, QUARANTINE_MICROS);
        applyVerdict(worker, Verdict.createForLinks(health, reason, endMicros), listener);
    }

    /** Returns the earliest end of the quarantine of {@code worker} that starts now. */
    private long countQuarantine(WorkerState worker, long baseMicros) {
        if (worker.isHealthy()
                && outbox.getNowMicros() - worker.quarantineEndMicros >= DOUBLING_RESET_MICROS) {
            worker.resetQuarantineCount();
        }
        return computeEnd(baseMicros, worker.getAndIncrementQuarantineCount());
    }

    private void applyVerdict(WorkerState worker, Verdict verdict, Listener listener) {
        verdictsByWorker.put(worker, verdict);
        readmissions.removeWorker(worker);
        announceQuarantine(worker, verdict.reason());
        changeHealth(worker, verdict.getHealth(outbox.getNowMicros()), listener);
    }

    private long computeEnd(long baseMicros, int earlierCount) {
        return outbox.getNowMicros() + (baseMicros << Math.min(earlierCount, MAX_DOUBLING_COUNT));
    }

    /** Ends the latest quarantines first if the fleet needs the workers. */
    private void endQuarantines(Listener listener) {
        boolean isEveryWorkerQuarantined = verdictsByWorker.size() == fleet.getWorkerCount();
        // The side that continued has shrunk so much that the sides are compared again.
        int healthyCount = fleet.getWorkerCount() - verdictsByWorker.size();
        boolean isOtherSideLarger =
                2 * healthyCount < keptWorkerCount && healthyCount < countSeparatedWorkers();
        for (var entry : List.copyOf(verdictsByWorker.reversed().entrySet())) {
            WorkerState worker = entry.getKey();
            Verdict verdict = entry.getValue();
            boolean isNeeded =
                    verdict.health() == WorkerHealth.UNREACHABLE
                            ? isEveryWorkerQuarantined
                                    || (verdict.isSeparated() && isOtherSideLarger)
                            : !canSpareWorkers(verdictsByWorker.size())
                                    || isOnlyCandidate(worker)
                                    || (worker.reachesStore && !fleet.hasWorkerWithStore());
            if (isNeeded || pollRecovery(worker, verdict)) {
                endQuarantine(worker, listener);
            }
        }
    }

    private boolean pollRecovery(WorkerState worker, Verdict verdict) {
        return outbox.getNowMicros() >= verdict.minEndMicros()
                && (verdict.health() == WorkerHealth.SLOW
                        ? speeds.hasRecovered(worker, verdict.referenceSpeed())
                        : readmissions.pollProbe(worker, verdict, outbox.getNowMicros()));
    }

    private void endQuarantine(WorkerState worker, Listener listener) {
        verdictsByWorker.remove(worker);
        readmissions.removeWorker(worker);
        worker.needsReplacement = false;
        worker.recordQuarantineEnd(outbox.getNowMicros());
        worker.suspicionEndMicros = computeEnd(STRAGGLER_SUSPICION_MICROS, worker.quarantineCount);
        links.removeFailures(worker);
        announceEnd(worker);
        changeHealth(worker, WorkerHealth.HEALTHY, listener);
    }

    private void changeHealth(WorkerState worker, WorkerHealth health, Listener listener) {
        WorkerHealth previousHealth = worker.health;
        fleet.setHealth(worker, health);
        listener.handleHealthChange(worker, previousHealth);
    }

    private void announceQuarantine(WorkerState worker, String reason) {
        if (jobs.isEmpty()) {
            outbox.logMessage(0, formatQuarantine(worker, reason));
        }
        jobs.forEach(job -> announceQuarantine(job, worker, reason));
    }

    private void announceQuarantine(JobRun job, WorkerState worker, String reason) {
        outbox.logMessage(job.id, formatQuarantine(worker, reason));
        ledger.recordVerdict(job, worker, reason.lines().findFirst().orElse(""));
    }

    private static String formatQuarantine(WorkerState worker, String reason) {
        return "quarantining " + worker + " at " + worker.formatAddress() + ": " + reason;
    }

    private void announceEnd(WorkerState worker) {
        String message = "the quarantine of " + worker + " has ended";
        if (jobs.isEmpty()) {
            outbox.logMessage(0, message);
        }
        jobs.forEach(job -> outbox.logMessage(job.id, message));
    }
}
