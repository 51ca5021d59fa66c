package io.spotline.coordinator.publication;

import io.spotline.protocol.message.BranchCounts;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.JobReport;
import io.spotline.storage.manifest.FailedBranch;
import io.spotline.storage.manifest.JobTotals;
import io.spotline.storage.manifest.OutputManifest;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a completed job reports about its output, whichever execution has published that. */
record OutputOutcome(List<FailedBranch> failedBranches, @Nullable JobTotals totals) {
    static OutputOutcome readManifest(OutputManifest manifest) {
        return new OutputOutcome(
                Objects.requireNonNullElse(manifest.failedBranches(), List.of()),
                manifest.totals());
    }

    static FailedBranch convertFailure(Failure failure) {
        return new FailedBranch(
                failure.getBranchName(), failure.getStageName(), failure.getMessage());
    }

    /** Replaces the results of the execution that {@code report} describes. */
    void updateReport(JobReport.Builder report) {
        if (totals != null) {
            report.clearCounters()
                    .putAllCounters(totals.counters())
                    .setRejectedRecordCount(totals.rejectedRecordCount());
        }
        // The report's failures have more details.
        if (!report.getFailedBranchesList().stream()
                .map(OutputOutcome::convertFailure)
                .toList()
                .equals(failedBranches)) {
            report.clearFailedBranches();
            for (FailedBranch branch : failedBranches) {
                report.addFailedBranchesBuilder()
                        .setBranchName(branch.name())
                        .setStageName(branch.stage())
                        .setMessage(branch.cause());
            }
        }
        if (report.hasBranchCounts() || !failedBranches.isEmpty()) {
            BranchCounts counts = report.getBranchCounts();
            int branchCount =
                    counts.getPendingCount()
                            + counts.getRunningCount()
                            + counts.getCompletedCount()
                            + counts.getFailedCount();
            int completedCount = Math.max(0, branchCount - failedBranches.size());
            report.setBranchCounts(
                    BranchCounts.newBuilder()
                            .setCompletedCount(completedCount)
                            .setFailedCount(failedBranches.size())
                            .setCachedCount(Math.min(counts.getCachedCount(), completedCount)));
        }
    }
}
