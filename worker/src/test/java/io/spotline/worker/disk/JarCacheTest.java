package io.spotline.worker.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JarCacheTest {
    @Test
    void deletesAJarWithTheLastJobThatHasUsedIt(@TempDir Path parent) throws IOException {
        try (DataDirectory directory = new DataDirectory(parent, 1)) {
            Path jar = Files.writeString(parent.resolve("first.jar"), "content");
            JarCache cache = new JarCache(directory);
            cache.addJar(1, "hash", jar);
            assertThat(cache.linkJar(2, "hash", parent.resolve("second.jar"))).isTrue();
            Files.delete(parent.resolve("second.jar"));

            cache.releaseJob(1);
            assertThat(Files.getAttribute(jar, "unix:nlink")).isEqualTo(2);

            cache.releaseJob(2);
            assertThat(Files.getAttribute(jar, "unix:nlink")).isEqualTo(1);
            assertThat(cache.openJar("hash")).isNull();
        }
    }
}
