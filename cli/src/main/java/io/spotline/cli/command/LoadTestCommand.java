package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.client.JobSubmission;
import io.spotline.cli.cluster.ClusterConfig;
import io.spotline.cli.cluster.Installation;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.Converters;
import io.spotline.cli.option.PolicyOption;
import io.spotline.cli.option.TemporaryClusterOptions;
import io.spotline.protocol.message.JobOptions;
import io.spotline.testbed.load.LoadGenerator;
import io.spotline.testbed.load.LoadRecorder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "load-test",
        description =
                "Measures three real coordinators on this machine under workers whose tasks are timers.")
final class LoadTestCommand implements Callable<Integer> {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    @Option(
            names = "--workers",
            paramLabel = "N",
            converter = Converters.PositiveCount.class,
            description = "Default: 1000.")
    private int workerCount = 1000;

    @Option(
            names = "--stages",
            paramLabel = "N",
            converter = Converters.PositiveCount.class,
            description = "All-to-all stages. Default: 45.")
    private int stageCount = 45;

    @Option(
            names = "--tasks",
            paramLabel = "N",
            converter = Converters.PositiveCount.class,
            description = "Tasks per stage. Default: 25000.")
    private int taskCount = 25_000;

    @Option(
            names = "--task-time",
            paramLabel = "DURATION",
            description = "The mean duration of a task. Default: 50ms.")
    private Duration taskTime = Duration.ofMillis(50);

    @Option(
            names = "--coordinator-memory",
            paramLabel = "SIZE",
            converter = Converters.HeapSize.class,
            description = "The heap of each coordinator. Default: 4g.")
    private String heapSize = "4g";

    @Option(
            names = "--kill-leader-at",
            paramLabel = "STAGE",
            description = "Kills the leader halfway through the stage with this index.")
    private @Nullable Integer killStageIndex;

    @Option(
            names = "--log-lines",
            paramLabel = "N",
            converter = Converters.PositiveCount.class,
            description = "Lines of 40 characters that each task sends. Default: none.")
    private int logLineCount;

    @Mixin private PolicyOption policyOption = new PolicyOption();
    @Mixin private TemporaryClusterOptions clusterOptions = new TemporaryClusterOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterConfig config =
                new ClusterConfig()
                        .useDirectoryStore()
                        .setEnvironmentVariable("JDK_JAVA_OPTIONS", "-Xmx" + heapSize);
        try (LocalCluster cluster = clusterOptions.createCluster(config);
                ApiClient client = cluster.createClient(PROGRESS_TIMEOUT)) {
            cluster.startProcesses(config);
            try (LoadGenerator generator =
                    new LoadGenerator(
                            cluster.getCoordinatorAddresses(),
                            cluster.loadCredentials(),
                            workerCount,
                            taskTime,
                            logLineCount)) {
                LoadRecorder recorder = generator.getRecorder();
                waitUntil(() -> recorder.getRegisteredWorkerCount() == workerCount);
                createSubmission(cluster).submitJob(client);
                runStages(cluster, client, recorder);
                printSummary(recorder.createSummary());
            }
        }
        return ExitCode.SUCCESS.getNumber();
    }

    /** The coordinators check that the jar has the class, but no worker loads it. */
    private JobSubmission createSubmission(LocalCluster cluster) throws IOException {
        JobSubmission submission =
                JobSubmission.planJob(
                        Installation.getExamplesJar(),
                        "io.spotline.examples.suite.TrivialJob",
                        Map.of(),
                        cluster.getDirectory().resolve("output").toString(),
                        JobOptions.newBuilder()
                                .setPolicy(policyOption.getPolicy().getName())
                                .build());
        return submission.editRequest(
                request -> request.setGraph(LoadGenerator.createGraph(stageCount, taskCount)));
    }

    private void runStages(LocalCluster cluster, ApiClient client, LoadRecorder recorder)
            throws IOException, InterruptedException {
        String leaderName = LocalCluster.getCoordinatorName(cluster.findLeaderIndex(client));
        double totalSeconds = 0;
        double totalCpuSeconds = 0;
        long totalCompletionCount = 0;
        for (int index = 0; index < stageCount; index++) {
            int stageIndex = index;
            long startNanos = System.nanoTime();
            long startCount = recorder.getCompletionCount();
            if (killStageIndex != null && killStageIndex == stageIndex) {
                waitUntil(() -> recorder.getCompletionCount() >= (stageIndex + 0.5) * taskCount);
                recorder.recordLeaderKill();
                cluster.revokeProcesses(List.of(leaderName));
                waitUntil(() -> recorder.getStageIndex() > stageIndex);
                leaderName = LocalCluster.getCoordinatorName(cluster.findLeaderIndex(client));
                continue;
            }
            double startCpuSeconds = getCpuSeconds(cluster, leaderName);
            waitUntil(() -> recorder.getStageIndex() > stageIndex);
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            double cpuSeconds = getCpuSeconds(cluster, leaderName) - startCpuSeconds;
            long completionCount = recorder.getCompletionCount() - startCount;
            System.err.printf(
                    "stage %d: %.0f completions/s, %.2f leader cores%n",
                    stageIndex, completionCount / seconds, cpuSeconds / seconds);
            totalSeconds += seconds;
            totalCpuSeconds += cpuSeconds;
            totalCompletionCount += completionCount;
        }
        System.out.printf("completions_per_second %.0f%n", totalCompletionCount / totalSeconds);
        System.out.printf("leader_cores %.2f%n", totalCpuSeconds / totalSeconds);
    }

    private static double getCpuSeconds(LocalCluster cluster, String name) throws IOException {
        return cluster.getProcesses()
                        .findProcess(name)
                        .flatMap(process -> process.info().totalCpuDuration())
                        .orElseThrow(() -> new IOException(name + " has exited"))
                        .toMillis()
                / 1e3;
    }

    private static void printSummary(LoadRecorder.Summary summary) {
        System.out.printf("completion_count %d%n", summary.completionCount());
        System.out.printf("transfer_count %d%n", summary.transferCount());
        System.out.printf("duplicate_count %d%n", summary.duplicateCount());
        System.out.printf("rerun_count %d%n", summary.rerunCount());
        System.out.printf("slot_idle_p99_ms %.1f%n", summary.idleP99Millis());
        System.out.printf("lease_delay_p99_ms %.1f%n", summary.leaseP99Millis());
        System.out.printf("stage_barrier_median_ms %.1f%n", summary.barrierMedianMillis());
        summary.resumptionSeconds()
                .ifPresent(seconds -> System.out.printf("resumption_seconds %.2f%n", seconds));
    }

    private static void waitUntil(BooleanSupplier condition)
            throws CommandException, InterruptedException {
        Instant deadline = Instant.now().plus(PROGRESS_TIMEOUT);
        while (!condition.getAsBoolean()) {
            if (Instant.now().isAfter(deadline)) {
                throw new CommandException(
                        ExitCode.TIMEOUT,
                        "the registration or a stage took over %d s; see --keep-logs"
                                .formatted(PROGRESS_TIMEOUT.toSeconds()));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
