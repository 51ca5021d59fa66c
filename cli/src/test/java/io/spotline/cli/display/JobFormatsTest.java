package io.spotline.cli.display;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import org.junit.jupiter.api.Test;

class JobFormatsTest {
    @Test
    void statesThatACompletedJobLacksABranch() {
        JobReport.Builder report = JobReport.newBuilder().setState(JobStates.COMPLETED);
        report.getBranchCountsBuilder().setCompletedCount(3).setFailedCount(1);

        assertThat(JobFormats.formatHeadline(report.build()))
                .contains("completed (1 branch failed)");
    }

    @Test
    void countsNoRunningBranchInAFailedJob() {
        JobReport.Builder report = JobReport.newBuilder().setState(JobStates.FAILED);
        report.getFailureBuilder().setBranchName("S3");
        report.getBranchCountsBuilder().setCompletedCount(1).setRunningCount(2).setPendingCount(1);

        assertThat(JobFormats.formatSummary(report.build()))
                .contains("1 completed, 1 failed, 2 unfinished");
    }
}
