package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.scheduler.cluster.ClusterScheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * {@code -Dspotline.seedCount=10000} runs more schedules. {@code -Dspotline.seed=N} runs one, and
 * prints every message and event.
 */
class RandomScheduleTest {
    private static final int DEFAULT_SEED_COUNT = 400;
    private static final int BRANCH_SEED_COUNT = 200;
    private static final int MAX_LISTED_FAILURE_COUNT = 40;

    @Test
    void keepsPromisesUnderRandomFaults() {
        runSchedules(UnaryOperator.identity());
    }

    @Test
    void keepsPromisesWhileReleasingWorkers() {
        runSchedules(fleet -> fleet.withAutoscaling(Duration.ofSeconds(4)));
    }

    @Test
    void keepsPromisesWhileFollowingPricesAndDeadlines() {
        runSchedules(
                fleet ->
                        fleet.withAutoscaling(
                                new AutoscalingConfig(
                                        fleet.workerCount(),
                                        Duration.ofSeconds(4),
                                        Math.ceilDiv(fleet.workerCount(), 2),
                                        AutoscalingConfig.FleetPolicy.LEAST_COST)));
    }

    @Test
    void keepsPromisesWhileDeletingConsumedStages() {
        assertThat(
                        LongStream.range(0, DEFAULT_SEED_COUNT)
                                .map(index -> RandomSchedule.FIRST_UNPROTECTED_SEED + index)
                                .parallel()
                                .mapToObj(seed -> findFailure(seed, UnaryOperator.identity()))
                                .flatMap(Optional::stream))
                .isEmpty();
    }

    @Test
    void keepsPromisesWhileUnloadingBranches() {
        assertThat(
                        LongStream.range(
                                        0,
                                        Integer.getInteger("spotline.seedCount", BRANCH_SEED_COUNT))
                                .parallel()
                                .mapToObj(seed -> findFailure(seed, createBranchSchedule(seed)))
                                .flatMap(Optional::stream))
                .isEmpty();
    }

    private static RandomSchedule createBranchSchedule(long seed) {
        return new RandomSchedule(
                seed,
                config ->
                        new ClusterScheduler(
                                config.withMaxLoadedPartitionCount(10 * (int) (seed % 3))),
                UnaryOperator.identity(),
                random ->
                        BranchProfiles.createFullSize(random.nextInt(2, 9), false)
                                .scaleData(2e-5)
                                .scaleWorkTo(random.nextDouble(20, 300)));
    }

    private static void runSchedules(UnaryOperator<FleetProfile> fleetChange) {
        Long debugSeed = Long.getLong("spotline.seed");
        if (debugSeed != null) {
            RandomSchedule schedule =
                    new RandomSchedule(debugSeed, ClusterScheduler::new, fleetChange);
            schedule.cluster.timeline.includesMessages = true;
            schedule.cluster.timeline.startOutput(System.out::println, 10);
            schedule.runSchedule();
            return;
        }
        int seedCount = Integer.getInteger("spotline.seedCount", DEFAULT_SEED_COUNT);
        // The jobs of negative seeds also read shuffles over narrow edges.
        List<String> failures =
                LongStream.range(-seedCount / 4, seedCount)
                        .parallel()
                        .mapToObj(seed -> findFailure(seed, fleetChange))
                        .flatMap(Optional::stream)
                        .toList();
        assertThat(failures)
                .withFailMessage(
                        "%d schedules failed:%n%s",
                        failures.size(),
                        failures.stream()
                                .limit(MAX_LISTED_FAILURE_COUNT)
                                .collect(Collectors.joining("\n")))
                .isEmpty();
    }

    static Optional<String> findFailure(long seed, UnaryOperator<FleetProfile> fleetChange) {
        return findFailure(seed, new RandomSchedule(seed, ClusterScheduler::new, fleetChange));
    }

    private static Optional<String> findFailure(long seed, RandomSchedule schedule) {
        try {
            schedule.runSchedule();
            return Optional.empty();
        } catch (RuntimeException | AssertionError e) {
            String origin = e.getStackTrace().length == 0 ? "" : " at " + e.getStackTrace()[0];
            return Optional.of(
                    "seed %d, time %.2f s: %s%s"
                            .formatted(seed, schedule.cluster.clock.getNowSeconds(), e, origin));
        }
    }
}
