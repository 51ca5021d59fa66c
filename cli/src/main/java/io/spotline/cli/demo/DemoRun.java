package io.spotline.cli.demo;

import com.google.gson.JsonObject;
import io.spotline.cli.client.ApiClient;
import io.spotline.cli.client.JobSubmission;
import io.spotline.cli.cluster.ClusterConfig;
import io.spotline.cli.cluster.Installation;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.cli.cluster.TraceRun;
import io.spotline.cli.display.Formats;
import io.spotline.cli.display.JobFormats;
import io.spotline.cli.display.Table;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.HtmlReportOption;
import io.spotline.cli.option.WaitOptions;
import io.spotline.coordinator.CoordinatorConfig;
import io.spotline.examples.nightly.NightlyDigests;
import io.spotline.examples.nightly.NightlyDigests.Digest;
import io.spotline.examples.nightly.NightlyPipeline;
import io.spotline.examples.nightly.Scale;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.output.OutputReader;
import io.spotline.testbed.trace.Trace;
import io.spotline.testbed.trace.TraceEvent;
import io.spotline.testbed.trace.TraceGenerator;
import io.spotline.testbed.trace.TraceProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** One run of the demo, from the input's generation to the report. */
final class DemoRun {
    private static final int MACHINE_CORE_COUNT = Runtime.getRuntime().availableProcessors();
    private static final int MIN_CORE_COUNT_FOR_SMALL = 4;
    private static final int MIN_DEFAULT_WORKER_COUNT = 3;
    private static final int MAX_DEFAULT_WORKER_COUNT = 16;

    /** The cores that the store and the coordinators need beside the workers'. */
    private static final int SERVICE_CORE_COUNT = 2;

    private static final String INPUT_BUCKET = "input";
    private static final String OUTPUT_URI = "s3://" + LocalCluster.BUCKET_NAME + "/output";
    private static final int INPUT_BANDWIDTH_FACTOR = 10;
    private static final Duration STORE_LATENCY = Duration.ofMillis(100);
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

    // Garbage collection and scheduling delays do not shrink with the time scale. The election
    // timeout is not scaled at all: a vote waits for an fsync on the disk that the workers share.
    private static final Duration MIN_WORKER_TIMEOUT = Duration.ofMillis(1500);

    // The default time scale maps a rough estimate of the job's duration to a failure-free night.
    private static final double NIGHT_SECONDS = 9000;
    private static final double FIXED_JOB_SECONDS = 8;
    private static final double INPUT_BYTES_PER_CORE_SECOND = 12e6;

    /** Revokes one of the first three slots early, so the smallest fleet loses a worker too. */
    private static final long DEFAULT_TRACE_SEED = 4;

    private final DemoCommand options;
    private final DemoInput input;
    private final int workerCount;
    private final Trace trace;
    private final double timeScale;
    private final Optional<RevocationStatistics> history;
    private final JsonObject extraFields = new JsonObject();

    /** Reads and checks all that the options name, before any process starts. */
    DemoRun(DemoCommand options) throws IOException {
        this.options = options;
        String defaultScaleName = MACHINE_CORE_COUNT < MIN_CORE_COUNT_FOR_SMALL ? "tiny" : "small";
        Scale scale =
                Scale.parseName(Objects.requireNonNullElse(options.scaleName, defaultScaleName));
        input =
                options.inputDirectory != null
                        ? new DemoInput.Existing(options.inputDirectory)
                        : new DemoInput.Generated(scale, options.seed);
        workerCount =
                Objects.requireNonNullElse(
                        options.workerCount,
                        Math.clamp(
                                options.workerOptions.computeWorkerCount(MACHINE_CORE_COUNT),
                                MIN_DEFAULT_WORKER_COUNT,
                                MAX_DEFAULT_WORKER_COUNT));
        Optional<Trace> givenTrace = options.files.readTrace();
        trace =
                givenTrace.orElseGet(
                        () ->
                                TraceGenerator.generateTrace(
                                        TraceProfile.PEAK, DEFAULT_TRACE_SEED, 0));
        timeScale =
                Objects.requireNonNullElse(
                        options.timeScale, givenTrace.isPresent() ? 1 : estimateTimeScale());
        history = options.files.readHistory();
        checkOutputDirectory();
        options.files.prepareOutputs();
    }

    ExitCode runDemo() throws IOException, InterruptedException {
        JobSubmission submission =
                JobSubmission.planJob(
                        Installation.getExamplesJar(),
                        NightlyPipeline.class.getName(),
                        Map.of("input", "s3://" + INPUT_BUCKET),
                        OUTPUT_URI,
                        options.limitOptions
                                .createJobOptions()
                                .setPolicy(options.policyOption.getPolicy().getName())
                                .build());
        ClusterConfig config = createClusterConfig();
        try (LocalCluster cluster = options.clusterOptions.createCluster(config);
                ApiClient client = cluster.createClient(computeRetryTimeout())) {
            Map<String, Digest> expectedDigests = input.prepareFiles(cluster.getDirectory());
            System.err.printf(
                    "starting a store, 3 coordinators and %d workers; time scale %.0f%n",
                    workerCount, timeScale);
            cluster.startProcesses(config);
            JobReport report = runJob(cluster, client, submission);
            System.out.print(JobFormats.formatSummary(report));
            ExitCode exitCode = WaitOptions.getExitCode(report);
            if (exitCode == ExitCode.SUCCESS) {
                exitCode = verifyOutput(downloadOutput(cluster), expectedDigests);
            }
            options.files.writeReport(
                    report, extraFields, HtmlReportOption.formatOrigin(timeScale));
            if (options.files.savesHistory()) {
                options.files.writeHistory(client.getStatistics());
            }
            return exitCode;
        }
    }

    private JobReport runJob(LocalCluster cluster, ApiClient client, JobSubmission submission)
            throws IOException, InterruptedException {
        if (history.isPresent()) {
            client.setStatistics(history.get());
        }
        try (TraceRun run = new TraceRun(cluster, client, trace, timeScale)) {
            JobReport submitted = run.submitJob(submission);
            JobReport report = options.waitOptions.awaitJob(client, submitted.getJobId());
            extraFields.addProperty("worker_count", workerCount);
            extraFields.addProperty("cores_per_worker", options.workerOptions.getCoreCount());
            extraFields.addProperty("time_scale", timeScale);
            extraFields.addProperty("failed_fault_count", run.getFailedStepCount());
            return report;
        }
    }

    /** After overlapping leader kills, no leader exists until the trace starts a replacement. */
    private Duration computeRetryTimeout() {
        double maxDelaySeconds =
                trace.events().stream()
                        .filter(event -> event.kind() == TraceEvent.Kind.KILL_LEADER)
                        .mapToDouble(TraceEvent::value)
                        .max()
                        .orElse(0);
        return RETRY_TIMEOUT.plus(scaleTime(Duration.ofSeconds((long) Math.ceil(maxDelaySeconds))));
    }

    private Path downloadOutput(LocalCluster cluster) throws IOException {
        Path directory =
                Objects.requireNonNullElse(
                        options.outputDirectory, cluster.getDirectory().resolve("output"));
        try (ObjectStore store = ObjectStores.createStore(cluster.getS3Config())) {
            new OutputReader(store).downloadOutput(OUTPUT_URI, directory);
        }
        // The manifest names the commit, so it would make the directories of two runs differ.
        Files.delete(directory.resolve(OutputLayout.MANIFEST_NAME));
        return directory;
    }

    private ExitCode verifyOutput(Path directory, Map<String, Digest> expectedDigests)
            throws IOException {
        Map<String, Digest> digests = NightlyDigests.computeDigests(directory);
        List<String> mismatches = NightlyDigests.findMismatches(expectedDigests, digests);
        Table table = new Table().addRow("OUTPUT", "ROWS", "SHA-256");
        JsonObject outputs = new JsonObject();
        digests.forEach(
                (name, digest) -> {
                    table.addRow(name, digest.rowCount(), digest.sha256());
                    JsonObject output = new JsonObject();
                    output.addProperty("rows", digest.rowCount());
                    output.addProperty("sha256", digest.sha256());
                    outputs.add(name, output);
                });
        String verification =
                expectedDigests.isEmpty() ? "unknown" : mismatches.isEmpty() ? "match" : "mismatch";
        extraFields.addProperty("digest_check", verification);
        extraFields.add("outputs", outputs);
        System.out.print("\n" + table.formatTable());
        if (expectedDigests.isEmpty()) {
            System.out.println("not verified: this input has no expected digests");
        } else if (mismatches.isEmpty()) {
            System.out.println("all digests match the expected ones");
        }
        mismatches.forEach(message -> System.err.println("spotline: " + message));
        return mismatches.isEmpty() ? ExitCode.SUCCESS : ExitCode.WRONG_OUTPUT;
    }

    private ClusterConfig createClusterConfig() {
        ClusterConfig config =
                options.workerOptions
                        .createConfig(0, workerCount)
                        .scaleNotice(timeScale)
                        .addStoreArgument("--serve=" + INPUT_BUCKET + "=" + input.getDirectory());
        if (options.storeMegabytesPerSecond != null) {
            addStoreCaps(config, options.storeMegabytesPerSecond);
        }
        // Shorter timeouts would cause false suspicions on an oversubscribed machine.
        if (getTotalCoreCount() + SERVICE_CORE_COUNT <= MACHINE_CORE_COUNT) {
            Duration workerTimeout =
                    scaleTimeout(CoordinatorConfig.DEFAULT_WORKER_TIMEOUT, MIN_WORKER_TIMEOUT);
            config.addCoordinatorArgument(
                            "--worker-timeout=" + Formats.formatDuration(workerTimeout))
                    .setDefaultWorkerArgument("--leader-timeout", workerTimeout)
                    .setDefaultWorkerArgument("--peer-timeout", workerTimeout);
        }
        return config;
    }

    private void addStoreCaps(ClusterConfig config, double megabytesPerSecond) {
        config.addStoreArgument("--latency=" + Formats.formatDuration(scaleTime(STORE_LATENCY)));
        String format = "--bandwidth=%s=%s";
        if (options.storeProfile.isShared()) {
            String bucketNames = LocalCluster.BUCKET_NAME + "," + INPUT_BUCKET;
            config.addStoreArgument(format.formatted(bucketNames, megabytesPerSecond));
        } else {
            config.addStoreArgument(format.formatted(LocalCluster.BUCKET_NAME, megabytesPerSecond));
            config.addStoreArgument(
                    format.formatted(INPUT_BUCKET, INPUT_BANDWIDTH_FACTOR * megabytesPerSecond));
        }
    }

    private Duration scaleTime(Duration duration) {
        return Duration.ofNanos((long) (duration.toNanos() / timeScale));
    }

    private Duration scaleTimeout(Duration timeout, Duration minTimeout) {
        return Duration.ofNanos(
                Math.clamp(scaleTime(timeout).toNanos(), minTimeout.toNanos(), timeout.toNanos()));
    }

    private int getTotalCoreCount() {
        return workerCount * options.workerOptions.getCoreCount();
    }

    private double estimateTimeScale() throws IOException {
        double bytesPerSecond =
                INPUT_BYTES_PER_CORE_SECOND * Math.min(getTotalCoreCount(), MACHINE_CORE_COUNT);
        double jobSeconds = FIXED_JOB_SECONDS + input.estimateUncompressedBytes() / bytesPerSecond;
        return Math.ceil(NIGHT_SECONDS / jobSeconds);
    }

    private void checkOutputDirectory() throws IOException {
        Path directory = options.outputDirectory;
        if (directory != null && !LocalFiles.isAbsentOrEmpty(directory)) {
            throw new CommandException(
                    ExitCode.REFUSED, "--output=" + directory + " is not an empty directory");
        }
    }
}
