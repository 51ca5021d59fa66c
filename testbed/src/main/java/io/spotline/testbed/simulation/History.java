package io.spotline.testbed.simulation;

import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.scheduler.PolicyKind;
import io.spotline.testbed.trace.Trace;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the policy knows before a night.
 *
 * @param initialStatistics the statistics before the earlier nights
 * @param nightCount the number of earlier nights to simulate with the adaptive policy
 * @param traces the traces of those nights, or null for those of the night itself
 */
public record History(
        RevocationStatistics initialStatistics, int nightCount, @Nullable TraceSource traces) {
    /** Earlier nights use seeds from here upward, apart from those of the judged nights. */
    private static final long FIRST_SEED = 1_000_000_001;

    /** Simulates the earlier nights of {@code baseline}'s job, and returns the final statistics. */
    public RevocationStatistics computeStatistics(Scenario baseline, TraceSource nightTraces) {
        RevocationStatistics statistics = initialStatistics;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + nightCount; seed++) {
            Trace trace = Objects.requireNonNullElse(traces, nightTraces).traceOfSeed().apply(seed);
            Scenario night = baseline.withNight(PolicyKind.ADAPTIVE, trace, statistics, seed);
            statistics = new Simulation(night).runJob().statistics();
        }
        return statistics;
    }
}
