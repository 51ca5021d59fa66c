package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.scheduler.PolicyKind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LayoutChoiceTest {
    /**
     * The source's first results precede all traffic. One copy costs 4% of its work at 20 s per GB,
     * and 12% at 60 s.
     */
    @ParameterizedTest
    @CsvSource({"20e-9, true", "60e-9, false"})
    void stripesASourceOnlyIfTheMeasuredNetworkIsCheap(
            double cpuSecondsPerByte, boolean expectsStripes) {
        NetworkProfile network =
                new NetworkProfile(1e9, 1e9, cpuSecondsPerByte, cpuSecondsPerByte, 0, 0, 1);
        Scenario baseline =
                Scenario.createBaseline(
                        new JobProfile(
                                "source", ShuffleChains.createStages(2, 192, 0, 4e9, 2000, 0.05)),
                        new FleetProfile(96, 1, 100e9, network, 0, 0),
                        StoreProfile.SPLIT,
                        ControlProfile.FULL_SIZE,
                        3600);

        // A fleet that has never lost a worker would need no protection.
        RevocationStatistics statistics =
                RevocationStatistics.newBuilder()
                        .setUnannouncedBurstCount(1)
                        .setBurstShareSum(0.5)
                        .setObservedSeconds(100)
                        .build();

        JobReport report =
                new Simulation(
                                baseline.withTrial(
                                        PolicyKind.ADAPTIVE, baseline.trace(), statistics, 1))
                        .runJob()
                        .report();

        assertThat(report.getStages(0).getStripeCount() > 0).isEqualTo(expectsStripes);
    }
}
