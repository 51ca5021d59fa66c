package io.spotline.scheduler.accounting;

import io.spotline.protocol.message.FleetChanged;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.PriceChanged;
import io.spotline.protocol.message.ReplacedPrice;
import io.spotline.protocol.message.WorkerLoss;
import io.spotline.scheduler.model.JobRun;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What is needed to bill a worker for a time in which it was not registered: the losses, and the
 * past prices and job counts. A new leader reads the job counts from the final reports, and the
 * rest from the fleet record.
 */
public final class BillingHistory {
    private static final int MAX_ENTRY_COUNT = 10_000;

    /** Bounds each list of the fleet record, which is proposed at every join and loss. */
    private static final int MAX_RECORDED_ENTRY_COUNT = 200;

    /** A time with one price and one number of running jobs. */
    record Period(long startMicros, long endMicros, PriceChanged price, int jobCount) {}

    private record JobInterval(long startMicros, long endMicros) {}

    private final SequencedMap<Long, WorkerLoss> lossesByWorkerId = new LinkedHashMap<>();
    private final Deque<ReplacedPrice> replacedPrices = new ArrayDeque<>();
    private final Deque<JobInterval> endedJobs = new ArrayDeque<>();
    private final Collection<JobRun> jobs;
    private boolean hasUnrecordedChange;

    BillingHistory(Collection<JobRun> jobs) {
        this.jobs = jobs;
    }

    public void addLoss(WorkerLoss loss) {
        lossesByWorkerId.putLast(loss.getWorkerId(), loss);
        hasUnrecordedChange = true;
        if (lossesByWorkerId.size() > MAX_ENTRY_COUNT) {
            lossesByWorkerId.pollFirstEntry();
        }
    }

    public boolean hasLoss(long workerId) {
        return lossesByWorkerId.containsKey(workerId);
    }

    public @Nullable WorkerLoss removeLoss(long workerId) {
        hasUnrecordedChange |= hasLoss(workerId);
        return lossesByWorkerId.remove(workerId);
    }

    void addReplacedPrice(PriceChanged price, long endMicros) {
        addEntry(
                replacedPrices,
                ReplacedPrice.newBuilder().setPrice(price).setEndMicros(endMicros).build());
        hasUnrecordedChange |= !lossesByWorkerId.isEmpty() && !jobs.isEmpty();
    }

    public void addEndedJob(JobReport report) {
        long startMicros = Math.round(report.getSubmittedEpochSeconds() * 1e6);
        addEntry(
                endedJobs,
                new JobInterval(
                        startMicros, startMicros + Math.round(report.getWallSeconds() * 1e6)));
    }

    private static <T> void addEntry(Deque<T> entries, T entry) {
        entries.add(entry);
        if (entries.size() > MAX_ENTRY_COUNT) {
            entries.removeFirst();
        }
    }

    /** Divides the time from {@code startMicros} to {@code nowMicros}, latest period first. */
    List<Period> listPeriods(PriceChanged currentPrice, long startMicros, long nowMicros) {
        NavigableMap<Long, Integer> jobCountChanges = new TreeMap<>(Map.of(startMicros, 0));
        jobs.forEach(
                job ->
                        jobCountChanges.merge(
                                Math.min(nowMicros, job.submittedMicros), 1, Integer::sum));
        for (JobInterval job : endedJobs) {
            if (job.endMicros() > startMicros) {
                jobCountChanges.merge(Math.min(nowMicros, job.startMicros()), 1, Integer::sum);
                jobCountChanges.merge(Math.min(nowMicros, job.endMicros()), -1, Integer::sum);
            }
        }
        NavigableMap<Long, PriceChanged> pricesByEndMicros = new TreeMap<>();
        for (ReplacedPrice replaced : replacedPrices) {
            if (replaced.getEndMicros() > startMicros
                    && replaced.getPrice().getPool().equals(currentPrice.getPool())) {
                long endMicros = Math.min(nowMicros, replaced.getEndMicros());
                pricesByEndMicros.putIfAbsent(endMicros, replaced.getPrice());
                jobCountChanges.putIfAbsent(endMicros, 0);
            }
        }
        List<Period> periods = new ArrayList<>();
        PriceChanged price = currentPrice;
        int jobCount = jobs.size();
        long endMicros = nowMicros;
        for (var change : jobCountChanges.tailMap(startMicros, true).reversed().entrySet()) {
            periods.add(new Period(change.getKey(), endMicros, price, jobCount));
            endMicros = change.getKey();
            jobCount -= change.getValue();
            price = pricesByEndMicros.getOrDefault(endMicros, price);
        }
        return periods;
    }

    /** Returns whether the fleet record is outdated. Propose it with the jobs' accounting. */
    public boolean hasUnrecordedChange() {
        return hasUnrecordedChange;
    }

    public void exportHistory(FleetChanged.Builder record) {
        hasUnrecordedChange = false;
        record.addAllLosses(
                lossesByWorkerId.reversed().values().stream()
                        .limit(MAX_RECORDED_ENTRY_COUNT)
                        .toList()
                        .reversed());
        long oldestMicros =
                Math.max(
                        jobs.stream()
                                .mapToLong(job -> job.submittedMicros)
                                .min()
                                .orElse(Long.MAX_VALUE),
                        record.getLossesList().stream()
                                .mapToLong(WorkerLoss::getBilledMicros)
                                .min()
                                .orElse(Long.MAX_VALUE));
        record.addAllReplacedPrices(
                replacedPrices.reversed().stream()
                        .takeWhile(replaced -> replaced.getEndMicros() > oldestMicros)
                        .limit(MAX_RECORDED_ENTRY_COUNT)
                        .toList()
                        .reversed());
    }

    /** Call after the replay of the records, which holds only the last price of each pool. */
    public void importHistory(FleetChanged record) {
        record.getLossesList().forEach(loss -> lossesByWorkerId.put(loss.getWorkerId(), loss));
        replacedPrices.clear();
        replacedPrices.addAll(record.getReplacedPricesList());
    }
}
