package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.spotline.cli.client.ApiClient;
import io.spotline.cli.client.JobSubmission;
import io.spotline.cli.cluster.ClusterConfig;
import io.spotline.cli.cluster.Installation;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.cli.cluster.TraceRun;
import io.spotline.examples.sequencing.GenerateSamples;
import io.spotline.examples.sequencing.SequencingPipeline;
import io.spotline.protocol.FreePorts;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.output.OutputReader;
import io.spotline.storage.s3.S3Config;
import io.spotline.storage.s3.S3Config.AccessKey;
import io.spotline.testbed.trace.Trace;
import io.spotline.testbed.trace.TraceGenerator;
import io.spotline.testbed.trace.TraceProfile;
import io.spotline.testsupport.Conditions;
import io.spotline.testsupport.MinioServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The sequencing example on MinIO, compared with its tools in a shell script. */
class SequencingPipelineIT {
    private static final Path SHELL_SCRIPT =
            Path.of("../benchmarks/sequencing/pipeline.sh").toAbsolutePath();
    private static final List<String> SAMPLES = List.of("S1", "S2");
    private static final int PAIRS_PER_SAMPLE = 12_000;
    private static final String BATCH_PAIR_COUNT = "700";
    private static final String REGION_LENGTH = "10000";
    private static final String QUERIED_REGION = "chr2:9001-12000";
    private static final String BUCKET_URI = "s3://genomes";

    // The second run is faster than the first, and must still meet the trace's first burst.
    private static final double TRACE_SECONDS_PER_RUN = 30_000;

    @TempDir private Path directory;

    @Test
    void equalsDirectRunAndKeepsItsBytesUnderCrashTrace() throws Exception {
        assumeTrue(
                Stream.of("minio", "bwa", "samtools", "bcftools").allMatch(TestFiles::isOnPath),
                "minio, bwa, samtools or bcftools is not on PATH");
        GenerateSamples.writeInputs(
                directory.resolve("input"), SAMPLES.size(), PAIRS_PER_SAMPLE, 1);
        runTool("bwa", "index", "input/genome.fa");
        runTool("samtools", "faidx", "input/genome.fa");
        runTool(
                "env",
                "OMP_NUM_THREADS=2",
                SHELL_SCRIPT.toString(),
                "input",
                "direct",
                BATCH_PAIR_COUNT,
                REGION_LENGTH);

        runJobsOnMinio();

        List<String> fileNames =
                List.of(
                        "bams/S1.bam",
                        "bams/S1.bam.bai",
                        "bams/S2.bam",
                        "bams/S2.bam.bai",
                        "qc/qc.parquet",
                        "variants/variants.vcf.gz",
                        "variants/variants.vcf.gz.tbi");
        for (String name : fileNames) {
            assertThat(directory.resolve("actual/" + name))
                    .hasSameBinaryContentAs(directory.resolve("expected/" + name));
        }
        for (String sample : SAMPLES) {
            String bam = "bams/" + sample + ".bam";
            runTool("samtools", "quickcheck", "actual/" + bam);
            // samtools merge moves the RG tag, so it selects the records and is then removed.
            String view = "samtools view -d RG:" + sample + " -x RG ";
            for (String arguments : List.of(bam, bam + " " + QUERIED_REGION)) {
                assertEqualOutput(view + "actual/" + arguments, view + "direct/" + arguments);
            }
            assertQcRow(sample, "direct/" + bam);
        }
        for (String command :
                List.of(
                        "bcftools view -H ",
                        "bcftools query -l ",
                        "bcftools view -H -r " + QUERIED_REGION + " ")) {
            assertEqualOutput(
                    command + "actual/variants/variants.vcf.gz",
                    command + "direct/variants.vcf.gz");
        }
    }

    /**
     * Leaves the output of a run without faults in {@code expected}, and of one with faults in
     * {@code actual}.
     */
    private void runJobsOnMinio() throws Exception {
        URI endpoint = URI.create("http://127.0.0.1:" + FreePorts.findPorts(1));
        Launcher launcher =
                new Launcher(directory).setVariable("AWS_ENDPOINT_URL", endpoint.toString());
        var accessKey =
                new AccessKey(
                        System.getenv("AWS_ACCESS_KEY_ID"), System.getenv("AWS_SECRET_ACCESS_KEY"));
        launcher.checkCommand("create-cache");
        S3Config defaults = S3Config.createDefault();
        ClusterConfig config =
                new ClusterConfig()
                        .setWorkerSlots(0, 3)
                        .setStoreUri(BUCKET_URI + "/cluster")
                        .setEnvironmentVariable("AWS_ENDPOINT_URL", endpoint.toString())
                        .addWorkerArgument("--cores=2")
                        .addWorkerArgument("--memory=512m");
        try (var _ = MinioServer.startServer(directory, endpoint, accessKey, "genomes");
                ObjectStore store =
                        ObjectStores.createStore(defaults.withEndpoint(endpoint, accessKey))) {
            waitUntil(
                    "the input is uploaded",
                    () ->
                            launcher.runCommand("put", "input", BUCKET_URI + "/input").exitCode()
                                    == 0);
            try (LocalCluster cluster = LocalCluster.startTemporaryCluster(directory, config);
                    ApiClient client = cluster.createClient(Conditions.TIMEOUT)) {
                cluster.keepLogs(Path.of("target", "cluster-logs", "sequencing"));
                JobReport baseline =
                        awaitCompletion(client, planJob(store, "expected", 1).submitJob(client));
                Trace trace = TraceGenerator.generateTrace(TraceProfile.CRASH, 1, 0);
                try (TraceRun run =
                        new TraceRun(
                                cluster,
                                client,
                                trace,
                                TRACE_SECONDS_PER_RUN / baseline.getWallSeconds())) {
                    JobReport report =
                            awaitCompletion(client, run.submitJob(planJob(store, "actual", 2)));
                    assertThat(report.getRevocationCount()).isPositive();
                    assertThat(report.getLeaderChangeCount()).isPositive();
                }
            }
            for (String name : List.of("expected", "actual")) {
                new OutputReader(store)
                        .downloadOutput(BUCKET_URI + "/" + name, directory.resolve(name));
            }
        }
    }

    private static JobSubmission planJob(ObjectStore store, String outputName, int alignerCoreCount)
            throws IOException {
        Map<String, String> arguments =
                Map.of(
                        "sheet",
                        BUCKET_URI + "/input/samples.csv",
                        "reference",
                        BUCKET_URI + "/input/genome.fa",
                        "batch_pairs",
                        BATCH_PAIR_COUNT,
                        "region_length",
                        REGION_LENGTH,
                        "aligner_cores",
                        String.valueOf(alignerCoreCount));
        return JobSubmission.planJob(
                Installation.getExamplesJar(),
                SequencingPipeline.class.getName(),
                arguments,
                BUCKET_URI + "/" + outputName,
                JobOptions.getDefaultInstance(),
                store);
    }

    private static JobReport awaitCompletion(ApiClient client, JobReport submitted)
            throws Exception {
        waitUntil(
                "the job has ended",
                () -> JobStates.isTerminal(client.getJob(submitted.getJobId()).getState()));
        JobReport report = client.getJob(submitted.getJobId());
        assertThat(report.getState()).as("%s", report.getFailure()).isEqualTo(JobStates.COMPLETED);
        return report;
    }

    private void assertQcRow(String sample, String bam) throws Exception {
        JsonObject counts =
                JsonParser.parseString(runTool("samtools", "flagstat", "-O", "json", bam))
                        .getAsJsonObject()
                        .getAsJsonObject("QC-passed reads");
        try (Connection duckDb =
                        DriverManager.getConnection(
                                "jdbc:duckdb:;autoinstall_known_extensions=false;threads=1");
                PreparedStatement query =
                        duckDb.prepareStatement("SELECT * FROM read_parquet(?) WHERE sample = ?")) {
            query.setString(1, directory.resolve("actual/qc/qc.parquet").toString());
            query.setString(2, sample);
            try (ResultSet row = query.executeQuery()) {
                assertThat(row.next()).isTrue();
                assertThat(row.getLong("readCount")).isEqualTo(2 * PAIRS_PER_SAMPLE);
                assertThat(row.getLong("mappedCount"))
                        .isEqualTo(counts.get("primary mapped").getAsLong());
                assertThat(row.getLong("properlyPairedCount"))
                        .isEqualTo(counts.get("properly paired").getAsLong());
                assertThat(row.getLong("duplicateCount"))
                        .isPositive()
                        .isEqualTo(counts.get("primary duplicates").getAsLong());
                assertThat(row.next()).isFalse();
            }
        }
    }

    /** The commands' words are separated by spaces. */
    private void assertEqualOutput(String actualCommand, String expectedCommand) throws Exception {
        List<String> expected = runTool(expectedCommand.split(" ")).lines().toList();
        List<String> actual = runTool(actualCommand.split(" ")).lines().toList();
        assertThat(expected).isNotEmpty();
        assertThat(actual.size())
                .as("the line count of %s", actualCommand)
                .isEqualTo(expected.size());
        for (int index = 0; index < expected.size(); index++) {
            assertThat(actual.get(index)).isEqualTo(expected.get(index));
        }
    }

    private String runTool(String... command) throws Exception {
        return new Launcher(directory)
                .setScript(Path.of(command[0]))
                .checkCommand(Arrays.copyOfRange(command, 1, command.length, Object[].class))
                .output();
    }
}
