package io.spotline.genomics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.FileSplit;
import io.spotline.api.SplitInputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ReferenceSequencesTest {
    private static final int LARGE_HEADER_BYTES = 2 << 20;

    private record FirstFile(int laterFileCount) implements FileSplit {
        @Override
        public List<FileSplit> listLaterFiles() {
            return Collections.nCopies(
                    laterFileCount,
                    new InMemorySplit(new byte[LARGE_HEADER_BYTES], 0, LARGE_HEADER_BYTES));
        }

        @Override
        public String getFileName() {
            return "first";
        }

        @Override
        public boolean isFirst() {
            return true;
        }

        @Override
        public boolean isWholeFile() {
            return true;
        }

        @Override
        public FileSplit getWholeFile() {
            return this;
        }

        @Override
        public SplitInputStream openContent() {
            throw new UnsupportedOperationException("only the later files are read");
        }
    }

    @Test
    void readsLaterHeadersConcurrently() {
        int fileCount = 8;
        AtomicInteger startedCount = new AtomicInteger();
        CompletableFuture<Boolean> areAllStarted =
                new CompletableFuture<Boolean>().orTimeout(30, TimeUnit.SECONDS);
        HeaderReader<ReferenceSequences> reader =
                _ -> {
                    int number = startedCount.incrementAndGet();
                    if (number == fileCount) {
                        areAllStarted.complete(true);
                    }
                    areAllStarted.join();
                    ReferenceSequences references = new ReferenceSequences();
                    references.addContig("chr1", number);
                    return references;
                };
        assertThatThrownBy(
                        () ->
                                ReferenceSequences.compareLaterFiles(
                                        new FirstFile(fileCount), reader, "SamFormat"))
                .hasMessageContaining("contig chr1 has length");
    }

    @Test
    void readsLargeHeadersInSequence() throws IOException {
        List<Thread> threads = new CopyOnWriteArrayList<>();
        HeaderReader<ReferenceSequences> reader =
                file -> {
                    try (SplitInputStream content = file.openContent()) {
                        content.skipNBytes(LARGE_HEADER_BYTES);
                    }
                    threads.add(Thread.currentThread());
                    return new ReferenceSequences();
                };

        ReferenceSequences.compareLaterFiles(new FirstFile(3), reader, "SamFormat");

        assertThat(threads).hasSize(3).containsOnly(Thread.currentThread());
    }

    @Test
    void rethrowsFailureOfStore() {
        IOException failure = new IOException("connection reset");
        HeaderReader<ReferenceSequences> reader =
                _ -> {
                    throw failure;
                };
        assertThatThrownBy(
                        () ->
                                ReferenceSequences.compareLaterFiles(
                                        new FirstFile(100), reader, "SamFormat"))
                .isSameAs(failure);
    }
}
