package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.JsonFormat;
import io.spotline.cli.client.JobSubmission;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.ClusterStatus;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.system.jobs.GatedJob;
import io.spotline.system.jobs.ObservedJob;
import io.spotline.system.jobs.ParseNumbersJob;
import io.spotline.testbed.store.FaultRule;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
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
            browser.awaitText("#coordinators", Releases.CURRENT.getName());
            browser.saveScreenshot("cluster");

            browser.openPage(url + "/#job/" + jobId);
            browser.awaitText("#graph .stage.running", "Stage 1");
            browser.awaitText("#graph .stage.copies", "2 copies");
            browser.saveScreenshot("running-job");
            cluster.revokeWorkers();
            browser.awaitText(".alert", "Stalled: 0 workers are up");
            assertThat(browser.getVisibleText(".figures"))
                    .contains("no forecast while stalled")
                    .doesNotContain("ending");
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
            assertThat(browser.getVisibleText("#time-causes")).contains("compute", "revocations");
            assertThat(browser.getTexts("#stage-bars button"))
                    .hasSameSizeAs(browser.getTexts("#graph .stage"));
            browser.saveScreenshot("completed-job");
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

    @Test
    void listsActiveJobsFirstAndKeepsFocusSelectionAndScrollPosition() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, "web-page");
                Browser browser = new Browser(directory.resolve("browser"))) {
            signIn(browser, cluster, 0);
            browser.awaitText(".empty", "There are no jobs.");
            String stalledId = cluster.submitGatedJob("lineage", 100, false);
            JobSubmission submission =
                    JobSubmission.planJob(
                            cluster.jobsJar,
                            GatedJob.class.getName(),
                            Map.of("control", directory.toString()),
                            "s3://spotline/cancelled",
                            JobOptions.newBuilder().setMinWorkerCount(100).setPriority(7).build());
            String endedId =
                    cluster.client
                            .cancelJob(
                                    submission
                                            .editRequest(
                                                    request -> request.setName("w".repeat(200)))
                                            .submitJob(cluster.client)
                                            .getJobId())
                            .getJobId();
            browser.awaitText("#jobs tbody tr:last-child", "cancelled");
            browser.awaitText("#jobs tbody tr:first-child", "stalled");
            assertThat(browser.getTexts("#jobs a")).containsExactly(stalledId, endedId);
            assertThat(
                            browser.evaluateExpression(
                                    "document.querySelector('#jobs').getBoundingClientRect().right <= innerWidth"))
                    .isEqualTo("true");

            // The row's wall time changes, and sorting by name then moves the row.
            browser.evaluateExpression("document.querySelector('#jobs a').focus()");
            browser.evaluateExpression(
                    "getSelection().selectAllChildren(document.querySelector('#jobs .name'))");
            String rowText = browser.getTexts("#jobs tbody tr").getFirst();
            waitUntil(
                    "the row has changed",
                    () -> !browser.getTexts("#jobs tbody tr").getFirst().equals(rowText));
            browser.evaluateExpression("document.querySelector('#jobs th:nth-child(3)').click()");
            browser.evaluateExpression("document.querySelector('#jobs th:nth-child(3)').click()");
            assertThat(browser.getTexts("#jobs a")).containsExactly(endedId, stalledId);
            assertThat(browser.evaluateExpression("document.activeElement.textContent"))
                    .isEqualTo(stalledId);
            assertThat(browser.evaluateExpression("getSelection().toString()"))
                    .contains("GatedJob");

            browser.typeText("#jobs-filter", "WWW");
            assertThat(browser.getTexts("#jobs a")).containsExactly(endedId);
            browser.evaluateExpression("document.body.style.paddingBottom = '2000px'");
            browser.evaluateExpression("scrollTo(0, 120)");
            browser.clickElement("#jobs a");
            browser.awaitText("main p", "priority 7");
            assertThat(browser.evaluateExpression("scrollY")).isEqualTo("0");
            browser.navigateBack();
            browser.awaitText("h1", "Cluster");
            assertThat(browser.evaluateExpression("scrollY")).isEqualTo("120");
            assertThat(browser.getTexts("#jobs a")).containsExactly(endedId);

            checkRetainedData(browser, cluster);
            checkFleetStatus(browser);

            browser.clickElement("#sign-out");
            assertThat(browser.getVisibleText("main")).contains("Sign in").doesNotContain(endedId);
            assertThat(browser.evaluateExpression("sessionStorage.length")).isEqualTo("0");
        }
    }

    @Test
    void showsTaskLogsThroughFollowerAndExplainsLostCoordinators() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, "web-page");
                Browser browser = new Browser(directory.resolve("browser"))) {
            Path input = Files.writeString(directory.resolve("rows.tsv"), "1\ttext\nbad line\n");
            cluster.holdStage(0);
            String jobId =
                    cluster.submitJob(
                            ObservedJob.class,
                            Map.of("input", input.toString(), "max_bad", "1"),
                            TestCluster.OUTPUT_URI);
            cluster.awaitStageStart(0);
            int leaderIndex = cluster.processes.findLeaderIndex(cluster.client);
            int ownIndex = (leaderIndex + 1) % 3;
            int otherIndex = (leaderIndex + 2) % 3;
            browser.openPage(signIn(browser, cluster, ownIndex) + "/#job/" + jobId);
            browser.awaitText("#counters", "mapped1");
            browser.awaitText(".alert", "1 bad record skipped");
            waitUntil(
                    "the task log has the line",
                    () -> {
                        browser.clickElement("#load-task-logs");
                        return browser.getTexts("#task-logs td").contains("mapped 1");
                    });
            browser.saveScreenshot("task-logs");
            browser.typeText("#log-stage", "999\n");
            browser.awaitText("#task-log-error", "999");

            cluster.processes
                    .getProcesses()
                    .killProcesses(
                            List.of(
                                    LocalCluster.getCoordinatorName(leaderIndex),
                                    LocalCluster.getCoordinatorName(otherIndex)));
            browser.awaitText("#connection", "until 2 of the 3 coordinators run");
            cluster.processes.startCoordinator(leaderIndex);
            cluster.processes.startCoordinator(otherIndex);
            waitUntil("the page is current", () -> browser.getTexts("main.stale").isEmpty());

            cluster.processes
                    .getProcesses()
                    .killProcesses(List.of(LocalCluster.getCoordinatorName(ownIndex)));
            browser.awaitText("#connection", "does not answer");
            browser.evaluateExpression("scrollTo(0, 600)");
            assertThat(
                            browser.evaluateExpression(
                                    "document.querySelector('header').getBoundingClientRect().top"))
                    .isEqualTo("0");
            assertThat(browser.getVisibleText("#connection"))
                    .containsPattern("This data is .* old");
            assertThat(browser.getTexts("main.stale")).hasSize(1);
            browser.saveScreenshot("lost-coordinator");
            browser.clickElement("#connection a");
            browser.awaitText("h2", "Sign in");
            browser.typeText("#token", cluster.processes.loadCredentials().getApiToken() + "\n");
            cluster.releaseStage(0);
            browser.awaitText("h1", "completed");
            assertThat(browser.getUrl()).endsWith(jobId);
        }
    }

    private static void checkRetainedData(Browser browser, TestCluster cluster) throws Exception {
        cluster.holdStage(1);
        String jobId = cluster.submitJob(GatedJob.class, Map.of(), "s3://spotline/retained");
        cluster.awaitStageStart(1);
        cluster.client.cancelJob(jobId);
        browser.awaitText("#retained", jobId);
        browser.clickElement("#retained a");
        browser.awaitText(".alert.notice", "--resume " + jobId);
        browser.navigateBack();
    }

    /** Replaces the leader's status with one that only a driver and faulty workers would cause. */
    private static void checkFleetStatus(Browser browser) throws Exception {
        ClusterStatus.Builder status =
                ClusterStatus.newBuilder().setFleetPlan("wait out a price spike");
        status.addPoolsBuilder().setPool("spot-a").setTargetCount(800).setLaunchError(MARKUP);
        status.addRefusedProcessesBuilder().setRole("worker").getReleaseBuilder().setName("0.1.0");
        for (int index = 0; index < 800; index++) {
            status.addWorkersBuilder()
                    .setWorkerId("worker-" + index)
                    .setQuarantineReason(index == 700 ? MARKUP : "");
        }
        String json =
                JsonFormat.printer()
                        .preservingProtoFieldNames()
                        .alwaysPrintFieldsWithNoPresence()
                        .print(status);
        browser.evaluateExpression("void (fetchClusterStatus = async () => (%s))".formatted(json));
        browser.awaitText("#fleet-plan", "wait out a price spike");
        assertThat(browser.getTexts("#pools td")).contains("spot-a", "800", MARKUP);
        assertThat(browser.getTexts("#refused td")).contains("worker", "0.1.0");
        assertThat(browser.getTexts("#workers tbody tr").getFirst())
                .contains("worker-700", "quarantined: " + MARKUP);
        browser.saveScreenshot("large-cluster");
    }

    @Test
    void showsStoreOutageAlsoInASelectionAndAfterAReload() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, "web-page");
                Browser browser = new Browser(directory.resolve("browser"))) {
            cluster.holdStage(1);
            String jobId = cluster.submitGatedJob("checkpoint-all");
            String url = signIn(browser, cluster, 0);
            browser.openPage(url + "/#job/" + jobId);
            browser.awaitText("#decisions", "because the policy saves every stage");
            browser.openPage(url + "/#");
            browser.awaitText("#jobs .state", "running");
            browser.evaluateExpression(
                    "(text => getSelection().setBaseAndExtent(text, 0, text, text.length))(document.querySelector('#jobs .state').firstChild)");

            startStoreOutage(cluster);
            cluster.releaseStage(1);

            browser.awaitText(".figures", "unreachable");
            browser.awaitText("#jobs .state", "stalled");
            browser.evaluateExpression("location.reload()");
            browser.awaitText("#jobs", jobId);
            assertThat(browser.getTexts("#workers tbody tr")).hasSize(TestCluster.WORKER_COUNT);
            browser.saveScreenshot("cluster-without-store");
            browser.openPage(url + "/#job/" + jobId);
            browser.awaitText(".alert", "Stalled: the object store is unreachable");
            browser.awaitText(".alert.notice", "The compute time and the bill are as of");
            browser.awaitText("#time-causes", "stalls");
            browser.saveScreenshot("job-without-store");

            cluster.storeFaults.clearRules();
            browser.awaitText("h1", "completed");
        }
    }

    @Test
    void showsStoreOutageOfAnIdleCluster() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, "web-page");
                Browser browser = new Browser(directory.resolve("browser"))) {
            signIn(browser, cluster, 0);
            browser.awaitText(".figures", "reachable");

            startStoreOutage(cluster);

            browser.awaitText(".figures", "unreachable");
            browser.awaitText("body", "The jobs cannot be listed");
            cluster.storeFaults.clearRules();
        }
    }

    private static void startStoreOutage(TestCluster cluster) throws Exception {
        for (String method : List.of("GET", "HEAD", "PUT")) {
            cluster.storeFaults.addRule(
                    FaultRule.createRule(method, ".*", FaultRule.Action.SLOW_DOWN)
                            .withCount(Integer.MAX_VALUE));
        }
    }

    /** Returns the URL of the coordinator. */
    private static String signIn(Browser browser, TestCluster cluster, int coordinatorIndex)
            throws Exception {
        String url = cluster.processes.getCoordinatorAddresses().get(coordinatorIndex).getApiUrl();
        browser.openPage(url);
        browser.typeText("#token", cluster.processes.loadCredentials().getApiToken() + "\n");
        return url;
    }

    @Test
    void fitsNarrowWindowsAndDistinguishesLongNames() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, "web-page");
                Browser browser = new Browser(directory.resolve("browser"))) {
            SoftAssertions softly = new SoftAssertions();
            browser.setViewportWidth(1280);
            String url = cluster.processes.getCoordinatorAddresses().getFirst().getApiUrl();
            browser.openPage(url);
            browser.typeText("#token", "wrong-token\n");
            browser.awaitText(".alert", "rejected");
            softly.assertThat(browser.evaluateExpression("document.activeElement.id"))
                    .isEqualTo("token");
            signIn(browser, cluster, 0);
            browser.awaitText(".empty", "There are no jobs.");
            softly.assertThat(browser.getVisibleText(".figures")).doesNotContain("the jobs");

            String jobId =
                    JobSubmission.planJob(
                                    cluster.jobsJar,
                                    GatedJob.class.getName(),
                                    Map.of("control", directory.toString()),
                                    "s3://spotline/long-name",
                                    JobOptions.newBuilder()
                                            .setDeadlineSeconds(3600)
                                            .setMaxBillRatio(0.3)
                                            .build())
                            .editRequest(request -> request.setName("nightly_".repeat(12) + "17"))
                            .submitJob(cluster.client)
                            .getJobId();
            browser.awaitText("#jobs .state", "completed");
            softly.assertThat(browser.isOverflowing("#jobs .name")).as("name").isFalse();
            softly.assertThat(browser.isOverflowing(".scroll:has(#jobs)")).as("table").isFalse();

            browser.setViewportWidth(390);
            browser.openPage(url + "/#job/" + jobId);
            browser.awaitText("#log", "completed");
            waitUntil("the charts fit", () -> !browser.isOverflowing("#timeline"));
            softly.assertThat(browser.isOverflowing("html")).as("page").isFalse();
            softly.assertThat(
                            browser.evaluateExpression(
                                    "document.querySelector('#log-filter').getBoundingClientRect().top"
                                            + " >= document.querySelector('section:has(#log) h2').getBoundingClientRect().bottom"))
                    .as("the filter is below the heading")
                    .isEqualTo("true");
            browser.saveScreenshot("narrow-job");
            softly.assertAll();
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
                        .editRequest(request -> request.setName(MARKUP))
                        .submitJob(cluster.client)
                        .getJobId();
        cluster.awaitState(jobId, JobStates.FAILED);
        return jobId;
    }
}
