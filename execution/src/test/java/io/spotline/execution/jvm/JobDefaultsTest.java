package io.spotline.execution.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.execution.JobJars;
import io.spotline.execution.TestJobs;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The client's {@code define} and local runs, in a process with another locale and time zone. */
@Isolated
class JobDefaultsTest {
    private final JvmSettings initialSettings = JvmSettings.captureSettings();

    @TempDir Path directory;

    /** Writes the settings that {@code define} and a function see, and then changes them. */
    public static final class SettingsJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            String definedSettings = describeSettings();
            pipeline.range(1)
                    .writeText(
                            "settings",
                            _ -> {
                                String line = definedSettings + ", " + describeSettings();
                                Locale.setDefault(Locale.JAPAN);
                                System.setProperty("job.setting", "changed");
                                return line;
                            });
        }

        private static String describeSettings() {
            return Locale.getDefault(Locale.Category.FORMAT) + " " + TimeZone.getDefault().getID();
        }
    }

    @BeforeEach
    void changeSettings() {
        Locale.setDefault(Locale.GERMANY);
        TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
    }

    @AfterEach
    void restoreSettings() {
        initialSettings.restoreSettings();
    }

    @Test
    void definesAndRunsAJobWithTheSettingsOfAWorker() throws Exception {
        Path jar = JobJars.createJar(directory, JobDefaultsTest.class);
        JvmSettings processSettings = JvmSettings.captureSettings();

        try (LoadedJob submittedJob =
                        JobLoader.loadJob(jar, SettingsJob.class.getName(), Map.of());
                LoadedJob localJob = JobLoader.loadJob(new SettingsJob(), Map.of())) {
            for (LoadedJob job : new LoadedJob[] {submittedJob, localJob}) {
                assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("settings"))
                        .containsExactly("en_US UTC, en_US UTC");
            }
        }

        assertThat(JvmSettings.captureSettings()).isEqualTo(processSettings);
    }
}
