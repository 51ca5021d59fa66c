package io.spotline.testbed.simulation;

/**
 * The delays of the control plane.
 *
 * @param quantumSeconds the interval at which workers report and the scheduler runs
 * @param messageSeconds the longest one-way delay of a worker's connection
 * @param detectionSeconds the time from a worker's silent loss to the end of its connection
 * @param commitSeconds the time to replicate a record
 * @param decisionLogSeconds the longest further delay of a record that waits for the decision log
 * @param electionSeconds the time without a leader; workers take as long again to register
 */
public record ControlProfile(
        double quantumSeconds,
        double messageSeconds,
        double detectionSeconds,
        double commitSeconds,
        double decisionLogSeconds,
        double electionSeconds,
        double registrationGraceSeconds) {
    public static final ControlProfile FULL_SIZE = new ControlProfile(0.1, 0, 5, 0.01, 0.2, 1, 5);
}
