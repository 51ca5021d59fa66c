package io.spotline.testbed.simulation;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.RevocationStatistics;

/**
 * The outcome of one simulation.
 *
 * @param report the scheduler's report; its state is not terminal if the time limit was reached
 * @param statistics the last replicated revocation statistics, as history for another trial
 */
public record SimulationResult(
        JobReport report, Measurements measurements, RevocationStatistics statistics) {
    public boolean isCompleted() {
        return report.getState().equals(JobStates.COMPLETED);
    }
}
