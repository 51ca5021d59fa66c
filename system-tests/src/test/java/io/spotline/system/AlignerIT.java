package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.cli.client.JobSubmission;
import io.spotline.cli.cluster.Installation;
import io.spotline.cli.cluster.LocalChaosTarget;
import io.spotline.examples.align.AlignReads;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.testbed.chaos.ChaosDriver;
import io.spotline.testbed.chaos.ReplayConfig;
import io.spotline.testbed.trace.TraceGenerator;
import io.spotline.testbed.trace.TraceProfile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The example that pipes reads through bwa, on real processes. */
class AlignerIT {
    private static final int GENOME_LENGTH = 200_000;
    private static final int PAIR_COUNT = 60_000;
    private static final int READ_LENGTH = 100;
    private static final int FRAGMENT_LENGTH = 300;
    // The second run is faster than the first, and must still meet the trace's first burst.
    private static final double TRACE_SECONDS_PER_RUN = 30_000;

    @TempDir private Path directory;

    @Test
    void writesIdenticalBytesWithAndWithoutCrashTrace() throws Exception {
        assumeTrue(TestFiles.isOnPath("bwa"), "bwa is not on PATH");
        generateInput();
        try (TestCluster cluster = new TestCluster(directory, "aligner")) {
            JobReport baseline =
                    cluster.awaitState(submitJob(cluster, "expected"), JobStates.COMPLETED);
            var replay =
                    new ReplayConfig(
                            TRACE_SECONDS_PER_RUN / baseline.getWallSeconds(),
                            0,
                            TestCluster.WORKER_COUNT,
                            true);

            try (var driver =
                    new ChaosDriver(
                            TraceGenerator.generateTrace(TraceProfile.CRASH, 1, 0),
                            replay,
                            new LocalChaosTarget(cluster.processes, cluster.client),
                            cluster.processes.getFaultLogFile())) {
                String jobId = submitJob(cluster, "actual");
                driver.startReplay(Instant.now());
                JobReport report = cluster.awaitState(jobId, JobStates.COMPLETED);

                assertThat(report.getRevocationCount()).isPositive();
                assertThat(report.getLeaderChangeCount()).isPositive();
                assertThat(report.getStagesList().getLast().getRecordCount())
                        .isGreaterThan(2 * PAIR_COUNT);
            }
        }
        Map<String, String> expectedParts = TestFiles.readParts(directory.resolve("expected"));
        assertThat(expectedParts).hasSizeGreaterThan(1);
        assertThat(TestFiles.readParts(directory.resolve("actual")).equals(expectedParts))
                .as("the part files are identical")
                .isTrue();
    }

    private String submitJob(TestCluster cluster, String outputName) throws Exception {
        Map<String, String> arguments =
                Map.of(
                        "first",
                        directory + "/r1.fastq",
                        "second",
                        directory + "/r2.fastq",
                        "reference",
                        directory + "/genome.fa");
        return JobSubmission.planJob(
                        Installation.getExamplesJar(),
                        AlignReads.class.getName(),
                        arguments,
                        directory.resolve(outputName).toString(),
                        JobOptions.getDefaultInstance())
                .submitJob(cluster.client)
                .getJobId();
    }

    /** The genome is one sequence twice, so that bwa must break a tie for every pair. */
    private void generateInput() throws Exception {
        Random random = new Random(1);
        String bases =
                random.ints(GENOME_LENGTH, 0, 4)
                        .mapToObj(index -> "ACGT".substring(index, index + 1))
                        .collect(Collectors.joining());
        Files.writeString(directory.resolve("genome.fa"), ">a\n" + bases + "\n>b\n" + bases + "\n");
        Process index =
                new ProcessBuilder("bwa", "index", "genome.fa")
                        .directory(directory.toFile())
                        .redirectErrorStream(true)
                        .redirectOutput(directory.resolve("bwa.log").toFile())
                        .start();
        assertThat(index.waitFor()).isZero();
        StringBuilder first = new StringBuilder();
        StringBuilder second = new StringBuilder();
        String record = "@r%d\n%s\n+\n" + "I".repeat(READ_LENGTH) + "\n";
        for (int pairIndex = 0; pairIndex < PAIR_COUNT; pairIndex++) {
            int start = random.nextInt(GENOME_LENGTH - FRAGMENT_LENGTH);
            StringBuilder mate = new StringBuilder();
            for (int offset = 1; offset <= READ_LENGTH; offset++) {
                mate.append(
                        "TGCA"
                                .charAt(
                                        "ACGT"
                                                .indexOf(
                                                        bases.charAt(
                                                                start
                                                                        + FRAGMENT_LENGTH
                                                                        - offset))));
            }
            first.append(record.formatted(pairIndex, bases.substring(start, start + READ_LENGTH)));
            second.append(record.formatted(pairIndex, mate));
        }
        Files.writeString(directory.resolve("r1.fastq"), first);
        Files.writeString(directory.resolve("r2.fastq"), second);
    }
}
