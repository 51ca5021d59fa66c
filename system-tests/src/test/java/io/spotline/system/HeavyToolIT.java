package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.CommandUsage;
import io.spotline.protocol.message.StageReport;
import io.spotline.system.jobs.HeavyToolJob;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Commands with stated resources and large side files, on one worker with 4 slots. */
class HeavyToolIT extends WorkerFaultFixture {
    private static final int MIB = 1 << 20;

    /** Fails if another process holds the lock directory. */
    private static final String EXCLUSIVE_SCRIPT =
            "mkdir \"$(cat index)\"; cat; sleep 0.1; rmdir \"$(cat index)\"";

    @Test
    void runsOnlyCommandsThatFitAndRefusesOneThatNeverDoes() throws Exception {
        startWorker("--command-memory=16g");
        Path index =
                Files.writeString(directory.resolve("index"), directory.resolve("lock").toString());
        String memoryJobId =
                submitTool(EXCLUSIVE_SCRIPT, index, Map.of("cores", "2", "memory_gib", "12"));
        String coresJobId = submitTool(EXCLUSIVE_SCRIPT, index, Map.of("cores", "3"));
        String oversizedJobId = submitTool("cat", index, Map.of("memory_gib", "17"));

        for (String jobId : List.of(memoryJobId, coresJobId)) {
            assertThat(awaitLines(jobId)).hasSize(8);
            assertThat(readJobLog(jobId)).noneMatch(line -> line.contains("failed"));
        }
        assertThat(cluster.awaitState(oversizedJobId, JobStates.FAILED).getFailure().getMessage())
                .contains("needs 1 core and 17408 MiB", "offer 4 cores and 16384 MiB");
    }

    @Test
    void keepsSideFilesFromJobToJobWithinDiskBudget() throws Exception {
        // One copy fits, but not two copies or one per process.
        startWorker("--disk-budget=30m");
        Path index = directory.resolve("index");
        String script = "cat >/dev/null; echo $(stat -c '%i %w' index) $(head -c 3 index)";
        writeIndex(index, "old");
        Set<String> firstCopy = Set.copyOf(awaitLines(submitTool(script, index, Map.of())));
        assertThat(firstCopy).singleElement().asString().endsWith("old");

        assertThat(awaitLines(submitTool(script, index, Map.of()))).hasSameElementsAs(firstCopy);

        FileTime modificationTime = Files.getLastModifiedTime(index);
        writeIndex(index, "new");
        Files.setLastModifiedTime(index, modificationTime);
        assertThat(awaitLines(submitTool(script, index, Map.of())))
                .allMatch(line -> line.endsWith("new"));

        writeIndex(index, "old");
        assertThat(awaitLines(submitTool(script, index, Map.of())))
                .as("the first copy was evicted")
                .allMatch(line -> line.endsWith("old"))
                .doesNotContainAnyElementsOf(firstCopy);
    }

    @Test
    void replacesSideFileThatWasDamagedBetweenJobs() throws Exception {
        startWorker("--disk-budget=1g");
        Path index = Files.writeString(directory.resolve("index"), "intact\n");
        Path cachedFile = directory.resolve("cached");
        awaitLines(
                submitTool(
                        "cat; ln index " + cachedFile + " 2>/dev/null || true", index, Map.of()));
        cachedFile.toFile().setWritable(true);
        Files.writeString(cachedFile, "broken\n");

        assertThat(awaitLines(submitTool("cat >/dev/null; cat index", index, Map.of())))
                .containsOnly("intact");
    }

    @Test
    void measuresAPipelineAndRaisesItsReservationAfterAKill() throws Exception {
        startWorker("--command-memory=16g");
        Path marker = directory.resolve("killed");
        // Each tail holds its only line of 100 MiB until the sleep ends.
        String script =
                "cat; hold() { (head -c 100M /dev/zero; sleep 1) | tail -n 1 >/dev/null; };"
                        + " if mkdir \"$(cat index)\"; then hold & hold; wait; kill -9 $$; fi";

        String jobId =
                submitTool(
                        script,
                        Files.writeString(directory.resolve("index"), marker.toString()),
                        Map.of());

        assertThat(awaitLines(jobId)).hasSize(8);
        StageReport stage =
                cluster.client.getJob(jobId).getStagesList().stream()
                        .filter(report -> report.getCommandsCount() > 0)
                        .findFirst()
                        .orElseThrow();
        CommandUsage usage = stage.getCommands(0);
        assertThat(usage.getMemoryKillCount()).isEqualTo(1);
        assertThat(usage.getProcessCount()).isGreaterThanOrEqualTo(9);
        assertThat(usage.getCpuSeconds()).isPositive();
        assertThat(usage.getPeakMemoryBytes()).isBetween(100.0 * MIB, 300.0 * MIB);
        assertThat(stage.getCommandMemoryBytes()).isEqualTo(2 * usage.getPeakMemoryBytes());
    }

    private void startWorker(String option) throws Exception {
        cluster =
                new TestCluster(
                        directory, getClass().getSimpleName(), 1, 4, "--memory=512m", option);
    }

    private static void writeIndex(Path file, String prefix) throws IOException {
        byte[] bytes = new byte[20 * MIB];
        new Random(1).nextBytes(bytes);
        System.arraycopy(prefix.getBytes(StandardCharsets.UTF_8), 0, bytes, 0, prefix.length());
        Files.write(file, bytes);
    }

    private String submitTool(String script, Path sideFile, Map<String, String> resources)
            throws Exception {
        Map<String, String> arguments = new HashMap<>(resources);
        arguments.putAll(Map.of("script", script, "side", sideFile.toString(), "count", "8"));
        return submitSideJob(HeavyToolJob.class, arguments);
    }

    private List<String> awaitLines(String jobId) throws Exception {
        return cluster.readOutput(cluster.awaitState(jobId, JobStates.COMPLETED).getOutputUri())
                .lines()
                .toList();
    }
}
