package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.web.WebPage;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Opens the pages of constructed reports, without a cluster. */
@Execution(ExecutionMode.SAME_THREAD)
class HtmlReportIT {
    @TempDir private static Path directory;
    private static Browser browser;

    private final JobReport.Builder report =
            JobReport.newBuilder().setName("night").setState(JobStates.COMPLETED);

    @BeforeAll
    static void startBrowser() {
        browser = new Browser(directory.resolve("browser"));
    }

    @AfterAll
    static void closeBrowser() {
        browser.close();
    }

    private void openReport() throws IOException {
        Path page = Files.createTempFile(directory, "report", ".html");
        Files.writeString(page, WebPage.formatReportPage(report.build(), ""));
        browser.openPage(page.toUri().toString());
    }

    @Test
    void showsThatACompletedJobLacksBranches() throws Exception {
        report.getBranchCountsBuilder().setCompletedCount(3).setFailedCount(2);

        openReport();

        assertThat(browser.getTexts("h1 .state.stalled"))
                .containsExactly("completed (2 branches failed)");
    }

    @Test
    void showsTheHitsAndMissesOfTheCache() throws Exception {
        report.setCacheName("nightly").setReusedComputeSeconds(90);
        report.getBranchCountsBuilder().setCompletedCount(5).setCachedCount(2);
        report.addCacheMissesBuilder()
                .setReason("its input has changed")
                .setBranchCount(3)
                .addBranchNames("S3");
        report.addStagesBuilder().setTaskCount(3).setBranchCounts(report.getBranchCounts());

        openReport();

        assertThat(browser.getTexts(".alert.notice"))
                .contains(
                        "2 branches and 90.0 s of compute time are from the cache nightly.",
                        "The job computes S3 and 2 more: its input has changed.");
        assertThat(browser.getVisibleText("#stages")).contains("3 completed, 2 cached");
    }

    @Test
    void showsNoRunningBranchInAFailedJob() throws Exception {
        report.setState(JobStates.FAILED).getFailureBuilder().setBranchName("S3");
        report.getBranchCountsBuilder().setCompletedCount(1).setRunningCount(2).setPendingCount(1);
        report.addStagesBuilder().setTaskCount(3).setBranchCounts(report.getBranchCounts());

        openReport();

        assertThat(browser.getTexts(".alert.notice"))
                .contains("Branches: 1 completed, 1 failed, 2 unfinished.");
        assertThat(browser.getVisibleText("#stages")).contains("1 completed, 3 unfinished");
    }

    @Test
    void listsEveryFailedBranch() throws Exception {
        for (int index = 0; index < 24; index++) {
            report.addFailedBranchesBuilder().setBranchName("S" + index).setMessage("damaged");
        }

        openReport();

        assertThat(browser.getTexts("#failed-branches tbody tr")).hasSize(24);
        assertThat(browser.getTexts("#failed-branches td")).contains("S23", "damaged");
    }

    @Test
    void marksAnUnfinishedJobAsASnapshotWhoseCausesFitItsWallTime() throws Exception {
        report.setState(JobStates.STALLED).setWallSeconds(18.8);
        report.getBreakdownBuilder().getTimesBuilder().setEndSeconds(19.8).setStalledSeconds(19.8);

        openReport();

        assertThat(browser.getVisibleText("h1")).contains("snapshot");
        assertThat(browser.getVisibleText("#time-causes")).contains("18.8 s");
    }

    @Test
    void namesTheBarsOfBranchStagesInTheLegend() throws Exception {
        report.setWallSeconds(2).addStagesBuilder().setEndSeconds(1).getBranchCountsBuilder();

        openReport();

        assertThat(browser.getVisibleText(".stage-timeline .legend")).contains("not divided");
    }
}
