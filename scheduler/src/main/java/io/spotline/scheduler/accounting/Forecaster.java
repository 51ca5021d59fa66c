package io.spotline.scheduler.accounting;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.FleetUsage;
import io.spotline.protocol.message.Forecast;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StageReport;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.scheduler.estimate.BranchTimes;
import io.spotline.scheduler.estimate.CopyCostEstimator;
import io.spotline.scheduler.estimate.FailureFreeTime;
import io.spotline.scheduler.estimate.RemainingTime;
import io.spotline.scheduler.ledger.TimeLedger;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;

/** Forecasts each job's end and bill, and warns when they exceed the job's limits. */
public final class Forecaster {
    private static final int MAX_REFERENCE_COUNT = 100;
    private static final double MIN_INTERVAL_SECONDS = 0.5;
    private static final double INTERVAL_FRACTION = 0.002;

    /** A forecast visits every stage, so this bounds its share of the scheduler's time. */
    private static final double MIN_INTERVAL_SECONDS_PER_STAGE = 0.0005;

    /** A warning ends only below this fraction of its limit, so that it does not flap. */
    private static final double WARNING_END_FRACTION = 0.97;

    // The bill ratio counts each coordinator as a worker on demand. A fleet below the reference
    // size
    // pays the same share, so that a trial on few workers predicts the ratio of a large fleet.
    private static final double COORDINATOR_COUNT = 3;
    private static final double REFERENCE_WORKER_COUNT = 800;

    /** The last completed job with each list of stage names. */
    private final LinkedHashMap<List<String>, JobReport> referencesByStageNames =
            new LinkedHashMap<>();

    private final AutoscalingConfig autoscaling;
    private final Fleet fleet;
    private final Accountant accountant;
    private final Outbox outbox;
    private final CopyCostEstimator copyCosts;

    public Forecaster(
            AutoscalingConfig autoscaling,
            Fleet fleet,
            Accountant accountant,
            CopyCostEstimator copyCosts,
            Outbox outbox) {
        this.autoscaling = autoscaling;
        this.fleet = fleet;
        this.accountant = accountant;
        this.copyCosts = copyCosts;
        this.outbox = outbox;
    }

    public void addEndedJob(JobReport report) {
        if (report.getState().equals(JobStates.COMPLETED) && report.getResumedJobId().isEmpty()) {
            referencesByStageNames.putLast(
                    report.getStagesList().stream().map(StageReport::getName).toList(), report);
            if (referencesByStageNames.size() > MAX_REFERENCE_COUNT) {
                referencesByStageNames.pollFirstEntry();
            }
        }
    }

    /** Takes the current breakdown of {@code job} from {@code ledger}. */
    public void updateForecastIfDue(JobRun job, TimeLedger ledger) {
        double elapsedSeconds = job.getElapsedSeconds(outbox.getNowMicros());
        if (elapsedSeconds >= job.nextForecastSeconds || job.isCommitDecided) {
            double minIntervalSeconds =
                    Math.max(
                            MIN_INTERVAL_SECONDS,
                            MIN_INTERVAL_SECONDS_PER_STAGE * job.stages.getPlanStages().size());
            job.nextForecastSeconds =
                    elapsedSeconds
                            + Math.max(minIntervalSeconds, INTERVAL_FRACTION * elapsedSeconds);
            ledger.updateCounters(job);
            updateForecast(job, elapsedSeconds);
        }
    }

    private void updateForecast(JobRun job, double elapsedSeconds) {
        JobReport reference =
                referencesByStageNames.get(
                        job.stages.getPlanStages().stream()
                                .map(stage -> stage.plan.getName())
                                .toList());
        // Revoked workers are replaced, and an autoscaled fleet grows again after the input.
        double workerCount = fleet.getWorkerCount();
        double fullWorkerCount = Math.max(workerCount, FailureFreeTime.findPeakWorkerCount(job));
        double slotsPerWorker = Math.max(1, fleet.getSlotCount() / Math.max(1, workerCount));
        BranchTimes branches = BranchTimes.estimateTimes(job, reference, outbox.getNowMicros());
        boolean isLate =
                isExceeded(elapsedSeconds, job.submission.getOptions().getDeadlineSeconds(), "");
        if (!branches.isKnown()) {
            if (job.branches.getEndedBranches().isEmpty() && !isLate) {
                return;
            }
            reference = null;
        }
        RemainingTime remaining;
        if (reference != null) {
            remaining =
                    RemainingTime.scaleReference(job, reference, branches, outbox.getNowMicros());
        } else if (job.stages.getPlanStages().stream().anyMatch(stage -> stage.results.count > 0)) {
            int slotCount = (int) Math.max(1, fullWorkerCount * slotsPerWorker);
            // Each byte is fetched and copied, at the speed of one core's network work per worker.
            double networkSecondsPerByte =
                    (job.policy.makesCopies() ? 2 : 1)
                            * copyCosts.estimateCost().secondsPerByte()
                            / Math.max(1, fullWorkerCount);
            remaining =
                    RemainingTime.extrapolateProgress(
                            job, slotCount, networkSecondsPerByte, outbox.getNowMicros());
        } else if (isLate || !job.branches.getEndedBranches().isEmpty()) {
            remaining = RemainingTime.ZERO;
        } else {
            return;
        }
        remaining = remaining.addBranches(branches);
        job.updateBill();
        JobReport.Builder counters = job.counters;
        // The remaining time continues the pace so far, and so the controller's mean fleet.
        FleetUsage usage = counters.getFleetUsage();
        double fleetFraction =
                (1 + usage.getFullSpeedOtherSeconds()) / (1 + usage.getOtherSeconds());
        double remainingWorkerSeconds =
                accountant.getFleetFraction()
                        * (remaining.inputSeconds()
                                        * (autoscaling.isEnabled() ? workerCount : fullWorkerCount)
                                + remaining.otherSeconds() * fullWorkerCount * fleetFraction);
        double bill =
                counters.getPriceWeightedWorkerSeconds()
                        + remainingWorkerSeconds * accountant.getMeanPrice();
        double workerSeconds = counters.getBilledWorkerSeconds() + remainingWorkerSeconds;
        double coordinatorBill =
                workerSeconds
                        * COORDINATOR_COUNT
                        / Math.max(REFERENCE_WORKER_COUNT, fullWorkerCount);
        double baselineBill =
                workerSeconds
                        * FailureFreeTime.estimateBilledFraction(
                                job,
                                copyCosts.estimateCost().secondsPerByte(),
                                outbox.getNowMicros());
        Forecast.Builder forecast =
                Forecast.newBuilder()
                        .setWallSeconds(elapsedSeconds + remaining.getSeconds())
                        .setPriceWeightedWorkerSeconds(bill)
                        .setRemainingInputSeconds(remaining.inputSeconds())
                        .setRemainingOtherSeconds(remaining.otherSeconds())
                        .setBillRatio(
                                baselineBill > 0 ? (bill + coordinatorBill) / baselineBill : 0)
                        .setReferenceJobId(reference == null ? "" : reference.getJobId());
        addWarnings(job, forecast, elapsedSeconds);
        counters.setForecast(forecast);
    }

    private void addWarnings(JobRun job, Forecast.Builder forecast, double elapsedSeconds) {
        JobOptions options = job.submission.getOptions();
        Forecast previous = job.counters.getForecast();
        double deadlineSeconds = options.getDeadlineSeconds();
        if (isExceeded(elapsedSeconds, deadlineSeconds, "")) {
            forecast.setDeadlineWarning(
                    String.format(
                            Locale.ROOT, "the deadline of %,.1f s has passed", deadlineSeconds));
        } else if (isExceeded(
                forecast.getWallSeconds(),
                deadlineSeconds,
                job.isCommitDecided ? "" : previous.getDeadlineWarning())) {
            forecast.setDeadlineWarning(
                    String.format(
                            Locale.ROOT,
                            "the deadline of %,.1f s is at risk: the %s forecast is %,.1f s",
                            deadlineSeconds,
                            forecast.getReferenceJobId().isEmpty() ? "extrapolated" : "current",
                            forecast.getWallSeconds()));
        }
        if (isExceeded(
                forecast.getBillRatio(),
                options.getMaxBillRatio(),
                job.isCommitDecided ? "" : previous.getBillWarning())) {
            forecast.setBillWarning(
                    String.format(
                            Locale.ROOT,
                            job.isCommitDecided
                                    ? "the maximum bill ratio of %.3f is exceeded: the ratio is %.3f"
                                    : "the maximum bill ratio of %.3f is at risk: the forecast is %.3f",
                            options.getMaxBillRatio(),
                            forecast.getBillRatio()));
        }
        logChange(job, "deadline", previous.getDeadlineWarning(), forecast.getDeadlineWarning());
        logChange(job, "maximum bill ratio", previous.getBillWarning(), forecast.getBillWarning());
    }

    private static boolean isExceeded(double value, double limit, String activeWarning) {
        return limit > 0 && value > limit * (activeWarning.isEmpty() ? 1 : WARNING_END_FRACTION);
    }

    private void logChange(JobRun job, String limitName, String previousWarning, String warning) {
        if (previousWarning.isEmpty() != warning.isEmpty()) {
            outbox.logMessage(
                    job.id,
                    warning.isEmpty()
                            ? "the " + limitName + " is no longer at risk"
                            : "warning: " + warning);
        }
    }
}
