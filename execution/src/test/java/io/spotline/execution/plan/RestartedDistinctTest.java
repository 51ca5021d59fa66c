package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.JobJars;
import io.spotline.execution.TestJobs;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.protocol.message.JobStart;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An upgrade restarts a job that uses {@code distinct}, but keeps its plan version. */
class RestartedDistinctTest {
    @Test
    void keepsHiddenFieldsInAnEarlierPlan(@TempDir Path directory) throws Exception {
        Path jar =
                EditedJobs.buildJar(
                        directory,
                        """
                        record Name(@io.spotline.api.ComparedByAccessor String text) {
                            public String text() { return text.toLowerCase(); }
                        }
                        """,
                        """
                        pipeline.range(2).map(Name.class, _ -> new Name(EDIT)).distinct()
                                .writeText("out", Name::toString);
                        """,
                        "\"Alpha\"");
        JobStart.Builder start =
                JobJars.createJobStart(jar, "org.example.Edited", Map.of()).toBuilder();
        start.getGraphBuilder().setPlanVersion(5);

        try (LoadedJob job = JobLoader.loadSubmittedJob(jar, start.build())) {
            assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("out"))
                    .containsExactly("Name[text=Alpha]");
        }
    }
}
