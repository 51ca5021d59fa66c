package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Command;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.execution.JobJars;
import io.spotline.execution.TestJobs;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Stage;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OperatorDigestsTest {
    @TempDir Path directory;

    public static final class ToolJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            pipeline.range(1)
                    // An unpaired surrogate cannot be encoded, but this record is never stored.
                    .map(String.class, _ -> "\uD800")
                    .named("before")
                    .pipe(Command.create("sh", "-c", pipeline.getArgument("script")), _ -> "x")
                    .named("tool")
                    .map(String.class, String::strip)
                    .named("after")
                    .distinct()
                    .sortBy(String.class, line -> line)
                    .mapWithIndex(String.class, (index, line) -> index + line)
                    .writeText("out", line -> line);
        }
    }

    @Test
    void differsFromTheNondeterministicOperatorOn() throws Exception {
        JobStart start = createJobStart("cat; date +%s%N", true);
        List<Long> first = runJob(start).getFirst().getOperatorDigestsList();
        List<Long> second = runJob(start).getFirst().getOperatorDigestsList();
        Stage stage = start.getGraph().getStages(0);

        assertThat(
                        IntStream.range(0, first.size())
                                .filter(index -> !first.get(index).equals(second.get(index)))
                                .mapToObj(stage::getOperatorNames))
                .startsWith("tool", "after");
    }

    @Test
    void hasOneRepeatableDigestPerOperatorAndKeepsThePartitions() throws Exception {
        JobStart start = createJobStart("cat", true);
        List<PartitionInfo> partitions = runJob(start);

        assertThat(runJob(start)).isEqualTo(partitions);
        assertThat(partitions)
                .allMatch(
                        partition ->
                                partition.getOperatorDigestsCount()
                                        == start.getGraph()
                                                .getStages(partition.getKey().getStageIndex())
                                                .getOperatorNamesCount());
        assertThat(runJob(createJobStart("cat", false)))
                .isEqualTo(
                        partitions.stream()
                                .map(
                                        partition ->
                                                partition.toBuilder()
                                                        .clearOperatorDigests()
                                                        .build())
                                .toList());
    }

    private JobStart createJobStart(String script, boolean verifiesDeterminism) throws Exception {
        Path jar = JobJars.createJar(directory, OperatorDigestsTest.class);
        JobStart.Builder start =
                JobJars.createJobStart(jar, ToolJob.class, Map.of("script", script)).toBuilder();
        start.getDefinitionBuilder().setVerifyDeterminism(verifiesDeterminism);
        return start.build();
    }

    private List<PartitionInfo> runJob(JobStart start) throws Exception {
        try (LoadedJob job = JobLoader.loadSubmittedJob(directory.resolve("job.jar"), start)) {
            return TestJobs.runJob(job, TestJobs.LARGE_BUDGET).partitions().stream()
                    .map(partition -> partition.toBuilder().clearComputeMicros().build())
                    .toList();
        }
    }
}
