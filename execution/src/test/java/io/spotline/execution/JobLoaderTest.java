package io.spotline.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.execution.loader.JobClassLoader;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import io.spotline.testsupport.FileFaults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobLoaderTest {
    @TempDir Path directory;

    /** Writes whether its class loader finds the class that its argument names. */
    public static final class VisibilityJob implements Job {
        private record Visibility(boolean isVisible) {}

        @Override
        public void define(Pipeline pipeline) {
            String className = pipeline.getArgument("class");
            pipeline.range(1)
                    .map(Visibility.class, _ -> findClass(className))
                    .distinct()
                    .writeTsv("visible");
        }

        private static Visibility findClass(String className) {
            try {
                Thread.currentThread().getContextClassLoader().loadClass(className);
                return new Visibility(true);
            } catch (ClassNotFoundException _) {
                return new Visibility(false);
            }
        }
    }

    /** Writes whether its fields were initialized with its own class loader as the context. */
    public static final class ContextLoaderJob implements Job {
        private static final ClassLoader STATIC_LOADER =
                Thread.currentThread().getContextClassLoader();
        private final ClassLoader instanceLoader = Thread.currentThread().getContextClassLoader();

        @Override
        public void define(Pipeline pipeline) {
            boolean hasOwnLoader =
                    getClass().getClassLoader().equals(STATIC_LOADER)
                            && STATIC_LOADER.equals(instanceLoader);
            pipeline.range(1).writeText("result", _ -> String.valueOf(hasOwnLoader));
        }
    }

    @Test
    void initializesTheJobWithItsOwnContextClassLoader() throws Exception {
        try (LoadedJob job =
                JobLoader.loadJob(createJar(), ContextLoaderJob.class.getName(), Map.of())) {
            assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("result"))
                    .containsExactly("true");
        }
    }

    @Test
    void showsTheJobOnlyTheJdkTheApiAndItsJar() throws Exception {
        assertThat(checkVisibility("java.sql.Date")).isTrue();
        assertThat(checkVisibility("io.spotline.api.Lookup")).isTrue();
        assertThat(checkVisibility("io.spotline.execution.plan.JobLoader")).isFalse();
        assertThat(checkVisibility("com.google.protobuf.Message")).isFalse();
    }

    @Test
    void namesTheCauseOfEachRefusal() throws IOException {
        Path jar = createJar();
        Path text = Files.writeString(directory.resolve("text.jar"), "text");

        assertRefusal(text, "Any", "text.jar is not a readable jar");
        assertRefusal(jar, "Missing", "has no class Missing");
        assertRefusal(jar, "java.lang.String", "does not implement io.spotline.api.Job");
        assertRefusal(jar, Job.class.getName(), "public no-argument constructor");
        assertRefusal(
                jar, VisibilityJob.class.getName(), "arguments are [] (at JobLoaderTest.java:");
    }

    @Test
    void refusesResourceThatIsDamagedAfterTheJarWasOpened() throws IOException {
        Path jar = directory.resolve("resources.jar");
        byte[] content = new byte[10_000];
        new Random(1).nextBytes(content);
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar))) {
            output.putNextEntry(new JarEntry("table.bin"));
            output.write(content);
        }
        JobClassLoader loader = new JobClassLoader(jar, _ -> {});
        assertThat(loader.getResourceAsStream("table.bin")).hasBinaryContent(content);

        FileFaults.flipBit(jar);

        assertThatThrownBy(() -> loader.getResourceAsStream("table.bin"))
                .hasMessageContaining("entry table.bin of " + jar + " is damaged");
        assertThat(loader.findJarDamage()).isPresent();
        loader.closeJar();
    }

    private static void assertRefusal(Path jar, String className, String expectedMessage) {
        assertThatThrownBy(() -> JobLoader.loadJob(jar, className, Map.of()))
                .isInstanceOf(InvalidJobException.class)
                .hasMessageContaining(expectedMessage);
    }

    private boolean checkVisibility(String className) throws Exception {
        try (LoadedJob job =
                JobLoader.loadJob(
                        createJar(), VisibilityJob.class.getName(), Map.of("class", className))) {
            return Boolean.parseBoolean(
                    TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("visible").getFirst());
        }
    }

    private Path createJar() throws IOException {
        return JobJars.createJar(directory, JobLoaderTest.class);
    }
}
