package io.spotline.coordinator.submission;

import io.spotline.plan.SourceTasks;
import io.spotline.protocol.message.Branch;
import io.spotline.protocol.message.StageGraph;

/** Refuses a plan that is too large, with its size and a remedy. */
final class PlanLimits {
    private PlanLimits() {}

    static void checkFileCount(String quantity, long fileCount) throws RequestRefusedException {
        checkLimit(
                quantity,
                fileCount,
                SizeLimits.MAX_INPUT_FILE_COUNT,
                "a file counts once for each source that reads it. Concatenate small files, or divide the input among several jobs");
    }

    static void checkPlanBytes(String quantity, long planBytes) throws RequestRefusedException {
        checkLimit(
                quantity,
                planBytes,
                SizeLimits.MAX_PLAN_BYTES,
                "a plan holds each branch, the files that the job loads, and the URI of each input file. Shorten the paths, concatenate small files, or divide the input among several jobs");
    }

    /** Call once the sources of {@code graph} have their tasks. */
    static void checkSplitCounts(StageGraph graph) throws RequestRefusedException {
        checkLimit(
                "the count of input splits outside branches",
                countSharedSplits(graph),
                SizeLimits.MAX_SPLIT_COUNT,
                "read the files through fewer sources with globs, or in the branches of Pipeline.scatter");
        for (Branch branch : graph.getBranchesList()) {
            checkLimit(
                    "the count of input splits of branch " + branch.getName(),
                    branch.getSourcesList().stream()
                            .mapToLong(SourceTasks::countPackedSplits)
                            .sum(),
                    SizeLimits.MAX_SPLIT_COUNT,
                    "read its files through fewer sources with globs, or divide the branch");
        }
    }

    static long countSharedSplits(StageGraph graph) {
        return graph.getStagesList().stream()
                .mapToLong(stage -> SourceTasks.countPackedSplits(stage.getSource()))
                .sum();
    }

    private static void checkLimit(String quantity, long value, long limit, String remedy)
            throws RequestRefusedException {
        if (value > limit) {
            throw ErrorCode.LIMIT_EXCEEDED.createException(
                    SizeLimits.formatExcess(quantity, value, limit) + "; " + remedy);
        }
    }
}
