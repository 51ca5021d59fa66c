package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.cluster.LocalCluster;
import io.spotline.execution.local.LocalRunner;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.system.jobs.LargeGzipJob;
import io.spotline.system.jobs.PairedBranchesJob;
import io.spotline.testbed.store.FaultRule;
import io.spotline.testsupport.Conditions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Each large file is one gzip member of at least two ranges. */
class LargeGzipIT extends WorkerFaultFixture {
    private static final String BUCKET_URI = "s3://" + LocalCluster.BUCKET_NAME + "/";
    private static final String INPUT_URI = BUCKET_URI + "input/lines.gz";
    private static final int LINE_COUNT = 5000;
    private static final int RANGE_COUNT = 3;

    private static byte[] input;

    @BeforeAll
    static void generateInput() throws IOException {
        Random random = new Random(1);
        input =
                compressRecords(
                        LINE_COUNT, index -> index + "\t" + generateText(random, 13_600) + "\n");
    }

    private static String generateText(Random random, int length) {
        byte[] bytes = new byte[length / 4 * 3];
        random.nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }

    private static byte[] compressRecords(int recordCount, IntFunction<String> createRecord)
            throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        try (GZIPOutputStream output =
                new GZIPOutputStream(file) {
                    {
                        def.setStrategy(Deflater.HUFFMAN_ONLY);
                    }
                }) {
            for (int index = 0; index < recordCount; index++) {
                output.write(createRecord.apply(index).getBytes(UTF_8));
            }
        }
        return file.toByteArray();
    }

    /**
     * The reads of the second file get longer, so its ranges are not proportional to the first's.
     */
    private static Map<String, byte[]> generatePairedFiles() throws IOException {
        Random random = new Random(2);
        BiFunction<Integer, Integer, String> createRead =
                (index, length) ->
                        "@r%d\n%s\n+\n%s\n"
                                .formatted(index, "A".repeat(length), generateText(random, length));
        return Map.of(
                "large_1.fq.gz",
                        compressRecords(LINE_COUNT, index -> createRead.apply(index, 8000)),
                "large_2.fq.gz",
                        compressRecords(
                                LINE_COUNT, index -> createRead.apply(index, 4 * (index / 2))),
                "small_1.fq.gz", compressRecords(1, index -> createRead.apply(index, 4)),
                "small_2.fq.gz", compressRecords(1, index -> createRead.apply(index, 4)));
    }

    private String submitJob(byte[] content) throws Exception {
        cluster.store.putBytes(INPUT_URI, content);
        return cluster.submitJob(
                LargeGzipJob.class, Map.of("input", INPUT_URI), TestCluster.OUTPUT_URI);
    }

    private List<ObjectInfo> listAccessPoints() throws Exception {
        return cluster.store.listObjects(BUCKET_URI).stream()
                .filter(object -> object.uri().contains("/access-points/"))
                .toList();
    }

    @Test
    void dividedRangesReadTheStoreOnce() throws Exception {
        startCluster();
        Files.createFile(getControlFile("slow"));
        String jobId = submitJob(input);
        cluster.awaitReport(jobId, "a range is divided", job -> job.getSplitCount() > 0);
        Files.delete(getControlFile("slow"));

        JobReport report = awaitNumbers(jobId, LINE_COUNT);

        assertThat(report.getStages(0).getTaskCount()).isEqualTo(RANGE_COUNT);
        assertThat(report.getReadSourceBytes()).isBetween(1.0 * input.length, 1.1 * input.length);
        waitUntil("the access points are deleted", () -> listAccessPoints().isEmpty());
    }

    @Test
    void dividedRangesOfABranchReadTheirLookupTableAndTheStoreOnce() throws Exception {
        // One worker's first attempt is a divided range, so it has not cached the table.
        cluster = new TestCluster(directory, getClass().getSimpleName(), RANGE_COUNT + 1, 1);
        Files.createFile(getControlFile("slow"));
        cluster.store.putBytes(INPUT_URI, input);
        String jobId =
                cluster.submitJob(
                        LargeGzipJob.BranchWithLookup.class,
                        Map.of("input", INPUT_URI, "count", String.valueOf(LINE_COUNT)),
                        TestCluster.OUTPUT_URI);
        cluster.awaitReport(jobId, "a range is divided", job -> job.getSplitCount() > 0);
        Files.delete(getControlFile("slow"));

        JobReport report = awaitNumbers(jobId, LINE_COUNT);

        assertThat(report.getReadSourceBytes()).isBetween(1.0 * input.length, 1.1 * input.length);
        assertThat(readJobLog(jobId)).noneMatch(line -> line.contains("failed"));
    }

    @Test
    void newWorkersAndANewLeaderContinueDespiteACorruptAccessPoint() throws Exception {
        startCluster();
        Files.createFile(getControlFile("slow"));
        cluster.storeFaults.addRule(
                FaultRule.createRule("PUT", "/access-points/", FaultRule.Action.HOLD_BEFORE)
                        .withSkip(RANGE_COUNT - 1)
                        .withCount(Integer.MAX_VALUE));
        String jobId = submitJob(input);
        cluster.storeFaults.awaitHeldRequest(Conditions.TIMEOUT);

        waitUntil("an access point is saved", () -> !listAccessPoints().isEmpty());
        cluster.revokeLeader(TestCluster.listWorkerNames());
        cluster.storeFaults.clearRules();
        String uri = listAccessPoints().getFirst().uri();
        byte[] accessPoint = cluster.store.readBytes(uri);
        accessPoint[accessPoint.length / 2] ^= 1;
        cluster.store.putBytes(uri, accessPoint);
        Files.delete(getControlFile("slow"));
        cluster.startWorkers();

        awaitNumbers(jobId, LINE_COUNT);
    }

    @Test
    void branchesReadPairsInStepOnAClusterAndInOneProcess() throws Exception {
        startCluster();
        long byteCount = 0;
        for (Map.Entry<String, byte[]> file : generatePairedFiles().entrySet()) {
            cluster.store.putBytes(BUCKET_URI + file.getKey(), file.getValue());
            Files.write(directory.resolve(file.getKey()), file.getValue());
            byteCount += file.getValue().length;
        }
        String expected =
                IntStream.range(0, LINE_COUNT)
                        .mapToObj(index -> "large " + index + "\n")
                        .collect(Collectors.joining("", "", "small 0\n"));

        String jobId =
                cluster.submitJob(
                        PairedBranchesJob.class,
                        Map.of("input", BUCKET_URI),
                        TestCluster.OUTPUT_URI);
        LocalRunner.runJob(
                new PairedBranchesJob(),
                Map.of("input", directory + "/"),
                directory.resolve("output"));

        JobReport report = cluster.awaitState(jobId, JobStates.COMPLETED);
        assertThat(report.getStages(0).getTaskCount()).isGreaterThan(2);
        assertThat(report.getReadSourceBytes()).isBetween(1.0 * byteCount, 1.2 * byteCount);
        assertThat(cluster.readOutput()).isEqualTo(expected);
        assertThat(TestFiles.concatenateParts(directory.resolve("output/pairs")))
                .isEqualTo(expected);
    }

    @Test
    void commitsNothingIfOnlyTheChecksumIsWrong() throws Exception {
        startCluster();
        byte[] corrupt = input.clone();
        corrupt[corrupt.length - 8] ^= 1;

        JobReport report = cluster.awaitState(submitJob(corrupt), JobStates.FAILED);

        assertThat(report.getFailure().getMessage())
                .isEqualTo(
                        INPUT_URI
                                + ": corrupt gzip member at byte offset 0: the CRC or length does"
                                + " not match the data");
        assertThat(cluster.store.findObject(TestCluster.OUTPUT_URI + "/_manifest.json")).isEmpty();
    }
}
