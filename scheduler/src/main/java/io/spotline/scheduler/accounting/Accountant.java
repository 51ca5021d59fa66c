package io.spotline.scheduler.accounting;

import io.spotline.protocol.message.DiskShortage;
import io.spotline.protocol.message.DollarBill;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.PriceChanged;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.TimelineSample;
import io.spotline.scheduler.model.DiskSchedule;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.FleetMeter;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Bills worker time to the running jobs, and replicates their counters and history. */
public final class Accountant {
    /** Bounds the stages whose copied bytes an accounting record lists. */
    private static final double MIN_RECORDED_TRAFFIC_FRACTION = 0.005;

    /** Samples get farther apart as a job runs, so that a timeline stays below a few thousand. */
    private static final double SAMPLE_INTERVAL_FRACTION = 0.005;

    /** AWS charges $0.01 per GB at each end. */
    private static final double DEFAULT_CROSS_ZONE_DOLLARS_PER_GB = 0.02;

    /** Values a slot's time, on demand, in a pool without a price in dollars. Never reported. */
    private static final double DEFAULT_DOLLARS_PER_SLOT_HOUR = 0.05;

    private static final double HOUR_SECONDS = 3600;

    private final Map<String, PriceChanged> pricesByPool = new HashMap<>();
    private final Set<PartitionKey> discardedKeys = new HashSet<>();
    private final Collection<JobRun> jobs;
    private final Fleet fleet;
    private final Outbox outbox;
    private final FleetMeter meter = new FleetMeter();
    private FleetMeter.Charge fleetRate = FleetMeter.Charge.ZERO;
    private double crossZoneFraction;
    private long billedMicros;
    private final BillingHistory history;
    private double meanPrice = 1;

    public Accountant(Collection<JobRun> jobs, Fleet fleet, Outbox outbox) {
        this.jobs = jobs;
        this.fleet = fleet;
        this.outbox = outbox;
        history = new BillingHistory(jobs);
    }

    public BillingHistory getHistory() {
        return history;
    }

    public PriceChanged getPriceRecord(String pool) {
        PriceChanged record = pricesByPool.get(pool);
        return record != null
                ? record
                : PriceChanged.newBuilder().setPool(pool).setPrice(1).build();
    }

    /** Returns the mean price of the workers, or that of the last ones if none is registered. */
    public double getMeanPrice() {
        return meanPrice;
    }

    private FleetMeter.Charge computeRate(WorkerState worker) {
        return computeRate(worker, getPriceRecord(worker.pool));
    }

    private static FleetMeter.Charge computeRate(WorkerState worker, PriceChanged record) {
        double dollars = record.getPrice() * record.getOnDemandDollarsPerHour() / HOUR_SECONDS;
        return new FleetMeter.Charge(
                1,
                worker.slotCount,
                record.getPrice(),
                dollars,
                dollars > 0 ? 1 : 0,
                worker.slotCount);
    }

    private double getCrossZoneDollarsPerByte(WorkerState worker) {
        PriceChanged record = getPriceRecord(worker.pool);
        return (record.hasCrossZoneDollarsPerGb()
                        ? record.getCrossZoneDollarsPerGb()
                        : DEFAULT_CROSS_ZONE_DOLLARS_PER_GB)
                / 1e9;
    }

    /** Returns the slot time of {@code worker} that costs as much as one byte to another zone. */
    public double computeCrossZoneSecondsPerByte(WorkerState worker) {
        FleetMeter.Charge rate = computeRate(worker);
        double dollarsPerSlotSecond =
                rate.dollars() > 0
                        ? rate.dollars() / worker.slotCount
                        : rate.priceWeightedSeconds()
                                * DEFAULT_DOLLARS_PER_SLOT_HOUR
                                / HOUR_SECONDS;
        return getCrossZoneDollarsPerByte(worker)
                / Math.max(Double.MIN_NORMAL, dollarsPerSlotSecond);
    }

    public boolean hasSeveralZones() {
        return crossZoneFraction > 0;
    }

    /** Returns the mean of that time for a byte between two random workers; 0 within one zone. */
    public double estimateZoneSecondsPerByte() {
        return crossZoneFraction == 0
                ? 0
                : crossZoneFraction
                        * fleet.getWorkers().stream()
                                .mapToDouble(this::computeCrossZoneSecondsPerByte)
                                .average()
                                .orElse(0);
    }

    /** Bills the traffic that {@code worker} has reported. {@code job} is null if it has ended. */
    public void billTraffic(WorkerState worker, @Nullable JobRun job, long byteCount) {
        if (job != null) {
            DollarBill.Builder bill = job.counters.getDollarBillBuilder();
            bill.setCrossZoneBytes(bill.getCrossZoneBytes() + (double) byteCount)
                    .setCrossZoneDollars(
                            bill.getCrossZoneDollars()
                                    + byteCount * getCrossZoneDollarsPerByte(worker));
        }
    }

    /** Returns the fraction of the fleet that each job pays for. */
    double getFleetFraction() {
        return 1.0 / Math.max(1, jobs.size());
    }

    public void setPrice(PriceChanged record) {
        history.addReplacedPrice(getPriceRecord(record.getPool()), outbox.getNowMicros());
        pricesByPool.put(record.getPool(), record);
        updateRates();
    }

    /** Call after the set of workers has changed. */
    public void updateRates() {
        fleetRate = FleetMeter.Charge.ZERO;
        Map<String, Integer> workerCountsByZone = new TreeMap<>();
        for (WorkerState worker : fleet.getWorkers()) {
            fleetRate = fleetRate.addScaled(computeRate(worker), 1);
            workerCountsByZone.merge(worker.peer.getZone(), 1, Integer::sum);
        }
        if (fleet.getWorkerCount() > 0) {
            meanPrice = fleetRate.priceWeightedSeconds() / fleet.getWorkerCount();
        }
        crossZoneFraction = 0;
        for (int workerCount : workerCountsByZone.values()) {
            double fraction = (double) workerCount / fleet.getWorkerCount();
            crossZoneFraction += fraction * (1 - fraction);
        }
    }

    /** Bills the fleet up to the current time. Call before the fleet, prices or jobs change. */
    public void billFleet() {
        long nowMicros = outbox.getNowMicros();
        if (nowMicros > billedMicros) {
            if (!jobs.isEmpty()) {
                meter.addCharge(
                        fleetRate.computeShare(jobs.size()), (nowMicros - billedMicros) / 1e6);
            }
            billedMicros = nowMicros;
        }
    }

    /** Bills the time between the submission of a job and the commit of its record. */
    public void billSubmission(JobRun job) {
        job.startBilling(meter);
        job.addCharge(
                fleetRate.computeShare(jobs.size()), job.getElapsedSeconds(outbox.getNowMicros()));
    }

    /**
     * Bills each job for {@code worker} from the time that {@code getStartMicros} returns to the
     * worker's registration, at the prices and shares of that period.
     */
    public void billUnregisteredTime(WorkerState worker, ToLongFunction<JobRun> getStartMicros) {
        long nowMicros = outbox.getNowMicros();
        List<BillingHistory.Period> periods =
                history.listPeriods(
                        getPriceRecord(worker.pool),
                        jobs.stream().mapToLong(getStartMicros).reduce(nowMicros, Math::min),
                        nowMicros);
        for (JobRun job : jobs) {
            long startMicros = Math.max(job.submittedMicros, getStartMicros.applyAsLong(job));
            for (BillingHistory.Period period : periods) {
                long micros = period.endMicros() - Math.max(startMicros, period.startMicros());
                if (micros > 0) {
                    job.addCharge(
                            computeRate(worker, period.price()).computeShare(period.jobCount()),
                            micros / 1e6);
                }
            }
        }
    }

    /** Counts the results in {@code registration} that no record has as recomputed, once each. */
    public void addDiscardedResults(Registration registration, Map<Long, JobRun> jobsById) {
        for (PartitionInfo info : registration.getPartitionsList()) {
            JobRun job = jobsById.get(info.getKey().getJobId());
            Partition partition = job == null ? null : job.findPartition(info.getKey());
            if (job != null
                    && (partition == null || !partition.hasResult)
                    && discardedKeys.add(info.getKey())) {
                job.addRecomputedMicros(info.getComputeMicros());
            }
        }
    }

    public void proposeAccounting(JobRun job) {
        JobReport.Builder summary = JobReports.createSummary(job, outbox.getNowMicros());
        // Replies show this record's compute time, so no later value may be lower.
        double confirmedSeconds = job.updateConfirmedSeconds(outbox.getNowMicros());
        double unconfirmedSeconds = summary.getComputeSeconds() - confirmedSeconds;
        summary.setComputeSeconds(confirmedSeconds);
        // The per-stage counts that no other record holds.
        for (StageRun stage : job.stages.getPlanStages()) {
            boolean hasMuchTraffic =
                    stage.counters.sumCopiedBytes()
                            > MIN_RECORDED_TRAFFIC_FRACTION * job.counters.getCopiedBytes();
            if (hasMuchTraffic
                    || stage.counters.rebuiltCount + stage.counters.restoredCount > 0
                    || stage.counters.storeWaitFraction > 0
                    || stage.copies.stripeCount > 0
                    || !stage.counters.commands.listUsages().isEmpty()) {
                stage.counters
                        .describeCommands(summary.addStagesBuilder())
                        .setCommandMemoryBytes((double) stage.counters.raisedMemoryBytes)
                        .setStageIndex(stage.index)
                        .setStoreWaitShare(stage.counters.storeWaitFraction)
                        .putAllCopiedBytesByCause(
                                hasMuchTraffic ? stage.counters.getCopiedBytesByCause() : Map.of())
                        .setStripeCount(stage.copies.stripeCount)
                        .setRebuiltTaskCount(stage.counters.rebuiltCount)
                        .setRestoredTaskCount(stage.counters.restoredCount);
            }
        }
        outbox.proposeRecord(
                job.id,
                MetadataRecord.newBuilder()
                        .setAccounting(summary)
                        .setUnconfirmedComputeSeconds(unconfirmedSeconds)
                        .putAllUnconfirmedMicrosByWorkerId(
                                job.writeOffs.getUnconfirmedMicrosByWorkerId())
                        .setDiskShortage(describeDiskShortage(job))
                        .putAllWrittenOffMicrosByWorkerId(job.writeOffs.getMicrosByWorkerId()));
        if (job.unproposedHistory.getDecisionsCount() + job.unproposedHistory.getTimelineCount()
                > 0) {
            outbox.proposeRecord(
                    job.id, MetadataRecord.newBuilder().setHistory(job.unproposedHistory.build()));
            job.unproposedHistory.clear();
        }
    }

    private static DiskShortage.Builder describeDiskShortage(JobRun job) {
        DiskShortage.Builder shortage = DiskShortage.newBuilder();
        if (job.diskSchedule.order != DiskSchedule.Order.CONCURRENT) {
            shortage.setStageOrder(job.diskSchedule.order.name());
        }
        for (StageRun stage : job.stages.listActiveStages()) {
            if (stage.progress.exceededWorkerCount > 0) {
                shortage.addOversizedStagesBuilder()
                        .setStageIndex(stage.index)
                        .setWorkerCount(stage.progress.exceededWorkerCount)
                        .setStartMicros(stage.progress.exceededSinceMicros);
            }
        }
        return shortage;
    }

    public void sampleTimeline(JobRun job, double minIntervalSeconds) {
        double elapsedSeconds = job.getElapsedSeconds(outbox.getNowMicros());
        int sampleCount = job.history.getTimelineCount();
        if (sampleCount > 0
                && elapsedSeconds - job.history.getTimeline(sampleCount - 1).getTimeSeconds()
                        < Math.max(minIntervalSeconds, elapsedSeconds * SAMPLE_INTERVAL_FRACTION)) {
            return;
        }
        TimelineSample sample =
                TimelineSample.newBuilder()
                        .setTimeSeconds(elapsedSeconds)
                        .setWorkerCount(fleet.getWorkerCount())
                        .setRunningTaskCount(Math.min(job.load, fleet.getSlotCount()))
                        .setMeanPrice(getMeanPrice())
                        .setRevocationCount(job.counters.getRevocationCount())
                        .setSavedCheckpointCount(job.savedCheckpointCount)
                        .setUploadedBytes(job.counters.getUploadedBytes())
                        .setRestoredBytes(job.counters.getRestoredBytes())
                        .setCopiedBytes(job.counters.getCopiedBytes())
                        .setReadSourceBytes(job.counters.getReadSourceBytes())
                        .setForecastWallSeconds(job.counters.getForecast().getWallSeconds())
                        .setForecastBillRatio(job.counters.getForecast().getBillRatio())
                        .build();
        job.history.addTimeline(sample);
        job.unproposedHistory.addTimeline(sample);
    }
}
