package io.spotline.scheduler.splitting;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.SplitRequest;
import io.spotline.scheduler.dispatch.AttemptClassifier;
import io.spotline.scheduler.dispatch.LeaseManager;
import io.spotline.scheduler.dispatch.SlotForecast;
import io.spotline.scheduler.dispatch.SlotForecast.Slot;
import io.spotline.scheduler.dispatch.TaskDispatcher;
import io.spotline.scheduler.division.Divisions;
import io.spotline.scheduler.estimate.CopyCostEstimator;
import io.spotline.scheduler.estimate.DivisionCost;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.AttemptForecast;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Resources;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.protection.PiecePolicy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Asks running attempts to release the end of their range: so that all slots finish together once
 * no task waits, and so that a long task stores its progress as pieces.
 */
public final class AttemptSplitter {
    /** A released range takes at least this multiple of its setup time, without waits for a CPU. */
    private static final double MIN_PART_SETUP_FACTOR = 3;

    private static final int MAX_PART_COUNT = 64;

    /** What a worker spends on one more reader of its extracts, which is often a new peer. */
    private static final double EXTRACT_READER_MICROS = 20_000;

    /**
     * For an attempt with this much time left, free slots stay idle until the next scan instead of
     * going to a lower priority.
     */
    private static final long MIN_WAITING_MICROS = 1_000_000;

    /** A slot gets its next range this long before it is free, or this fraction of that range. */
    private static final long MIN_LOOKAHEAD_MICROS = 50_000;

    private static final double LOOKAHEAD_FRACTION = 1.0 / 16;
    private static final long MIN_SCAN_INTERVAL_MICROS = 10_000;
    private static final long MAX_SCAN_INTERVAL_MICROS = 250_000;

    /** Bounds the leader's time for scans of a large fleet. */
    private static final long SCAN_INTERVAL_MICROS_PER_SLOT = 20;

    /** A large fleet is scanned up to this rarely while its attempts are far from their end. */
    private static final long MAX_SCAN_INTERVAL_MICROS_PER_SLOT = 300;

    /** Slots are held for the reply to a split request for this long. */
    private static final long RESERVATION_MICROS = 2_000_000;

    /** A late attempt is split again if its duplicate has not reported after this time. */
    private static final long FIRST_REPORT_TIMEOUT_MICROS = 2_000_000;

    /** Positions are counted only for a task that has shown to be slower than its reader. */
    private static final long MIN_COUNT_AGE_MICROS = 100_000;

    private static final double COUNT_AGE_MICROS_PER_BYTE = 0.1;

    /** A large input is counted after a fixed time, plus about four times the time of its count. */
    private static final double LARGE_COUNT_AGE_MICROS = 10_000_000;

    private static final double LARGE_COUNT_AGE_MICROS_PER_BYTE = 0.01;

    /** That time is longer without idle slots, and shorter if the count does not use the store. */
    private static final double LARGE_COUNT_AGE_FACTOR = 10;

    /**
     * Earlier estimates can be ten times too long, because the attempt shares a core with fetches.
     */
    private static final long MIN_PROTECTED_AGE_MICROS = 750_000;

    /** An attempt that is divisible, or may turn out to be once it has reported. */
    private record Candidate(Attempt attempt, long remainingMicros) {
        Resources getDemand() {
            return attempt.task.stage.demand;
        }
    }

    private final Fleet fleet;
    private final Divisions divisions;
    private final CopyCostEstimator copyCosts;
    private final PiecePolicy piecePolicy;
    private final LeaseManager leases;
    private final AttemptClassifier classifier;
    private final Outbox outbox;
    private long nextScanMicros;
    private final Set<StageRun> waitingStages = new LinkedHashSet<>();
    private CopyCostEstimator.CopyCost network;

    public AttemptSplitter(
            Fleet fleet,
            Divisions divisions,
            CopyCostEstimator copyCosts,
            PiecePolicy piecePolicy,
            LeaseManager leases,
            AttemptClassifier classifier,
            Outbox outbox) {
        this.fleet = fleet;
        this.divisions = divisions;
        this.copyCosts = copyCosts;
        this.piecePolicy = piecePolicy;
        this.leases = leases;
        this.classifier = classifier;
        this.outbox = outbox;
        network = copyCosts.estimateCost();
    }

    /** Returns the stages with a long attempt that waits for slots to divide it. */
    public Set<StageRun> getWaitingStages() {
        return waitingStages;
    }

    /**
     * Tasks with {@code backlogPriority} wait for slots, so balancing jobs up to it would gain
     * nothing.
     */
    public void requestSplits(List<JobRun> jobs, long backlogPriority) {
        long nowMicros = outbox.getNowMicros();
        if (nowMicros < nextScanMicros) {
            return;
        }
        waitingStages.clear();
        network = copyCosts.estimateCost();
        Map<Long, List<JobRun>> jobsByOwnerId =
                jobs.stream()
                        .collect(
                                Collectors.groupingBy(
                                        JobRun::getJvmOwnerId,
                                        LinkedHashMap::new,
                                        Collectors.toList()));
        long levelMicros = Long.MAX_VALUE;
        for (List<JobRun> ownerJobs : jobsByOwnerId.values()) {
            levelMicros = Math.min(levelMicros, balanceJobs(ownerJobs, backlogPriority));
        }
        long intervalMicros =
                backlogPriority != TaskDispatcher.NO_PRIORITY
                        ? Math.max(
                                4 * MIN_SCAN_INTERVAL_MICROS,
                                2 * fleet.scaleInterval(SCAN_INTERVAL_MICROS_PER_SLOT))
                        : MIN_SCAN_INTERVAL_MICROS;
        if (levelMicros != Long.MAX_VALUE) {
            intervalMicros = (long) (LOOKAHEAD_FRACTION / 2 * (double) levelMicros);
        }
        nextScanMicros =
                nowMicros
                        + Math.max(
                                fleet.scaleInterval(SCAN_INTERVAL_MICROS_PER_SLOT),
                                Math.clamp(
                                        intervalMicros,
                                        MIN_SCAN_INTERVAL_MICROS,
                                        Math.max(
                                                MAX_SCAN_INTERVAL_MICROS,
                                                fleet.scaleInterval(
                                                        MAX_SCAN_INTERVAL_MICROS_PER_SLOT))));
    }

    /** Balances {@code jobs}, which share their JVMs, and returns the earliest common end. */
    private long balanceJobs(List<JobRun> jobs, long backlogPriority) {
        List<Candidate> rebuilds = new ArrayList<>();
        List<Candidate> firstRuns = new ArrayList<>();
        List<AttemptForecast> requests = new ArrayList<>();
        for (JobRun job : jobs) {
            for (StageRun stage : job.runningStages) {
                if (stage.isDivisible()) {
                    scanStage(
                            stage,
                            job.getPriority() <= backlogPriority
                                    || !stage.lineage.scanWaitingIndexes.isEmpty()
                                    || (stage.demand.isHeavy()
                                            && !stage.lineage.runnableRanks.isEmpty()),
                            stage.isCompleted() ? rebuilds : firstRuns,
                            requests);
                }
            }
        }
        long levelMicros = Long.MAX_VALUE;
        for (Resources demand :
                Stream.concat(rebuilds.stream(), firstRuns.stream())
                        .map(Candidate::getDemand)
                        .distinct()
                        .toList()) {
            levelMicros =
                    Math.min(
                            levelMicros,
                            balanceDemand(
                                    rebuilds,
                                    firstRuns,
                                    demand,
                                    listBusyMicros(jobs, demand, requests)));
        }
        return levelMicros;
    }

    /** Balances the candidates that have {@code demand}, and returns the earliest common end. */
    private long balanceDemand(
            List<Candidate> allRebuilds,
            List<Candidate> allFirstRuns,
            Resources demand,
            long[] busyMicros) {
        List<Candidate> rebuilds = new ArrayList<>(allRebuilds);
        List<Candidate> firstRuns = new ArrayList<>(allFirstRuns);
        rebuilds.removeIf(candidate -> !candidate.getDemand().equals(demand));
        firstRuns.removeIf(candidate -> !candidate.getDemand().equals(demand));
        // Other tasks wait for a rebuild, so it gets the free slots first.
        long levelMicros = balanceAttempts(rebuilds, busyMicros);
        long firstRunMicros = balanceAttempts(firstRuns, busyMicros);
        if (busyMicros.length > 0 && busyMicros[0] > 0) {
            rebuilds.forEach(this::updateWaitingStages);
            firstRuns.forEach(this::updateWaitingStages);
        }
        return Math.min(levelMicros, firstRunMicros);
    }

    private void updateWaitingStages(Candidate candidate) {
        if (candidate.remainingMicros > MIN_WAITING_MICROS
                && candidate.attempt.forecast.divisibleCount > 0) {
            waitingStages.add(candidate.attempt.task.stage);
        }
    }

    private void scanStage(
            StageRun stage,
            boolean hasBacklog,
            List<Candidate> candidates,
            List<AttemptForecast> requests) {
        long nowMicros = outbox.getNowMicros();
        for (Attempt attempt : stage.attempts) {
            AttemptForecast forecast = attempt.forecast;
            if (forecast.requestMicros != 0) {
                if (nowMicros - forecast.requestMicros < RESERVATION_MICROS) {
                    requests.add(forecast);
                    waitingStages.add(stage);
                }
                continue;
            }
            if (!canSplit(attempt) || attempt.isQueuedWithStripes()) {
                continue;
            }
            if (!forecast.isKnown()) {
                boolean mayReport = requestCountIfDue(attempt, hasBacklog);
                if (mayReport && !hasBacklog) {
                    candidates.add(
                            new Candidate(
                                    attempt,
                                    SlotForecast.estimateRemainingMicros(attempt, nowMicros)
                                            + estimateQueuedMicros(attempt)));
                }
            } else if (classifier.isWorthDividing(attempt)
                    && forecast.endMicros > nowMicros
                    && leadsDuplicates(attempt)) {
                if (protectProgress(attempt)) {
                    requests.add(forecast);
                } else if (!hasBacklog) {
                    candidates.add(
                            new Candidate(
                                    attempt,
                                    forecast.endMicros
                                            - nowMicros
                                            + estimateQueuedMicros(attempt)));
                }
            }
        }
    }

    /** Returns the work that follows {@code attempt} in its slot, and stays on its worker. */
    private long estimateQueuedMicros(Attempt attempt) {
        WorkerState worker = attempt.worker;
        return attempt.hasStarted && worker.load > worker.slotCount
                ? worker.attemptsById.values().stream()
                                .filter(Attempt::isQueuedWithStripes)
                                .mapToLong(
                                        other ->
                                                SlotForecast.estimateRemainingMicros(
                                                        other, outbox.getNowMicros()))
                                .sum()
                        / worker.slotCount
                : 0;
    }

    private static boolean canSplit(Attempt attempt) {
        Task task = attempt.task;
        return !attempt.isBlocked
                && !attempt.isRepetition
                && !attempt.isAwaitingPieces
                && !task.isIndivisible
                && !(task.failures != null && task.failures.needsIsolation)
                && (task.stage.readsOnlyExtracts() || !task.stage.inputEdges.blocksTask(task));
    }

    /**
     * A split cancels the duplicates of {@code attempt}, unless they are late, so none of them may
     * be a better choice.
     */
    private boolean leadsDuplicates(Attempt attempt) {
        List<Attempt> duplicates = attempt.listDuplicates();
        if (attempt.isLate) {
            long minLeaseMicros = outbox.getNowMicros() - FIRST_REPORT_TIMEOUT_MICROS;
            return duplicates.stream()
                    .noneMatch(other -> isOnSchedule(other) || other.leaseMicros > minLeaseMicros);
        }
        return duplicates.isEmpty()
                || (isOnSchedule(attempt)
                        && duplicates.stream()
                                .noneMatch(
                                        other ->
                                                !other.isLate
                                                        && isOnSchedule(other)
                                                        && other.forecast.endMicros
                                                                < attempt.forecast.endMicros));
    }

    private boolean isOnSchedule(Attempt attempt) {
        return attempt.forecast.isKnown()
                && !attempt.worker.isDraining
                && classifier.isNormal(attempt);
    }

    /** Returns whether the attempt is about to report its progress. */
    private boolean requestCountIfDue(Attempt attempt, boolean hasBacklog) {
        Task task = attempt.task;
        if (Positions.hasExtracts(task.stage.plan) || task.getPositionCount() > 0) {
            return true;
        }
        double minAgeMicros =
                Math.max(
                        (double)
                                (hasBacklog
                                        ? PiecePolicy.MIN_PROTECTED_MICROS / 4
                                        : MIN_COUNT_AGE_MICROS),
                        computeCountAgeMicros(task, hasBacklog));
        if (attempt.hasStarted
                && (!hasBacklog || task.stage.job.policy.makesCopies())
                && outbox.getNowMicros() - attempt.startMicros
                        > Math.scalb(minAgeMicros, 2 * attempt.forecast.unansweredCount)) {
            requestSplit(attempt, 1, 0, 0);
        }
        return attempt.forecast.unansweredCount == 0
                && minAgeMicros < task.stage.results.forecastTaskMicros;
    }

    private static double computeCountAgeMicros(Task task, boolean hasBacklog) {
        double inputBytes = task.stage.inputEdges.estimateTaskBytes(task);
        double fixedMicros = LARGE_COUNT_AGE_MICROS * (hasBacklog ? LARGE_COUNT_AGE_FACTOR : 1);
        if (task.isSequential()) {
            fixedMicros /= LARGE_COUNT_AGE_FACTOR;
        }
        return Math.min(
                COUNT_AGE_MICROS_PER_BYTE * inputBytes,
                fixedMicros + LARGE_COUNT_AGE_MICROS_PER_BYTE * inputBytes);
    }

    /** A head keeps its results in memory, so the rest of a long one moves to pieces. */
    private boolean protectProgress(Attempt attempt) {
        Task task = attempt.task;
        long remainingMicros = attempt.forecast.endMicros - outbox.getNowMicros();
        if (remainingMicros < PiecePolicy.MIN_PROTECTED_MICROS
                || attempt.pieceIntervalMicros > 0
                || attempt.getSlotMicros(attempt.forecast.reportMicros)
                        < MIN_PROTECTED_AGE_MICROS) {
            return false;
        }
        PiecePolicy.Protection protection =
                piecePolicy.chooseProtection(task, DivisionCost.estimateCost(task, network));
        if (protection == null) {
            return false;
        }
        divisions
                .divideTask(task)
                .protectPieces(protection.copyCount(), protection.intervalMicros());
        requestSplit(attempt, 0, 1, remainingMicros);
        return true;
    }

    /** Returns the ascending times until each slot is free, with the requested ranges on them. */
    private long[] listBusyMicros(
            List<JobRun> jobs, Resources demand, List<AttemptForecast> requests) {
        List<StageRun> stages =
                jobs.stream()
                        .flatMap(job -> job.runningStages.stream())
                        .filter(stage -> stage.demand.equals(demand))
                        .toList();
        List<WorkerState> workers =
                fleet.getWorkersByLoad().stream()
                        .filter(
                                worker ->
                                        stages.stream()
                                                .allMatch(
                                                        stage ->
                                                                leases.acceptsStage(worker, stage)))
                        .toList();
        long[] busyMicros =
                SlotForecast.listSlots(workers, demand, outbox.getNowMicros()).stream()
                        .mapToLong(Slot::busyMicros)
                        .toArray();
        int slotIndex = 0;
        for (AttemptForecast request : requests) {
            for (int count = 0;
                    count < request.requestedCount && slotIndex < busyMicros.length;
                    count++) {
                busyMicros[slotIndex++] += request.requestedPartMicros;
            }
        }
        Arrays.sort(busyMicros);
        return busyMicros;
    }

    /**
     * Splits the longest {@code candidates} for the slots that are about to be free, and updates
     * {@code busyMicros}. Returns the time after which all could end together.
     */
    private long balanceAttempts(List<Candidate> candidates, long[] busyMicros) {
        if (candidates.isEmpty()) {
            return Long.MAX_VALUE;
        }
        candidates.sort(Comparator.comparingLong(candidate -> -candidate.remainingMicros));
        long levelMicros = computeLevelMicros(candidates, busyMicros);
        long lookaheadMicros =
                Math.max(MIN_LOOKAHEAD_MICROS, (long) (LOOKAHEAD_FRACTION * (double) levelMicros));
        int freeCount = 0;
        while (freeCount < busyMicros.length && busyMicros[freeCount] <= lookaheadMicros) {
            freeCount++;
        }
        int slotIndex = 0;
        for (Candidate candidate : candidates) {
            if (slotIndex == freeCount || candidate.remainingMicros <= levelMicros) {
                break;
            }
            Attempt attempt = candidate.attempt;
            if (!attempt.forecast.isKnown() || attempt.forecast.requestMicros != 0) {
                continue;
            }
            double setupMicros =
                    1e6 * DivisionCost.estimateCost(attempt.task, network).setupSeconds();
            double startMicros = busyMicros[slotIndex] + setupMicros;
            long ownMicros = attempt.forecast.endMicros - outbox.getNowMicros();
            double minPartMicros = computeMinPartMicros(attempt, ownMicros, setupMicros);
            double roomMicros = Math.max(minPartMicros, levelMicros - startMicros);
            double excessMicros =
                    Math.min(
                            ownMicros - setupMicros,
                            candidate.remainingMicros
                                    - Math.max((double) levelMicros, startMicros + minPartMicros));
            int maxPartCount = computeMaxPartCount(candidate);
            if (excessMicros < minPartMicros || maxPartCount < 1) {
                continue;
            }
            // Rounding down leaves an excess that is too small for a slot of its own.
            int partCount =
                    Math.clamp(
                            Math.min(
                                    attempt.forecast.divisibleCount,
                                    (long) (excessMicros / roomMicros + 0.75)),
                            1,
                            Math.min(maxPartCount, freeCount - slotIndex));
            long partMicros = (long) Math.min(roomMicros, excessMicros / partCount);
            requestSplit(
                    attempt,
                    1 - (double) partCount * partMicros / ownMicros,
                    partCount,
                    partMicros);
            for (int count = 0; count < partCount; count++) {
                busyMicros[slotIndex++] += partMicros;
            }
        }
        Arrays.sort(busyMicros);
        return levelMicros;
    }

    /**
     * The parts that {@link #computeMaxPartCount} allows must be able to take all of {@code
     * remainingMicros}. Smaller ones would need several rounds of splits, and as many more pieces.
     * See journal/part-sizes.md.
     */
    private double computeMinPartMicros(Attempt attempt, long remainingMicros, double setupMicros) {
        double workFraction = estimateWorkFraction(attempt);
        double workMicros = Math.max(0, workFraction * (double) remainingMicros);
        return Math.max(
                        MIN_PART_SETUP_FACTOR * setupMicros,
                        attempt.task.stage.readsPartialInput()
                                ? Math.sqrt(workMicros * EXTRACT_READER_MICROS)
                                : 0)
                / workFraction;
    }

    private double estimateWorkFraction(Attempt attempt) {
        long nowMicros = outbox.getNowMicros();
        return attempt.task.stage.readsPartialInput()
                ? attempt.forecast.boundWorkFraction(attempt.getSlotMicros(nowMicros), nowMicros)
                : attempt.forecast.workFraction;
    }

    /**
     * A holder sends the whole input to each attempt of a task that is divided by ordinal, and
     * otherwise accepts a connection from each. With n attempts that takes n * send + remaining /
     * n, which is least at n = sqrt(remaining / send).
     */
    private int computeMaxPartCount(Candidate candidate) {
        Task task = candidate.attempt.task;
        if (task.stage.readsPartialInput()) {
            return Math.min(
                    MAX_PART_COUNT,
                    (int) Math.sqrt(candidate.remainingMicros / EXTRACT_READER_MICROS)
                            - (int)
                                    task.attempts.stream()
                                            .filter(attempt -> !attempt.hasFetchedInputs)
                                            .count());
        }
        if (task.stage.plan.getDivision() != DivisionKind.DIVISION_KIND_BY_ORDINAL
                || !(task.stage.inputEdges.hasNarrowEdge() || task.isSequential())) {
            return MAX_PART_COUNT;
        }
        double sendMicros = 1e6 * DivisionCost.estimateSendSeconds(task, network);
        double attemptCount = Math.sqrt(candidate.remainingMicros / Math.max(1, sendMicros));
        return (int) Math.min(MAX_PART_COUNT, attemptCount - task.attempts.size());
    }

    /** Returns the time at which the candidates' work beyond it fills the slots' room before it. */
    private static long computeLevelMicros(List<Candidate> candidates, long[] busyMicros) {
        long lowMicros = 0;
        long highMicros = candidates.getFirst().remainingMicros;
        while (highMicros - lowMicros > 1 + highMicros / 256) {
            long levelMicros = (lowMicros + highMicros) / 2;
            long balanceMicros = 0;
            for (int index = 0;
                    index < candidates.size()
                            && candidates.get(index).remainingMicros > levelMicros;
                    index++) {
                balanceMicros += candidates.get(index).remainingMicros - levelMicros;
            }
            for (int index = 0;
                    index < busyMicros.length && busyMicros[index] < levelMicros;
                    index++) {
                balanceMicros -= levelMicros - busyMicros[index];
            }
            if (balanceMicros > 0) {
                lowMicros = levelMicros;
            } else {
                highMicros = levelMicros;
            }
        }
        return highMicros;
    }

    private void requestSplit(
            Attempt attempt, double keptFraction, int partCount, long partMicros) {
        attempt.forecast.recordRequest(
                partCount, partMicros, estimateWorkFraction(attempt), outbox.getNowMicros());
        outbox.getMessage(attempt.worker)
                .addSplits(
                        SplitRequest.newBuilder()
                                .setAttemptId(attempt.id)
                                .setKeptFraction(keptFraction)
                                .setPartCount(partCount));
    }
}
