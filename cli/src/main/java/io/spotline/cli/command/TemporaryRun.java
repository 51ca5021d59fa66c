package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.client.JobSubmission;
import io.spotline.cli.cluster.ClusterConfig;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.cli.cluster.RunState;
import io.spotline.cli.cluster.TraceRun;
import io.spotline.cli.display.ResumeFormats;
import io.spotline.cli.option.Converters;
import io.spotline.cli.option.HtmlReportOption;
import io.spotline.cli.option.TemporaryClusterOptions;
import io.spotline.cli.option.WaitOptions;
import io.spotline.cli.option.WorkerOptions;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.scheduler.PolicyKind;
import io.spotline.storage.object.StorageUris;
import io.spotline.testbed.trace.Trace;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options and steps of one job on a temporary cluster. */
final class TemporaryRun {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

    @Option(
            names = "--workers",
            paramLabel = "N",
            converter = Converters.PositiveCount.class,
            description = "Default: enough to use every core.")
    private @Nullable Integer workerCount;

    @Option(
            names = "--trace",
            paramLabel = "FILE",
            description =
                    "Replays these faults from the submission on; see 'spotline trace'. Default: none.")
    private @Nullable Path tracePath;

    @Option(
            names = "--time-scale",
            paramLabel = "S",
            converter = Converters.PositiveNumber.class,
            description = "Divides the trace's times and the workers' notice. Default: 1.")
    private double timeScale = 1;

    @Option(
            names = "--state-directory",
            paramLabel = "DIR",
            description =
                    "Keeps the jobs' retained data there, for a later run with --resume. Default: nothing is kept.")
    private @Nullable Path stateDirectory;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command = CommandSpec.create();

    @Mixin private HtmlReportOption htmlReport = new HtmlReportOption();
    @Mixin private WorkerOptions workerOptions = new WorkerOptions();
    @Mixin private TemporaryClusterOptions clusterOptions = new TemporaryClusterOptions();

    @FunctionalInterface
    interface ResultPrinter {
        void printResult(JobReport report) throws IOException;
    }

    HtmlReportOption getHtmlReport() {
        return htmlReport;
    }

    /** Calls {@code printer} before the cluster stops, and returns the exit code. */
    int runJob(JobSubmission plannedJob, WaitOptions waitOptions, ResultPrinter printer)
            throws IOException, InterruptedException {
        JobSubmission submission = plannedJob;
        workerOptions.fitCommands(submission.request().getGraph());
        if (stateDirectory == null) {
            JobOptions options = submission.request().getOptions();
            if (!options.getResumedJobId().isEmpty()
                    || !options.getCacheName().isEmpty()
                    || options.getRetainsCompleted()
                    || options.getRetentionSeconds() > 0) {
                throw new IllegalArgumentException(
                        "--cache, --resume, --retain and --retain-completed require --state-directory");
            }
            submission =
                    submission.editRequest(
                            request -> request.getOptionsBuilder().setRetentionSeconds(0));
            if (tracePath == null
                    && !command.commandLine().getParseResult().hasMatchedOption("--policy")) {
                // Copies and checkpoints would share the machine and the disk of the originals.
                submission =
                        submission.editRequest(
                                request ->
                                        request.getOptionsBuilder()
                                                .setPolicy(PolicyKind.NONE.getName()));
            }
        }
        int minDefaultCount = submission.request().getVerifyDeterminism() ? 2 : 1;
        int count =
                workerCount != null
                        ? workerCount
                        : Math.max(
                                minDefaultCount,
                                workerOptions.computeWorkerCount(
                                        Runtime.getRuntime().availableProcessors()));
        int minWorkerCount = submission.request().getOptions().getMinWorkerCount();
        if (minWorkerCount > count) {
            throw new IllegalArgumentException(
                    "--min-workers=%d exceeds --workers=%d, so the job would never start"
                            .formatted(minWorkerCount, count));
        }
        Trace trace = tracePath == null ? Trace.EMPTY : Trace.readTrace(tracePath);
        htmlReport.prepareOutput();
        // A trace can kill the leader.
        ClusterConfig config =
                workerOptions
                        .createConfig(0, count)
                        .setCoordinatorCount(tracePath == null ? 1 : 3)
                        .scaleNotice(timeScale);
        if (stateDirectory == null) {
            return runOnCluster(
                    submission, config.useDirectoryStore(), trace, null, waitOptions, printer);
        }
        try (RunState state = new RunState(stateDirectory)) {
            state.configureCluster(config);
            return runOnCluster(submission, config, trace, state, waitOptions, printer);
        }
    }

    private int runOnCluster(
            JobSubmission submission,
            ClusterConfig config,
            Trace trace,
            @Nullable RunState state,
            WaitOptions waitOptions,
            ResultPrinter printer)
            throws IOException, InterruptedException {
        try (LocalCluster cluster = clusterOptions.createCluster(config);
                ApiClient client = cluster.createClient(RETRY_TIMEOUT)) {
            cluster.startServers(config);
            if (state != null) {
                // With a worker, such a job could finish and publish its output first.
                state.cancelInterruptedJobs(cluster, client);
            }
            cluster.startWorkers(config);
            String outputUri = submission.request().getOutputUri();
            if (state == null && !StorageUris.isS3Uri(outputUri)) {
                cluster.deleteAttemptsOnClose(outputUri);
            }
            JobReport report;
            try (TraceRun run = new TraceRun(cluster, client, trace, timeScale)) {
                report = run.submitJob(submission);
                System.err.print(ResumeFormats.formatReuse(report));
                if (state == null) {
                    UncommittedParts.deleteOnClose(cluster, report, cluster::addCloseListener);
                } else {
                    System.err.println("submitted job " + report.getJobId());
                }
                report = waitOptions.awaitJob(client, report.getJobId());
            }
            if (state != null) {
                state.awaitSavedData(client);
                // The attempts of any other job can be retained parts.
                if (report.getState().equals(JobStates.COMPLETED)) {
                    UncommittedParts.deleteOnClose(cluster, report, cluster::addCloseListener);
                }
            }
            htmlReport.writeReport(report, HtmlReportOption.formatOrigin(timeScale));
            printer.printResult(report);
            return WaitOptions.getExitCode(report).getNumber();
        }
    }
}
