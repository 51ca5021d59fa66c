package io.spotline.scheduler.failure;

import io.spotline.protocol.message.Failure;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Resources;
import io.spotline.scheduler.model.StageRun;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Finds commands that need more cores or memory than any worker has, or tools for their
 * environment. The former is the job's error only if no such worker is known to have existed: one
 * that was revoked can be replaced.
 */
public final class CapacityCheck {
    /** The workers of a starting cluster register at different times. */
    private static final long REGISTRATION_WAIT_MICROS = 3_000_000;

    private static final int MAX_LISTED_CAPACITY_COUNT = 5;

    private CapacityCheck() {}

    /** Returns why {@code job} must fail, if a stage that has yet to complete can run nowhere. */
    public static Optional<Failure> findFailure(JobRun job, Fleet fleet, long nowMicros) {
        if (nowMicros - job.submittedMicros < REGISTRATION_WAIT_MICROS
                || fleet.getWorkers().stream()
                        .allMatch(
                                worker ->
                                        nowMicros - worker.startMicros
                                                < REGISTRATION_WAIT_MICROS)) {
            return Optional.empty();
        }
        // A new leader does not know the workers that were lost before it.
        if (job.counters.getLeaderChangeCount() > 0) {
            return Optional.empty();
        }
        Optional<String> environmentFault = findEnvironmentFault(job, fleet);
        if (environmentFault.isPresent()) {
            return Optional.of(Failure.newBuilder().setMessage(environmentFault.get()).build());
        }
        return job.heavyStages.stream()
                .filter(stage -> !stage.isCompleted())
                .filter(
                        stage ->
                                fleet.getKnownCapacities().stream()
                                        .allMatch(
                                                capacity ->
                                                        stage.demand.countAttempts(capacity) == 0))
                .findFirst()
                .map(
                        stage ->
                                Failure.newBuilder()
                                        .setStageName(stage.plan.getName())
                                        .setMessage(describeShortage(stage, fleet))
                                        .build());
    }

    /** Returns why {@code job} is stalled if no worker may run one of its commands, or "". */
    static String findStallReason(JobRun job, Fleet fleet) {
        return findEnvironmentFault(job, fleet).orElseGet(() -> findShortage(job, fleet));
    }

    private static String findShortage(JobRun job, Fleet fleet) {
        return job.heavyStages.stream()
                .filter(
                        stage ->
                                !stage.lineage.runnableRanks.isEmpty()
                                        || stage.results.count < stage.partitions.size())
                .filter(
                        stage ->
                                fleet.getWorkers().stream()
                                        .noneMatch(worker -> fleet.mayRunStage(worker, stage)))
                .findFirst()
                .map(
                        stage ->
                                fleet.getWorkers().stream()
                                                .anyMatch(worker -> worker.canHoldTask(stage))
                                        ? "the workers that are large enough for the command of "
                                                + stage
                                                + " are quarantined or do not reach the store"
                                        : describeShortage(stage, fleet))
                .orElse("");
    }

    private static Optional<String> findEnvironmentFault(JobRun job, Fleet fleet) {
        if (fleet.getWorkers().stream().anyMatch(worker -> worker.environmentFault.isEmpty())
                || job.stages.getPlanStages().stream()
                        .noneMatch(
                                stage -> stage.plan.getUsesEnvironment() && !stage.isCompleted())) {
            return Optional.empty();
        }
        return fleet.getWorkers().stream()
                .findFirst()
                .map(
                        worker ->
                                "no worker can run the environment of a command, which needs bwrap (the package bubblewrap), tar and permission to create namespaces. On %s: %s"
                                        .formatted(worker, worker.environmentFault));
    }

    private static String describeShortage(StageRun stage, Fleet fleet) {
        String capacities =
                fleet.getWorkers().stream()
                        .map(worker -> worker.capacity)
                        .distinct()
                        .sorted(
                                Comparator.comparingInt(Resources::coreCount)
                                        .thenComparingLong(Resources::memoryBytes)
                                        .reversed())
                        .limit(MAX_LISTED_CAPACITY_COUNT)
                        .map(Resources::toString)
                        .collect(Collectors.joining(", or "));
        return "the command of "
                + stage
                + " needs "
                + stage.demand
                + ", but the workers offer "
                + capacities
                + "; lower withCores or withMemoryBytes, or start workers with more --cores or --command-memory";
    }
}
