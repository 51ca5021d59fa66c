package io.spotline.scheduler.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.scheduler.model.Fleet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fleet has 100 workers, and each lost one is replaced at once. */
class RevocationEstimatorTest {
    private final RevocationEstimator estimator = new RevocationEstimator(createFleet());
    private long nowSeconds;

    @Test
    void countsSteadyLossesAsIndependentWhenTheForecastGrows() {
        observeLosses(100, 50, 200);
        // The window is now 40 s, in which the same rate takes 20 workers.
        observeLosses(400, 200, 1000);

        assertThat(countBursts()).isZero();
        assertThat(estimator.estimateRates().unannouncedRate()).isBetween(0.004, 0.006);
    }

    @Test
    void keepsTheRateOfIndependentLossesAfterABurst() {
        observeLosses(100, 50, 200);
        observeLosses(1, 50, 1000);
        observeLosses(60, 30, 1000);

        assertThat(countBursts()).isOne();
        assertThat(estimator.estimateRates().unannouncedRate()).isBetween(0.003, 0.006);
    }

    /** The fleet loses one worker in 500 s, so bursts of half of it are expected every 250 s. */
    @Test
    void expectsNoMoreBurstsThanSingleLossesSuggestWhenTheForecastIsShort() {
        observeLosses(30, 6, 50);

        assertThat(estimator.estimateRates().burstRate()).isBetween(1 / 500.0, 1 / 250.0);
    }

    @ParameterizedTest
    @CsvSource({"20, 1", "20, 290", "50, 60", "80, 1", "80, 300"})
    void recognizesOneBurst(int lossCount, int durationSeconds) {
        observeLosses(3600, 10, 10_000);
        observeLosses(durationSeconds, lossCount, 10_000);
        observeLosses(1000, 0, 10_000);

        assertThat(countBursts()).isOne();
        assertThat(estimator.estimateRates().unannouncedRate()).isLessThan(0.15 / 3600);
    }

    private double countBursts() {
        RevocationStatistics.Builder statistics = estimator.exportStatistics();
        return statistics.getUnannouncedBurstCount() + statistics.getAnnouncedBurstCount();
    }

    /** Spreads {@code lossCount} losses without notice evenly over {@code durationSeconds}. */
    private void observeLosses(int durationSeconds, int lossCount, double jobSeconds) {
        int recordedCount = 0;
        for (int second = 0; second < durationSeconds; second++) {
            long nowMicros = ++nowSeconds * 1_000_000;
            while (recordedCount * durationSeconds < (second + 1) * lossCount) {
                estimator.recordLoss(nowMicros, ++recordedCount, "pool", false);
            }
            estimator.observeFleet(nowMicros, jobSeconds);
        }
    }

    private static Fleet createFleet() {
        Fleet fleet = new Fleet();
        for (long workerId = 1; workerId <= 100; workerId++) {
            fleet.addWorker(
                    Registration.newBuilder()
                            .setPeer(Peer.newBuilder().setWorkerId(workerId))
                            .setPool("pool")
                            .build(),
                    0);
        }
        return fleet;
    }
}
