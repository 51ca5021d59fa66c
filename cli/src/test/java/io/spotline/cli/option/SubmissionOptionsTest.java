package io.spotline.cli.option;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class SubmissionOptionsTest {
    @TempDir Path directory;

    public static final class RangeJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            String script = pipeline.getArgument("script");
            pipeline.range(1).writeText("rows", _ -> script);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"echo \\\"\\\" \"b\" c", "echo \\\"\\\"\"b\"c", "echo \"a=b\" 'c'"})
    void keepsTheQuotesOfAnArgument(String script) throws IOException {
        JobJarOptions options =
                CommandLine.populateCommand(
                        new JobJarOptions(),
                        createJar().toString(),
                        RangeJob.class.getName(),
                        "--output=" + directory.resolve("output"),
                        "--arg",
                        "script=" + script);

        try (ObjectStore store = ObjectStores.createDefault()) {
            assertThat(options.planJob(store).request().getArgumentsMap())
                    .containsEntry("script", script);
        }
    }

    private Path createJar() throws IOException {
        Path jar = directory.resolve("job.jar");
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar))) {
            for (Class<?> type : getClass().getNestMembers()) {
                String name = type.getName().replace('.', '/') + ".class";
                output.putNextEntry(new JarEntry(name));
                try (InputStream input = type.getResourceAsStream("/" + name)) {
                    input.transferTo(output);
                }
            }
        }
        return jar;
    }
}
