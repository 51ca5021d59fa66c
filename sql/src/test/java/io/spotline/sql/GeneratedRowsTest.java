package io.spotline.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.loader.JobClassLoader;
import io.spotline.format.codec.DeepCopiers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GeneratedRowsTest {
    @Test
    void crossTheCutWithoutACopy(@TempDir Path directory) throws Exception {
        Path jar = directory.resolve("query.jar");
        try (QueryChecker checker = new QueryChecker(directory)) {
            Files.write(jar, checker.compileScript("SELECT 1, 'a'", Map.of()).getJar());
        }
        JobClassLoader loader = new JobClassLoader(jar, _ -> {});
        try {
            Class<?> rowClass = loader.loadClass(DeepCopiers.QUERY_PACKAGE_NAME + ".Row0");

            assertThat(rowClass).isRecord();
            assertThat(DeepCopiers.isCopyObservable(rowClass)).isFalse();
        } finally {
            loader.closeJar();
        }
    }
}
