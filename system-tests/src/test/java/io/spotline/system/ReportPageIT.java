package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.JsonFormat;
import io.spotline.coordinator.web.WebPage;
import io.spotline.protocol.message.JobReport;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The job's view for given reports, without a cluster. */
class ReportPageIT {
    private static final String MARKUP = "</script><b onclick='x'>&amp;";

    /** Ended 10 s before its deadline, above its bill limit. */
    private static final String COMPLETED_REPORT =
            """
            {job_id: "00000000000000aa", name: "MARKUP", state: "completed", policy: "adaptive", priority: 3,
             wall_seconds: 100, deadline_seconds: 110, max_bill_ratio: 0.33, revocation_count: 5,
             compute_seconds: 600, recomputed_seconds: 100, billed_slot_seconds: 800,
             billed_worker_seconds: 800, price_weighted_worker_seconds: 200,
             forecast: {wall_seconds: 100, bill_ratio: 0.35},
             dollar_bill: {worker_dollars: 80, priced_worker_seconds: 800, cross_zone_bytes: 1e12, cross_zone_dollars: 20},
             fleet_usage: {other_seconds: 100, full_speed_other_seconds: 80},
             counters: {"MARKUP": "9007199254740993"}, rejected_record_count: 2,
             resumed_job_id: "00000000000000bb", reused_compute_seconds: 30,
             stages: [
               {stage_index: 0, name: "load", reused: true, reuse_description: "MARKUP", checkpoint_state: "none"},
               {stage_index: 1, name: "MARKUP", inputs: [{kind: "shuffle"}], task_count: 4, finished_task_count: 4, end_seconds: 30,
                copy_count: 2, stripe_count: 10, parity_count: 3, run_count: 12, checkpoint_state: "saved"},
               {stage_index: 2, name: "write", inputs: [{stage_index: 1, kind: "shuffle"}], task_count: 4, finished_task_count: 4,
                start_seconds: 30, end_seconds: 100, output_kind: "sink", checkpoint_state: "none"}],
             breakdown: {
               times: {end_seconds: 100, computing_seconds: 55, discarded_seconds: 5, rebuilding_seconds: 5, absent_seconds: 20, tail_seconds: 20},
               stages: [{stage_index: 2, times: {start_seconds: 30, end_seconds: 100, computing_seconds: 50, absent_seconds: 20}}],
               workers: [{worker_id: "cc", address: "host:1", pool: "MARKUP", verdict_count: 1, verdict: "MARKUP"}]},
             decisions: [
               {time_seconds: 31, kind: "checkpoint", stage_indexes: [1], description: "save a checkpoint of stage 1 (MARKUP)",
                inputs: {protected_work_seconds: 30, bursts_per_hour: 2,
                         unannounced_revocations_per_worker_hour: 0.1, announced_revocations_per_worker_hour: 0.2}},
               {time_seconds: 50, kind: "fleet", description: "wait out a price spike"}],
             timeline: [
               {time_seconds: 0, worker_count: 10, mean_price: 0.2}, {time_seconds: 25, worker_count: 10, mean_price: 0.2},
               {time_seconds: 50, worker_count: 5, mean_price: 0.6}, {time_seconds: 75, worker_count: 10, mean_price: 0.2},
               {time_seconds: 100, worker_count: 10, mean_price: 0.2}]}
            """;

    @TempDir private Path directory;
    private Browser browser;

    @BeforeEach
    void startBrowser() {
        browser = new Browser(directory.resolve("browser"));
    }

    @AfterEach
    void checkConsoleAndCloseBrowser() {
        try (Browser _ = browser) {
            assertThat(browser.drainConsole()).isEmpty();
        }
    }

    @Test
    void explainsTargetsTimeAndBillOnTheFirstScreen() throws Exception {
        openReport(createReport());

        assertThat(browser.getTexts(".verdict"))
                .containsExactly("deadline met", "bill limit missed");
        assertThat(browser.getVisibleText(".figures"))
                .contains("10.0 s early", "0.350 (limit 0.330)", "$100.00");
        assertThat(browser.getVisibleText("#time-causes"))
                .contains(
                        "compute\t50.0 s\t50.0%",
                        "repeated work\t10.0 s",
                        "absent workers\t20.0 s",
                        "idle slots\t20.0 s",
                        "took 30.0 s (30.0%)",
                        "5 of 10 workers",
                        "2: write",
                        "was quarantined: " + MARKUP);
        assertThat(browser.getVisibleText("#bill-causes"))
                .contains(
                        "useful work\t$50.00",
                        "repeated work\t$10.00",
                        "idle slots\t$20.00",
                        "traffic\t$20.00",
                        "0.250 of on demand × 1.40",
                        "peaked at 0.600",
                        "is 22.2% of the bill",
                        "80.0% of the usable workers",
                        "wait out a price spike");
        assertThat(
                        Double.parseDouble(
                                browser.evaluateExpression(
                                        "document.querySelector('.columns').getBoundingClientRect().bottom")))
                .isLessThan(768);
        assertThat(browser.getTexts(".alert"))
                .anyMatch(text -> text.contains("2 bad records"))
                .anyMatch(text -> text.contains("reuses 1 stage with 30.0 s"));
        assertThat(browser.getTexts("#counters td"))
                .containsExactly(MARKUP, "9,007,199,254,740,993");
        assertThat(browser.getTexts("#origin")).isEmpty();

        browser.clickElement("#stage-bars [data-index='1']");
        assertThat(browser.getVisibleText("#stage-details"))
                .contains(
                        "10+3 shards",
                        "12 runs",
                        "Save a checkpoint of stage 1 ("
                                + MARKUP
                                + "), because a loss would repeat 30.0 s of work,"
                                + " at 0.3 revocations per worker-hour and 2 bursts per hour.");
        browser.clickElement("#stages [data-index='0']");
        assertThat(browser.getVisibleText("#stage-details")).contains("Reused: " + MARKUP);
        assertThat(browser.getTexts("b")).isEmpty();

        browser.clickElement("#stages th:nth-child(4)");
        assertThat(browser.getTexts("#stages td:nth-child(4)"))
                .containsExactly("70.0 s", "30.0 s", "");
        browser.saveScreenshot("small-report");
    }

    @Test
    void claimsNoActivityOrResultThatTheStateExcludes() throws Exception {
        JobReport.Builder report = createReport().setWallSeconds(50).setState("running");
        report.getForecastBuilder().setBillWarning("the maximum bill ratio is at risk");
        report.getStagesBuilder(1).setCheckpointState("pending").setRunningTaskCount(7);
        openReport(report);
        assertThat(browser.getTexts(".verdict"))
                .containsExactly("deadline on track", "bill limit at risk");
        assertThat(browser.getTexts("main").getFirst())
                .contains("7 running", "checkpoint uploading", "ending");

        openReport(report.setState("stalled").setStallReason("0 workers are up"));
        assertThat(browser.getTexts(".verdict"))
                .containsExactly("deadline unknown", "bill limit unknown");
        assertThat(browser.getVisibleText("main")).doesNotContain("ending ", "at risk");

        openReport(report.clone().setWallSeconds(111));
        assertThat(browser.getTexts(".verdict")).contains("deadline missed");

        String record = "a\t\tb   " + MARKUP;
        report.setState("failed")
                .getFailureBuilder()
                .setMessage("cannot parse " + record)
                .setInput(record);
        openReport(report);
        assertThat(browser.getTexts(".verdict"))
                .containsExactly("deadline no result", "bill limit no result");
        assertThat(browser.getTexts("main").getFirst())
                .doesNotContain(
                        "7 running",
                        "checkpoint uploading",
                        "checkpoint pending",
                        "at risk",
                        "Stalled");
        assertThat(browser.getVisibleText(".alert.failure"))
                .contains("cannot parse " + record, "input: " + record);

        // The report of an earlier release has no breakdown, and that of a restarting scheduler no
        // stages.
        openReport(createReport().clearBreakdown().clearDollarBill());
        assertThat(browser.getVisibleText("main")).contains("no times by cause", "200 worker-s");
        openReport(JobReport.newBuilder().setState("stalled"));
        assertThat(browser.getVisibleText("main"))
                .contains("The report has no stages.", "The policy has made no decisions.");
    }

    @Test
    void labelsSimulatedReportAndGivesReasonForEachDecision() throws Exception {
        Path file = directory.resolve("simulated.html");
        new Launcher(directory)
                .checkCommand(
                        "simulate",
                        "--trace=crash",
                        "--workers=48",
                        "--cores=1",
                        "--data-scale=0.0005",
                        "--ideal-time=2m",
                        "--time-scale=60",
                        "--autoscale",
                        "--deadline=4m",
                        "--html",
                        file);
        browser.openPage(file.toUri().toString());

        assertThat(browser.getTexts("#origin")).containsExactly("simulated");
        assertThat(browser.getTexts("#stage-bars button")).hasSize(45);
        assertThat(browser.getTexts("#decisions td:nth-child(2)"))
                .contains("checkpoint", "copies", "layout", "fleet");
        assertThat(browser.getTexts("#decisions td:nth-child(4)"))
                .allMatch(text -> text.matches(".*(, because|, so that|: |; ).*\\."));
        assertThat(browser.getTexts("main").getFirst())
                .doesNotContain("NaN", "undefined", "Infinity");
        browser.saveScreenshot("simulated-report");
    }

    private static JobReport.Builder createReport() throws Exception {
        JobReport.Builder report = JobReport.newBuilder();
        JsonFormat.parser().merge(COMPLETED_REPORT.replace("MARKUP", MARKUP), report);
        return report;
    }

    private void openReport(JobReport.Builder report) throws Exception {
        Path file = Files.createTempFile(directory, "report", ".html");
        Files.writeString(file, WebPage.formatReportPage(report.build(), ""));
        browser.openPage(file.toUri().toString());
        assertThat(browser.getTexts("main").getFirst())
                .doesNotContain("NaN", "undefined", "Infinity");
    }
}
