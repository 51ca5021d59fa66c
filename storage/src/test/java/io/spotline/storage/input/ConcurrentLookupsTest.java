package io.spotline.storage.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConcurrentLookupsTest {
    private static final String PARENT_URI = "s3://lab/samples/";

    @Test
    void listsTheDirectoriesOfAnS3GlobConcurrently() throws IOException {
        List<String> directoryUris =
                listIndexes(20).stream().map(index -> PARENT_URI + (100 + index) + "/").toList();
        CountDownLatch startedListings = new CountDownLatch(directoryUris.size());
        ObjectStore store =
                (ObjectStore)
                        Proxy.newProxyInstance(
                                getClass().getClassLoader(),
                                new Class<?>[] {ObjectStore.class},
                                (_, method, arguments) -> {
                                    if (method.getName().equals("findObject")) {
                                        return Optional.empty();
                                    }
                                    if (arguments[0].equals(PARENT_URI)) {
                                        return new ListPage(List.of(), directoryUris, null);
                                    }
                                    startedListings.countDown();
                                    awaitLatch(startedListings);
                                    return new ListPage(
                                            List.of(
                                                    new ObjectInfo(
                                                            arguments[0] + "a.fastq", 1, "etag")),
                                            List.of(),
                                            null);
                                });

        assertThat(Globs.expandGlob(store, PARENT_URI + "*/*.fastq"))
                .map(ObjectInfo::uri)
                .isEqualTo(directoryUris.stream().map(uri -> uri + "a.fastq").toList());
    }

    @Test
    void throwsTheFailureOfTheFirstItem() {
        CountDownLatch laterFailure = new CountDownLatch(1);

        assertThatThrownBy(
                        () ->
                                ConcurrentLookups.lookUpAll(
                                        listIndexes(2),
                                        index -> {
                                            if (index == 0) {
                                                awaitLatch(laterFailure);
                                            }
                                            laterFailure.countDown();
                                            throw new IOException("item " + index);
                                        }))
                .hasMessage("item 0");
    }

    @Test
    void boundsTheThreadsOfNestedCalls() throws IOException {
        AtomicInteger runningCount = new AtomicInteger();
        AtomicInteger finishedCount = new AtomicInteger();

        ConcurrentLookups.lookUpAll(
                listIndexes(100),
                _ ->
                        ConcurrentLookups.lookUpAll(
                                listIndexes(20),
                                _ -> {
                                    assertThat(runningCount.incrementAndGet())
                                            .isLessThanOrEqualTo(
                                                    ConcurrentLookups.MAX_THREAD_COUNT + 1);
                                    LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
                                    runningCount.decrementAndGet();
                                    finishedCount.incrementAndGet();
                                }));

        assertThat(finishedCount).hasValue(2000);
    }

    private static List<Integer> listIndexes(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    private static void awaitLatch(CountDownLatch latch) throws InterruptedIOException {
        try {
            assertThat(latch.await(1, TimeUnit.MINUTES)).as("whether the lookups overlap").isTrue();
        } catch (InterruptedException _) {
            throw new InterruptedIOException();
        }
    }
}
