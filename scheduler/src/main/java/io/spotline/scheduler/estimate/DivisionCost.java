package io.spotline.scheduler.estimate;

import io.spotline.protocol.message.DivisionKind;
import io.spotline.scheduler.model.StageGrid;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;

/**
 * What it costs to move a part of one task to another worker.
 *
 * @param movedSeconds the CPU time of moving all of the task's input and output
 * @param outputSeconds the CPU time of one copy of its output
 * @param setupSeconds the time that each further attempt takes, whatever its range
 */
public record DivisionCost(double movedSeconds, double outputSeconds, double setupSeconds) {
    /** A split, a lease and the fetch of a piece each take a round trip. */
    private static final double ROUND_TRIPS_SECONDS = 0.025;

    /** A striped run takes a request per shard, and adds to every reader's table and requests. */
    private static final double RUN_REQUESTS_PER_COLUMN = 1.5;

    /** Extracting, encoding and decoding, which an undivided task does not need. */
    private static final double CODEC_SECONDS_PER_BYTE = 5e-9;

    /** Decoding the records before a range. */
    private static final double SCAN_SECONDS_PER_BYTE = 2e-9;

    /** Returns the time that each end spends on one transfer of the input of {@code task}. */
    public static double estimateSendSeconds(Task task, CopyCostEstimator.CopyCost network) {
        return task.stage.inputEdges.estimateFetchBytes(task) * network.secondsPerByte() / 2;
    }

    public static DivisionCost estimateCost(Task task, CopyCostEstimator.CopyCost network) {
        StageRun stage = task.stage;
        double inputBytes = stage.inputEdges.estimateTaskBytes(task);
        double outputBytes =
                stage.results.count == 0
                        ? inputBytes
                        : (double) stage.results.rawBytes / stage.results.count;
        double setupSeconds = ROUND_TRIPS_SECONDS;
        if (stage.plan.getDivision() == DivisionKind.DIVISION_KIND_BY_ORDINAL) {
            // Each attempt fetches and scans the task's whole input.
            setupSeconds +=
                    Math.max(task.getRestartMicros() / 1e6, inputBytes * SCAN_SECONDS_PER_BYTE)
                            + estimateSendSeconds(task, network);
        }
        StageGrid grid = stage.copies.grid;
        if (grid != null && task.publishesRuns()) {
            setupSeconds +=
                    RUN_REQUESTS_PER_COLUMN * grid.columnCount * network.getSecondsPerRequest();
        }
        // A run stays where it is written.
        double movedBytes =
                inputBytes * task.estimateRangeFraction()
                        + (task.publishesRuns() ? 0 : outputBytes);
        return new DivisionCost(
                movedBytes * (network.secondsPerByte() + CODEC_SECONDS_PER_BYTE),
                outputBytes * network.secondsPerByte(),
                setupSeconds);
    }
}
