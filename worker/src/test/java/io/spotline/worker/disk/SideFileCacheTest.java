package io.spotline.worker.disk;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import io.spotline.execution.pipe.SideFileSource;
import io.spotline.execution.pipe.SideFiles;
import io.spotline.worker.concurrent.WorkerLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SideFileCacheTest {
    @Test
    void deletesAnEntryWithTheLastJobThatHasUsedIt(@TempDir Path parent) throws Exception {
        WorkerLoop loop = new WorkerLoop(new EmbeddedChannel().eventLoop(), _ -> {});
        try (DataDirectory directory = new DataDirectory(parent, 1);
                PartitionStore store = new PartitionStore(loop, _ -> {}, directory, 1000)) {
            Path fileDirectory = Files.createDirectory(parent.resolve("side-files"));
            var constructor = SideFiles.class.getDeclaredConstructor(Path.class);
            constructor.setAccessible(true);
            SideFiles files = constructor.newInstance(fileDirectory);
            SideFileCache cache = new SideFileCache(loop, directory, store);
            SideFileCache.Entry entry = cache.acquireEntry(1, List.of(1L));
            assertThat(entry.getFiles((_, _) -> files)).isSameAs(files);
            cache.releaseEntry(entry);
            cache.releaseEntry(cache.acquireEntry(2, List.of(1L)));

            cache.releaseJob(1);
            assertThat(cache.acquireEntry(2, List.of(1L))).isSameAs(entry);
            cache.releaseEntry(entry);

            cache.releaseJob(2);
            waitUntil("the side files are deleted", () -> Files.notExists(fileDirectory));
        }
    }

    /** The leader compares the required size with the budget to decide whether the job fails. */
    @Test
    void reportsTheTotalSizeOfFilesThatExceedTheBudget(@TempDir Path parent) throws IOException {
        WorkerLoop loop = new WorkerLoop(new EmbeddedChannel().eventLoop(), _ -> {});
        SideFileSource.FileWriter writer =
                (_, budget) -> {
                    try {
                        while (true) {
                            budget.reserveBytes(400);
                        }
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                };
        try (DataDirectory directory = new DataDirectory(parent, 1);
                PartitionStore store = new PartitionStore(loop, _ -> {}, directory, 1000)) {
            SideFileCache.Entry entry =
                    new SideFileCache(loop, directory, store).acquireEntry(1, List.of(1L));

            assertThatThrownBy(() -> entry.getFiles(writer))
                    .cause()
                    .asInstanceOf(InstanceOfAssertFactories.type(DiskBudgetException.class))
                    .returns(1200L, DiskBudgetException::getRequiredBytes);
        }
    }
}
