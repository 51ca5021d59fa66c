package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.execution.JobJars;
import io.spotline.execution.RandomlyDividedJob;
import io.spotline.execution.TestJobs;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.plan.BranchPlans;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The leader derives a branch's stages from templates, and a worker from the job's code. */
class BranchStagesTest {
    private Path jar;

    /** The two calls of one helper share a template, which follows that of the lookup. */
    public static final class RepeatedHelperJob implements Job {
        private static Dataset<Long> sumByParity(Dataset<Long> numbers) {
            return numbers.keyByLong(number -> number % 2).reduceByKey((a, b) -> a + b + a % 2);
        }

        private static Dataset<Long> defineBranch(Pipeline pipeline) {
            Dataset<Long> numbers = pipeline.range(2);
            return sumByParity(
                    numbers.keyByLong(number -> number % 2)
                            .join(
                                    sumByParity(numbers).keyByLong(sum -> sum % 2).broadcast(),
                                    Long.class,
                                    (number, sum) -> 10 + number + 2 * sum));
        }

        @Override
        public void define(Pipeline pipeline) {
            pipeline.scatter(List.of("S1"), name -> name, Long.class, _ -> defineBranch(pipeline))
                    .writeTsv("sums");
        }
    }

    public static final class CommandJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            pipeline.scatter(
                            List.of("S1"),
                            name -> name,
                            String.class,
                            _ ->
                                    pipeline.range(2)
                                            .pipe(Command.create("cat"), String::valueOf)
                                            .distinct())
                    .writeTsv("lines");
        }
    }

    /** The call site of its operator is in the engine, and differs on a worker. */
    public static final class MethodReferenceJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            pipeline.scatter(List.of(2L), String::valueOf, Long.class, pipeline::range)
                    .writeTsv("numbers");
        }
    }

    @BeforeEach
    void createJar(@TempDir Path directory) throws Exception {
        jar = JobJars.createJar(directory, BranchStagesTest.class);
    }

    private TestJobs.Result runOnWorker(JobStart start) throws Exception {
        try (LoadedJob job =
                new RandomlyDividedJob(JobLoader.loadSubmittedJob(jar, start), 1) {
                    @Override
                    public StageGraph getStageGraph() {
                        return start.getGraph();
                    }
                }) {
            return TestJobs.runJob(job, TestJobs.LARGE_BUDGET);
        }
    }

    @Test
    void workerPlansALookupWhoseConditionNoTemplateShows() throws Exception {
        JobStart start = JobJars.createJobStart(jar, RepeatedHelperJob.class, Map.of());

        assertThat(runOnWorker(start).getLines("sums")).containsExactlyInAnyOrder("10", "13");
    }

    @Test
    void workerRunsNoOtherStageThanTheLeaderHasLeased() throws Exception {
        JobStart.Builder start =
                JobJars.createJobStart(jar, CommandJob.class, Map.of()).toBuilder();
        start.getGraphBuilder().getStagesBuilder(0).addOperatorNames("another operator");

        assertThatThrownBy(() -> runOnWorker(start.build()))
                .hasMessageContainingAll("branch \"S1\"", "another operator");
    }

    @Test
    void workerAcceptsOtherNamesOfTheOperators() throws Exception {
        JobStart start = JobJars.createJobStart(jar, MethodReferenceJob.class, Map.of());

        assertThat(runOnWorker(start).getLines("numbers")).containsExactly("0", "1");
    }

    @Test
    void leaderSeesWhichStagesRunACommand() throws Exception {
        StageGraph graph = JobJars.createJobStart(jar, CommandJob.class, Map.of()).getGraph();

        assertThat(new BranchPlans(graph).createStages(0))
                .extracting(Stage::getHasBranchCommand)
                .containsExactly(true, false);
    }
}
