package io.spotline.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.local.LocalRunner;
import io.spotline.execution.local.LocalRunner.Options;
import io.spotline.execution.local.LocalRunner.StageResult;
import io.spotline.execution.plan.JobLoader;
import io.spotline.format.partition.Compression;
import io.spotline.protocol.message.PartitionInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Runs jobs in temporary directories. */
public final class TestJobs {
    public static final Options LARGE_BUDGET = new Options(2, 256 << 20, Compression.NONE);
    public static final Options TINY_BUDGET = new Options(3, 32 << 10, Compression.ADAPTIVE);

    /** The lines of each output, and every partition. */
    public record Result(Map<String, List<String>> outputs, List<PartitionInfo> partitions) {
        public List<String> getLines(String outputName) {
            return outputs.get(outputName);
        }

        public long getSpilledBytes() {
            return partitions.stream().mapToLong(PartitionInfo::getSpilledBytes).sum();
        }

        public List<List<Long>> getDigestsAndSizes() {
            return partitions.stream()
                    .map(
                            info ->
                                    List.of(
                                            info.getDigest(),
                                            info.getRawBytes(),
                                            info.getRecordCount()))
                    .toList();
        }
    }

    private TestJobs() {}

    /** Returns {@code records} as a dataset of {@code taskCount} partitions. */
    public static <T> Dataset<T> createDataset(
            Pipeline pipeline, Class<T> type, List<T> records, int taskCount) {
        return pipeline.range(taskCount)
                .flatMap(
                        type,
                        (index, output) ->
                                records.subList(
                                                (int) (records.size() * index / taskCount),
                                                (int) (records.size() * (index + 1) / taskCount))
                                        .forEach(output::emit));
    }

    /**
     * Asserts that every partition is the same at both budgets and with divided tasks, and that a
     * branch with the job's operators has the same output. Returns the tiny budget's run.
     */
    public static Result runAtBothBudgets(Job job) throws Exception {
        Result expected = runJob(job, LARGE_BUDGET);
        Result actual = runJob(job, TINY_BUDGET);
        assertThat(actual.getDigestsAndSizes()).isEqualTo(expected.getDigestsAndSizes());
        assertThat(runDivided(job).getDigestsAndSizes()).isEqualTo(expected.getDigestsAndSizes());
        checkInBranch(job, expected);
        return actual;
    }

    /** A branch's sinks have other partitions, so only its own runs have the same order. */
    private static void checkInBranch(Job job, Result expected) throws Exception {
        Optional<Job> branchJob = BranchJobs.wrapInBranch(job);
        if (branchJob.isEmpty()) {
            return;
        }
        Result actual = runDivided(branchJob.get());
        assertThat(sortLines(actual)).isEqualTo(sortLines(expected));
        assertThat(actual.outputs()).isEqualTo(runJob(branchJob.get(), LARGE_BUDGET).outputs());
    }

    private static Map<String, List<String>> sortLines(Result result) {
        Map<String, List<String>> outputs = new TreeMap<>(result.outputs());
        outputs.replaceAll((_, lines) -> lines.stream().sorted().toList());
        return outputs;
    }

    private static Result runDivided(Job job) throws Exception {
        try (LoadedJob divided = new RandomlyDividedJob(JobLoader.loadJob(job, Map.of()), 1)) {
            return runJob(divided, TINY_BUDGET);
        }
    }

    public static Result runJob(Job job, Options options) throws Exception {
        try (LoadedJob loadedJob = JobLoader.loadJob(job, Map.of())) {
            return runJob(loadedJob, options);
        }
    }

    public static Result runJob(LoadedJob job, Options options) throws Exception {
        Path directory = Files.createTempDirectory("job");
        try {
            List<StageResult> stages = LocalRunner.runJob(job, options, directory);
            Map<String, List<String>> outputs = new TreeMap<>();
            for (Path file : listTree(directory)) {
                if (Files.isRegularFile(file)) {
                    Path parent = file.getParent();
                    Path output =
                            parent.endsWith(BranchJobs.BRANCH_NAME) ? parent.getParent() : parent;
                    outputs.computeIfAbsent(output.getFileName().toString(), _ -> new ArrayList<>())
                            .addAll(Files.readAllLines(file));
                }
            }
            return new Result(
                    outputs,
                    stages.stream().flatMap(stage -> stage.partitions().stream()).toList());
        } finally {
            for (Path path : listTree(directory).reversed()) {
                Files.delete(path);
            }
        }
    }

    private static List<Path> listTree(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.sorted(Comparator.naturalOrder()).toList();
        }
    }
}
