package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.JobReport;
import io.spotline.testsupport.Conditions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code spotline sql} as separate processes. */
class SqlIT {
    private static final String SCRIPT =
            """
            CREATE VIEW spans AS SELECT i, i::BIGINT * 7919 % 1000003 AS start, sqrt(i) AS weight FROM generate_series(1, $count) g(i);
            COPY (SELECT a.i % 5000 AS bucket, sum(a.weight * b.weight) AS total, count(DISTINCT b.i % 7) AS kinds
                  FROM spans a JOIN spans b ON a.start < b.start + 3 AND b.start < a.start + 3
                  GROUP BY 1 ORDER BY total) TO 'sums' (FORMAT csv);
            """;

    @TempDir private Path directory;

    @Test
    void printsARegionOfAnIndexedBamFileOnATemporaryCluster() throws Exception {
        Random random = new Random(1);
        StringBuilder sam =
                new StringBuilder("@SQ\tSN:chr1\tLN:2000000\n@SQ\tSN:chr2\tLN:2000000\n");
        for (int index = 0; index < 40_000; index++) {
            sam.append(
                    "r%d\t0\tchr%d\t%d\t60\t100M\t*\t0\t0\t*\t*\n"
                            .formatted(
                                    random.nextLong(),
                                    1 + index % 2,
                                    1 + random.nextInt(1_000_000)));
        }
        Files.writeString(directory.resolve("a.sam"), sam);
        String expectedCount =
                Shell.runScript(
                        directory,
                        "samtools sort -o a.bam a.sam; samtools index a.bam; samtools view -c a.bam chr2:5001-9000");
        Launcher launcher = new Launcher(directory);
        String query =
                "SELECT count(*) AS \"read,count\" FROM read_bam('a.bam') WHERE contig = 'chr2' AND end_position > 5000 AND start_position < 9000";

        assertThat(
                        launcher.checkCommand("sql", "--workers=1", "--format=csv", "-c", query)
                                .output())
                .isEqualTo("\"read,count\"\n" + expectedCount);
        assertThat(launcher.runCommand("sql", "-c", "SELECT\n  now()").expectExitCode(3).errors())
                .contains("line 2, column 3: now");
    }

    @Test
    void writesTheSameBytesAfterLosingAllWorkers() throws Exception {
        Files.writeString(directory.resolve("sums.sql"), SCRIPT);
        try (TestCluster cluster = new TestCluster(directory, "SqlIT")) {
            Launcher launcher = new Launcher(directory, cluster.processes.getDirectory());
            assertThat(
                            launcher.checkCommand(
                                            "sql", "-c", "SELECT 'é' AS text, NULL AS missing")
                                    .output())
                    .isEqualTo("text  missing\né     NULL\n");
            launcher.checkCommand(
                    "sql", "sums.sql", "--arg=count=300000", "--output=calm", "--html=calm.html");
            String calmJobId = cluster.client.findLatestJobId();
            assertThat(Files.readString(directory.resolve("calm.html")).contains(calmJobId))
                    .as("--html reports a job of the selected cluster")
                    .isTrue();

            Launcher.RunningCommand command =
                    launcher.startCommand(
                            "sql", "sums.sql", "--arg=count=300000", "--output=faults");
            Conditions.waitUntil(
                    "a stage has completed",
                    () -> {
                        JobReport report = cluster.client.getJob(cluster.client.findLatestJobId());
                        return !report.getJobId().equals(calmJobId)
                                && report.getStagesList().stream()
                                        .anyMatch(stage -> stage.getRecordCount() > 0);
                    });
            cluster.revokeWorkers();
            cluster.startWorkers();
            command.awaitResult().expectExitCode(0);

            assertThat(TestFiles.concatenateParts(directory.resolve("faults/sums")))
                    .startsWith("bucket,total,kinds\n")
                    .isEqualTo(TestFiles.concatenateParts(directory.resolve("calm/sums")));
        }
    }

    @Test
    void cancelsASelectThatNobodyAwaitsAndSubmitsACopyOnce() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, "SqlIT-cancel")) {
            Launcher launcher = new Launcher(directory, cluster.processes.getDirectory());
            String endlessQuery =
                    "SELECT count(*) FROM generate_series(1, 1000000000000000) g(i) WHERE i % 7 = 9";

            assertThat(launcher.runCommand("sql", "--timeout=1s", "-c", endlessQuery).errors())
                    .contains("cancelled job");
            String timedOutJobId = cluster.client.findLatestJobId();
            assertThat(cluster.client.getJob(timedOutJobId).getState()).isEqualTo("cancelled");

            Launcher.RunningCommand command = launcher.startCommand("sql", "-c", endlessQuery);
            Conditions.waitUntil(
                    "the second job exists",
                    () -> !cluster.client.findLatestJobId().equals(timedOutJobId));
            command.process().toHandle().destroy();
            command.awaitResult();
            assertThat(cluster.client.getJob(cluster.client.findLatestJobId()).getState())
                    .isEqualTo("cancelled");

            Object[] copy = {
                "sql",
                "--no-wait",
                "--idempotency-key=a",
                "--output=one",
                "-c",
                "COPY (SELECT 1 AS a) TO 'a.csv'"
            };
            assertThat(launcher.checkCommand(copy).output())
                    .isEqualTo(launcher.checkCommand(copy).output())
                    .isEqualTo(cluster.client.findLatestJobId() + "\n");
        }
    }
}
