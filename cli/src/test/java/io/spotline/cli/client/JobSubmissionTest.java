package io.spotline.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.protocol.message.JobOptions;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobSubmissionTest {
    private static final String SHEET_URI = "s3://lab/sheet.csv";

    public static final class SheetJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            pipeline.range(pipeline.loadText(SHEET_URI).size()).writeTsv("numbers");
        }
    }

    @Test
    void reportsAStoreOutageDuringTheDefinitionAsUnavailable(@TempDir Path directory)
            throws IOException {
        Path jar = directory.resolve("job.jar");
        String entryName = SheetJob.class.getName().replace('.', '/') + ".class";
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar));
                InputStream input = getClass().getResourceAsStream("/" + entryName)) {
            output.putNextEntry(new JarEntry(entryName));
            input.transferTo(output);
        }
        ObjectStore unreachableStore =
                (ObjectStore)
                        Proxy.newProxyInstance(
                                ObjectStore.class.getClassLoader(),
                                new Class<?>[] {ObjectStore.class},
                                (_, _, _) -> {
                                    throw new StoreUnavailableException(SHEET_URI, null);
                                });

        assertThatThrownBy(
                        () ->
                                JobSubmission.planJob(
                                        jar,
                                        SheetJob.class.getName(),
                                        Map.of(),
                                        "s3://lab/output",
                                        JobOptions.getDefaultInstance(),
                                        unreachableStore))
                .hasMessageContaining(SHEET_URI)
                .isInstanceOfSatisfying(
                        CommandException.class,
                        error -> assertThat(error.getExitCode()).isEqualTo(ExitCode.UNAVAILABLE));
    }
}
