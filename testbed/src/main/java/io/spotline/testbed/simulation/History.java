package io.spotline.testbed.simulation;

import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.scheduler.PolicyKind;
import io.spotline.testbed.trace.Trace;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the policy knows before a trial.
 *
 * @param initialStatistics the statistics before the earlier trials
 * @param trialCount the number of earlier trials to simulate with the adaptive policy
 * @param traces the traces of those trials, or null for those of the trial itself
 */
public record History(
        RevocationStatistics initialStatistics, int trialCount, @Nullable TraceSource traces) {
    /** Earlier trials use seeds from here upward, apart from those of the judged trials. */
    private static final long FIRST_SEED = 1_000_000_001;

    /** Simulates the earlier trials of {@code baseline}'s job, and returns the final statistics. */
    public RevocationStatistics computeStatistics(Scenario baseline, TraceSource trialTraces) {
        RevocationStatistics statistics = initialStatistics;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + trialCount; seed++) {
            Trace trace = Objects.requireNonNullElse(traces, trialTraces).traceOfSeed().apply(seed);
            Scenario trial = baseline.withTrial(PolicyKind.ADAPTIVE, trace, statistics, seed);
            statistics = new Simulation(trial).runJob().statistics();
        }
        return statistics;
    }
}
