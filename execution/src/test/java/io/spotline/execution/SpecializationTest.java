package io.spotline.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Job;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import io.spotline.execution.task.RangeEnvironment;
import io.spotline.execution.task.TaskEnvironment;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.TaskSpec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SpecializationTest {
    private static final int ROW_COUNT = 1000;
    private static final long MIN_SPECIALIZED_RECORD_COUNT = 20 * ROW_COUNT;

    @Test
    void specializesAStageOnceItHasProcessedEnoughRecords() throws Exception {
        Job job =
                pipeline ->
                        pipeline.range(ROW_COUNT)
                                .map(byte[].class, _ -> new byte[100])
                                .repartition()
                                .map(Boolean.class, _ -> isInSpecializedMap())
                                .writeText("isSpecialized", Object::toString);

        try (LoadedJob loadedJob =
                new RandomlyDividedJob(new LowThresholdJob(JobLoader.loadJob(job, Map.of())), 1)) {
            // The stage's bytes, which are its positions, exceed the threshold in one run.
            assertThat(runJob(loadedJob, 2)).containsOnly("false");
            assertThat(runJob(loadedJob, 10)).containsOnly("true");
        }
    }

    /** Returns the output of the last run. */
    private static List<String> runJob(LoadedJob job, int runCount) throws Exception {
        for (int index = 1; index < runCount; index++) {
            TestJobs.runJob(job, TestJobs.LARGE_BUDGET);
        }
        return TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("isSpecialized");
    }

    private static boolean isInSpecializedMap() {
        return StackWalker.getInstance(StackWalker.Option.SHOW_HIDDEN_FRAMES)
                .walk(
                        frames ->
                                frames.anyMatch(
                                        frame -> frame.getClassName().contains("MapOperator/")));
    }

    private static final class LowThresholdJob extends RandomlyDividedJob {
        private final LoadedJob job;

        LowThresholdJob(LoadedJob job) {
            super(job, /* seed= */ 0);
            this.job = job;
        }

        @Override
        public PartitionInfo runTask(TaskSpec task, TaskEnvironment environment)
                throws TaskFailedException {
            return job.runTask(
                    task,
                    new ForwardingEnvironment(environment) {
                        @Override
                        public long getMinSpecializedRecordCount() {
                            return MIN_SPECIALIZED_RECORD_COUNT;
                        }

                        @Override
                        public RangeEnvironment getRangeEnvironment() {
                            return environment.getRangeEnvironment();
                        }
                    });
        }
    }
}
