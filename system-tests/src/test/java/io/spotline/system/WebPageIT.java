package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.client.JobSubmission;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.system.jobs.ParseNumbersJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WebPageIT {
    private static final String MARKUP = "</script><b>é & \"%s\" $1<!--";

    @TempDir private Path directory;

    @Test
    void showsLiveJobsThroughFollowerAndExportsTheSameView() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, "web-page");
                Browser browser = new Browser(directory.resolve("browser"))) {
            cluster.holdStage(1);
            String jobId = cluster.submitGatedJob("copies-2");
            int followerIndex = (cluster.processes.findLeaderIndex(cluster.client) + 1) % 3;
            String url = cluster.processes.getCoordinatorAddresses().get(followerIndex).getApiUrl();
            String token = cluster.processes.loadCredentials().getApiToken();

            browser.openPage(url);
            browser.typeText("#token", "wrong-token\n");
            browser.awaitText(".alert", "rejected");
            assertThat(browser.getTexts("html").getFirst()).doesNotContain(jobId);
            browser.typeText("#token", token + "\n");
            browser.awaitText("#jobs", jobId);
            assertThat(browser.getTexts("#workers tbody tr")).hasSize(TestCluster.WORKER_COUNT);
            assertThat(browser.getTexts("#coordinators tbody tr")).hasSize(3);
            browser.saveScreenshot("cluster");

            browser.openPage(url + "/#job/" + jobId);
            browser.awaitText("#graph .stage.running", "Stage 1");
            browser.awaitText("#graph .stage.copies", "2 copies");
            browser.saveScreenshot("running-job");
            cluster.revokeWorkers();
            browser.awaitText(".alert", "Stalled: 0 workers are up");
            cluster.startWorkers();
            cluster.releaseStage(1);
            browser.awaitText("h1", "completed");
            browser.awaitText("#log", "lost worker");
            JobReport report = cluster.awaitCorrectOutput(jobId);
            assertThat(browser.getTexts("#graph .stage"))
                    .hasSize(
                            (int)
                                    report.getStagesList().stream()
                                            .filter(stage -> !stage.getUnused())
                                            .count());
            assertThat(browser.getTexts(".figure"))
                    .anyMatch(text -> text.startsWith("Revocations" + report.getRevocationCount()));
            assertThat(browser.getTexts("#timeline canvas")).hasSize(3);
            browser.clickElement("#graph .stage[data-index='0']");
            browser.awaitText("#stage-details", "Stage 0");
            assertThat(browser.getRequestedUrls())
                    .allMatch(request -> request.startsWith(url) && !request.contains(token));
            assertThat(browser.getUrl()).doesNotContain(token);
            assertThat(browser.drainConsole()).allMatch(line -> line.matches(".* of (401|503) .*"));
            var liveStageRows = browser.getTexts("#stages tr");

            browser.openPage(exportReport(cluster, jobId));
            assertThat(browser.getTexts("#stages tr")).isEqualTo(liveStageRows);
            assertThat(browser.getRequestedUrls()).isEmpty();

            String failedJobId = submitFailingJob(cluster);
            for (String pageUrl :
                    new String[] {
                        url + "/#job/" + failedJobId, exportReport(cluster, failedJobId)
                    }) {
                browser.openPage(pageUrl);
                browser.awaitText("h1", MARKUP);
                browser.awaitText(".alert.failure", MARKUP);
                browser.awaitText(".alert.failure", "parse-text");
                assertThat(browser.getTexts("b")).isEmpty();
            }
            browser.saveScreenshot("failed-job");
            assertThat(browser.drainConsole()).isEmpty();
        }
    }

    private String exportReport(TestCluster cluster, String jobId) throws Exception {
        Path file = directory.resolve("reports").resolve(jobId + ".html");
        new Launcher(directory, cluster.processes.getDirectory())
                .checkCommand("report", jobId, "--html", file);
        return file.toUri().toString();
    }

    /** Returns a failed job that has {@link #MARKUP} as its name and in its failure's message. */
    private String submitFailingJob(TestCluster cluster) throws Exception {
        Path input = Files.writeString(directory.resolve("input.tsv"), "1\t" + MARKUP + "\n");
        String jobId =
                JobSubmission.planJob(
                                cluster.jobsJar,
                                ParseNumbersJob.class.getName(),
                                Map.of("input", input.toString()),
                                directory.resolve("numbers").toString(),
                                JobOptions.getDefaultInstance())
                        .withName(MARKUP)
                        .submitJob(cluster.client)
                        .getJobId();
        cluster.awaitState(jobId, JobStates.FAILED);
        return jobId;
    }
}
