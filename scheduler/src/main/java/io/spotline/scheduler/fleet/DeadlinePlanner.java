package io.spotline.scheduler.fleet;

import io.spotline.protocol.message.FleetUsage;
import io.spotline.protocol.message.Forecast;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.scheduler.estimate.RemainingTime;
import io.spotline.scheduler.model.JobRun;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Derives from the jobs' forecasts how much of the usable fleet their deadlines need now. */
final class DeadlinePlanner {
    // The remaining time is multiplied by a minimum factor, plus a slope times the unfinished
    // fraction of the job. Waiting for a price gains little, so its margin is wider.
    private static final double MIN_PRICE_MARGIN = 1.1;
    private static final double PRICE_MARGIN_SLOPE = 0.3;
    private static final double MIN_ON_DEMAND_MARGIN = 1.03;
    private static final double ON_DEMAND_MARGIN_SLOPE = 0.1;

    // Multiples of the workers' startup time. A reserve is kept before the deadline.
    private static final double PRICE_RESERVE_FACTOR = 3;
    private static final double ON_DEMAND_RESERVE_FACTOR = 1.5;
    private static final double HORIZON_FACTOR = 4;
    private static final double SMOOTHING_FACTOR = 3;

    /** Early forecasts are poor, so a young job's are averaged over only this part of its age. */
    private static final double SMOOTHING_AGE_FRACTION = 0.2;

    /**
     * Before this fraction of its deadline, a job's extrapolated forecast is ignored. After it, a
     * job without a forecast needs workers for its first results.
     */
    private static final double FIRST_RESULT_DEADLINE_FRACTION = 0.05;

    private static final double FIRST_RESULT_FLEET_FRACTION = 0.125;

    /**
     * Fractions of the usable workers.
     *
     * @param steadyFraction meets the deadlines if it is held until then
     * @param urgentFraction meets them if the whole fleet returns after a spike
     * @param onDemandFraction is reached with on-demand machines, if spot machines are too few;
     *     above 1 if even their limit is
     * @param isTight whether a deadline leaves no slack
     */
    record Pace(
            double steadyFraction,
            double urgentFraction,
            double onDemandFraction,
            boolean isTight) {
        static final Pace FULL_SPEED = new Pace(1, 1, 0, false);

        Pace mergePace(Pace other) {
            return new Pace(
                    Math.max(steadyFraction, other.steadyFraction),
                    Math.max(urgentFraction, other.urgentFraction),
                    Math.max(onDemandFraction, other.onDemandFraction),
                    isTight || other.isTight);
        }
    }

    /**
     * A moving average of a job's total time at full speed, of which {@code doneSeconds} have
     * passed.
     */
    private record Estimate(double totalSeconds, double doneSeconds) {}

    private final Map<JobRun, Estimate> estimatesByJob = new HashMap<>();
    private final AutoscalingConfig config;
    private final double startupSeconds;

    /** Under {@code UNIFORM_PROGRESS}, the jobs that use on-demand machines. */
    private final Set<JobRun> laggingJobs = new HashSet<>();

    DeadlinePlanner(AutoscalingConfig config) {
        this.config = config;
        startupSeconds = config.getStartupSeconds();
    }

    /** Records that {@code fleetFraction} of the usable workers were up for {@code seconds}. */
    static void addUsage(JobRun job, double seconds, double fleetFraction, boolean isInput) {
        FleetUsage.Builder usage = job.counters.getFleetUsageBuilder();
        if (isInput) {
            usage.setInputSeconds(usage.getInputSeconds() + seconds)
                    .setFullSpeedInputSeconds(
                            usage.getFullSpeedInputSeconds() + seconds * fleetFraction);
        } else {
            usage.setOtherSeconds(usage.getOtherSeconds() + seconds)
                    .setFullSpeedOtherSeconds(
                            usage.getFullSpeedOtherSeconds() + seconds * fleetFraction);
        }
    }

    /** {@code reachableFraction} is the most that spot and on-demand machines can provide. */
    Pace planPace(
            Collection<JobRun> jobs,
            double reachableFraction,
            double usableSlotCount,
            long nowMicros) {
        laggingJobs.retainAll(jobs);
        estimatesByJob.keySet().retainAll(jobs);
        return jobs.stream()
                .map(
                        job ->
                                planJob(
                                        job,
                                        reachableFraction,
                                        usableSlotCount,
                                        job.getElapsedSeconds(nowMicros)))
                .reduce(Pace::mergePace)
                .orElse(Pace.FULL_SPEED);
    }

    private Pace planJob(
            JobRun job, double reachableFraction, double usableSlotCount, double elapsedSeconds) {
        double deadlineSeconds = job.submission.getOptions().getDeadlineSeconds();
        if (deadlineSeconds == 0) {
            return Pace.FULL_SPEED;
        }
        boolean isYoung = elapsedSeconds < FIRST_RESULT_DEADLINE_FRACTION * deadlineSeconds;
        Forecast forecast = job.counters.getForecast();
        if (forecast.getReferenceJobId().isEmpty() && (isYoung || job.usefulMicros == 0)) {
            return new Pace(1, 1, isYoung ? 0 : FIRST_RESULT_FLEET_FRACTION, true);
        }
        FleetUsage usage = job.counters.getFleetUsage();
        double doneSeconds = usage.getFullSpeedInputSeconds() + usage.getFullSpeedOtherSeconds();
        double workSeconds =
                smoothWork(job, estimateFullSpeedSeconds(job, usableSlotCount), doneSeconds);
        double unfinishedFraction = workSeconds / Math.max(1e-9, workSeconds + doneSeconds);
        double leftSeconds = deadlineSeconds - elapsedSeconds;
        double marginSeconds =
                workSeconds * (MIN_ON_DEMAND_MARGIN + ON_DEMAND_MARGIN_SLOPE * unfinishedFraction);
        double reserveSeconds = ON_DEMAND_RESERVE_FACTOR * startupSeconds;
        double requiredFraction = marginSeconds / Math.max(1e-3, leftSeconds - reserveSeconds);
        double onDemandFraction =
                requiredFraction > 1
                        ? requiredFraction
                        : computeUrgentFraction(
                                marginSeconds, leftSeconds - reserveSeconds, reachableFraction);
        if (config.policy() == AutoscalingConfig.FleetPolicy.UNIFORM_PROGRESS) {
            boolean isLagging = updateLag(job, 1 - unfinishedFraction, elapsedSeconds);
            return new Pace(1, 1, Math.max(isLagging ? 1 : 0, onDemandFraction), true);
        }
        if (forecast.getReferenceJobId().isEmpty() && !job.branches.getScatters().isEmpty()) {
            // Nothing has measured the stages after the branches, so the slack is unknown.
            return new Pace(1, 1, onDemandFraction, true);
        }
        double paddedSeconds =
                workSeconds * (MIN_PRICE_MARGIN + PRICE_MARGIN_SLOPE * unfinishedFraction);
        double availableSeconds = leftSeconds - PRICE_RESERVE_FACTOR * startupSeconds;
        return paddedSeconds >= availableSeconds
                ? new Pace(1, 1, onDemandFraction, true)
                : new Pace(
                        paddedSeconds / availableSeconds,
                        computeUrgentFraction(paddedSeconds, availableSeconds, 1),
                        onDemandFraction,
                        false);
    }

    /** The forecast continues the job's pace so far, which a smaller fleet has lowered. */
    private static double estimateFullSpeedSeconds(JobRun job, double usableSlotCount) {
        Forecast forecast = job.counters.getForecast();
        FleetUsage usage = job.counters.getFleetUsage();
        if (!forecast.getReferenceJobId().isEmpty()) {
            return (forecast.getRemainingInputSeconds() + forecast.getRemainingOtherSeconds())
                    * RemainingTime.computeFleetFraction(usage);
        }
        // The extrapolation also averages over the sources' CPU time, which it takes at full speed.
        double sourceSeconds =
                1
                        + job.stages.getPlanStages().stream()
                                .filter(stage -> stage.sourceBytes > 0)
                                .mapToDouble(
                                        stage ->
                                                (1 - stage.counters.storeWaitFraction)
                                                        * stage.results.computeMicros
                                                        / 1e6
                                                        / usableSlotCount)
                                .sum();
        return forecast.getRemainingInputSeconds()
                        * (1 + usage.getFullSpeedInputSeconds())
                        / (1 + usage.getInputSeconds())
                + forecast.getRemainingOtherSeconds()
                        * (sourceSeconds + usage.getFullSpeedOtherSeconds())
                        / (sourceSeconds + usage.getOtherSeconds());
    }

    /** The forecast jumps at each stage's first results, and each jump would resize the fleet. */
    private double smoothWork(JobRun job, double workSeconds, double doneSeconds) {
        Estimate previous =
                estimatesByJob.getOrDefault(
                        job, new Estimate(workSeconds + doneSeconds, doneSeconds));
        double windowSeconds =
                Math.min(SMOOTHING_FACTOR * startupSeconds, SMOOTHING_AGE_FRACTION * doneSeconds);
        double weight =
                windowSeconds == 0
                        ? 1
                        : Math.min(1, (doneSeconds - previous.doneSeconds()) / windowSeconds);
        double totalSeconds =
                weight * (workSeconds + doneSeconds) + (1 - weight) * previous.totalSeconds();
        estimatesByJob.put(job, new Estimate(totalSeconds, doneSeconds));
        return Math.max(workSeconds / 4, totalSeconds - doneSeconds);
    }

    /** Returns the fraction for the next horizon, if {@code laterFraction} follows it. */
    private double computeUrgentFraction(
            double workSeconds, double availableSeconds, double laterFraction) {
        if (availableSeconds <= 0) {
            return 1;
        }
        double horizonSeconds = Math.min(HORIZON_FACTOR * startupSeconds, availableSeconds);
        return Math.clamp(
                (workSeconds - laterFraction * (availableSeconds - horizonSeconds))
                        / horizonSeconds,
                0,
                1);
    }

    /** A job lags from falling behind the line until it is two startup times ahead of it. */
    private boolean updateLag(JobRun job, double progress, double elapsedSeconds) {
        double leadSeconds =
                progress * job.submission.getOptions().getDeadlineSeconds() - elapsedSeconds;
        if (leadSeconds < 0) {
            laggingJobs.add(job);
        } else if (leadSeconds > 2 * startupSeconds) {
            laggingJobs.remove(job);
        }
        return laggingJobs.contains(job);
    }
}
