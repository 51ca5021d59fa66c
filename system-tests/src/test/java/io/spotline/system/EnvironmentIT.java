package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.client.JobSubmission;
import io.spotline.cli.cluster.ClusterConfig;
import io.spotline.cli.cluster.Installation;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.cli.cluster.TraceRun;
import io.spotline.examples.sequencing.GenerateSamples;
import io.spotline.examples.sequencing.SequencingPipeline;
import io.spotline.execution.environment.EnvironmentTools;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.RetainedJobReport;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.output.OutputReader;
import io.spotline.system.jobs.EnvironmentJob;
import io.spotline.testbed.trace.Trace;
import io.spotline.testbed.trace.TraceGenerator;
import io.spotline.testbed.trace.TraceProfile;
import io.spotline.testsupport.Conditions;
import io.spotline.testsupport.TestEnvironments;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The sequencing example on workers whose PATH lacks its tools. */
class EnvironmentIT {
    private static final List<String> TOOLS = List.of("bwa", "samtools", "bcftools");
    private static final String IMAGE_SCRIPT =
            """
            mkdir bin
            for name in bash cat bwa samtools bcftools; do
              cp "$(command -v $name)" bin
              ldd bin/$name | grep -o '/[^ ]*' | xargs cp --parents -t .
            done
            # pthread_exit loads this library at run time.
            cp --parents "$(ldd bin/bwa | grep -o '/[^ ]*/libc[.]' | xargs dirname)/libgcc_s.so.1" .""";
    private static final String BUCKET_URI = "s3://" + LocalCluster.BUCKET_NAME;
    private static final int WORKER_COUNT = 3;
    private static final int SAMPLE_COUNT = 3;
    private static final double TRACE_SECONDS_PER_RUN = 30_000;

    @TempDir private Path directory;

    @Test
    void runsReusesAndRecoversCommandsOfEnvironments() throws Exception {
        assumeTrue(TOOLS.stream().allMatch(TestFiles::isOnPath), TOOLS + " are not all on PATH");
        assumeTrue(EnvironmentTools.findFault().isEmpty(), "this machine cannot run environments");
        GenerateSamples.writeInputs(directory.resolve("input"), SAMPLE_COUNT, 4000, 1);
        new Launcher(directory)
                .setScript(Path.of("sh"))
                .checkCommand("-ec", "bwa index input/genome.fa; samtools faidx input/genome.fa");
        Path conda =
                TestEnvironments.packCondaEnvironment(
                        directory, Map.of(), TOOLS.toArray(String[]::new));
        Path image = TestEnvironments.packImage(directory, List.of(), IMAGE_SCRIPT);
        Path programs = linkOtherPrograms();
        new Launcher(directory).checkCommand("create-cache");
        ClusterConfig config =
                new ClusterConfig()
                        .setWorkerSlots(0, WORKER_COUNT)
                        .setEnvironmentVariable("PATH", programs.toString())
                        .addWorkerArgument("--cores=2")
                        .addWorkerArgument("--memory=512m");
        try (LocalCluster cluster = LocalCluster.startTemporaryCluster(directory, config);
                ApiClient client = cluster.createClient(Conditions.TIMEOUT);
                ObjectStore store = ObjectStores.createStore(cluster.getS3Config())) {
            cluster.keepLogs(Path.of("target", "cluster-logs", "environment"));
            checkRefusal(client, programs, conda);
            checkReuse(cluster, config, client, conda + "," + image);

            JobReport baseline =
                    awaitEnd(
                            client,
                            planJob("expected", conda).submitJob(client),
                            JobStates.COMPLETED);
            replaceWorkers(cluster, config);
            JobReport cached =
                    awaitEnd(
                            client,
                            planJob("cached", conda).submitJob(client),
                            JobStates.COMPLETED);
            assertThat(cached.getBranchCounts().getCachedCount()).isEqualTo(SAMPLE_COUNT - 1);
            assertThat(cached.getCacheMissesList())
                    .singleElement()
                    .satisfies(miss -> assertThat(miss.getReason()).contains("is a spot check"));

            Trace trace = TraceGenerator.generateTrace(TraceProfile.CRASH, 1, 0);
            try (TraceRun run =
                    new TraceRun(
                            cluster,
                            client,
                            trace,
                            TRACE_SECONDS_PER_RUN / baseline.getWallSeconds())) {
                JobReport report =
                        awaitEnd(
                                client,
                                run.submitJob(planJob("dated", image)),
                                JobStates.COMPLETED);
                assertThat(report.getRevocationCount()).isPositive();
            }
            for (String name : List.of("expected", "cached", "dated")) {
                new OutputReader(store)
                        .downloadOutput(BUCKET_URI + "/" + name, directory.resolve(name));
            }
        }

        for (String name : List.of("cached", "dated")) {
            for (int number = 1; number <= SAMPLE_COUNT; number++) {
                String bam = "/bams/S" + number + ".bam";
                assertThat(directory.resolve(name + bam))
                        .hasSameBinaryContentAs(directory.resolve("expected" + bam));
            }
        }
        assertThat(readVariantLines("cached")).isEqualTo(readVariantLines("expected"));
        List<String> datedLines = readVariantLines("dated");
        assertThat(datedLines).anyMatch(line -> line.contains("; Date="));
        assertThat(datedLines)
                .filteredOn(line -> !line.startsWith("##bcftools"))
                .isEqualTo(readVariantLines("expected"));
    }

    private void checkRefusal(ApiClient client, Path programs, Path environment) throws Exception {
        Path sandbox = Files.move(programs.resolve("bwrap"), directory.resolve("bwrap"));
        JobReport report =
                awaitEnd(
                        client,
                        planJob("refused", environment).submitJob(client),
                        JobStates.FAILED);
        assertThat(report.getFailure().getMessage())
                .contains("the package bubblewrap", "Cannot run program \"bwrap\"");
        Files.move(sandbox, programs.resolve("bwrap"));
    }

    private void checkReuse(
            LocalCluster cluster, ClusterConfig config, ApiClient client, String environments)
            throws Exception {
        JobReport first =
                runVersionJob(
                        client,
                        environments,
                        JobOptions.newBuilder().setRetainsCompleted(true).build());
        waitUntil(
                "the retained files are in the store",
                () ->
                        client.listRetainedJobs().getJobsList().stream()
                                .noneMatch(RetainedJobReport::getSaving));
        replaceWorkers(cluster, config);

        JobReport resumed =
                runVersionJob(
                        client,
                        environments,
                        JobOptions.newBuilder().setResumedJobId(first.getJobId()).build());

        assertThat(resumed.getStagesList())
                .filteredOn(stage -> stage.getName().startsWith("pipe"))
                .hasSize(2)
                .allSatisfy(
                        stage ->
                                assertThat(stage.getReused())
                                        .as(stage.getReuseDescription())
                                        .isTrue());
    }

    private static void replaceWorkers(LocalCluster cluster, ClusterConfig config)
            throws Exception {
        cluster.revokeProcesses(
                IntStream.range(0, WORKER_COUNT).mapToObj(LocalCluster::getWorkerName).toList());
        cluster.startWorkers(config);
    }

    private JobReport runVersionJob(ApiClient client, String environments, JobOptions options)
            throws Exception {
        JobSubmission submission =
                JobSubmission.planJob(
                        TestFiles.createJobsJar(directory),
                        EnvironmentJob.class.getName(),
                        Map.of("environments", environments, "script", "samtools --version-only"),
                        BUCKET_URI + "/versions" + options.getResumedJobId(),
                        options);
        return awaitEnd(client, submission.submitJob(client), JobStates.COMPLETED);
    }

    /** Returns a directory with a link to each program on the PATH, except the {@link #TOOLS}. */
    private Path linkOtherPrograms() throws IOException {
        Path links = Files.createDirectory(directory.resolve("programs"));
        Set<String> names = new HashSet<>(TOOLS);
        for (String entry : System.getenv("PATH").split(File.pathSeparator, -1)) {
            for (File program :
                    Objects.requireNonNullElse(new File(entry).listFiles(), new File[0])) {
                if (names.add(program.getName())) {
                    Files.createSymbolicLink(
                            links.resolve(program.getName()), program.toPath().toAbsolutePath());
                }
            }
        }
        return links;
    }

    private JobSubmission planJob(String outputName, Path environment) throws IOException {
        Map<String, String> arguments =
                Map.of(
                        "sheet",
                        directory + "/input/samples.csv",
                        "reference",
                        directory + "/input/genome.fa",
                        "batch_pairs",
                        "700",
                        "region_length",
                        "10000",
                        "environment",
                        environment.toString(),
                        "bcftools_dates",
                        String.valueOf(outputName.equals("dated")));
        return JobSubmission.planJob(
                Installation.getExamplesJar(),
                SequencingPipeline.class.getName(),
                arguments,
                BUCKET_URI + "/" + outputName,
                // Cache entries would spare the job under faults its rebuilds.
                JobOptions.newBuilder()
                        .setCacheName(outputName.equals("dated") ? "" : "nightly")
                        .build());
    }

    private static JobReport awaitEnd(ApiClient client, JobReport submitted, String expectedState)
            throws Exception {
        waitUntil(
                "the job has ended",
                () -> JobStates.isTerminal(client.getJob(submitted.getJobId()).getState()));
        JobReport report = client.getJob(submitted.getJobId());
        assertThat(report.getState()).as("%s", report.getFailure()).isEqualTo(expectedState);
        return report;
    }

    private List<String> readVariantLines(String outputName) throws IOException {
        Path file = directory.resolve(outputName).resolve("variants/variants.vcf.gz");
        try (InputStream text = new GZIPInputStream(Files.newInputStream(file))) {
            return new String(text.readAllBytes(), UTF_8).lines().toList();
        }
    }
}
