package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A file operation on a blocked mount keeps the carrier of a virtual thread, so one such operation
 * per core would stop all virtual threads.
 */
class BlockedStoreTest extends SingleMemberFixture {
    @Test
    void callsStoreOnlyOnPlatformThreads() throws Exception {
        Set<String> virtualThreadUris = ConcurrentHashMap.newKeySet();
        Set<String> callerNames = ConcurrentHashMap.newKeySet();
        group.store.lookupListener =
                uri -> {
                    if (Thread.currentThread().isVirtual()) {
                        virtualThreadUris.add(uri);
                    }
                    Stream.of("StoreProbe", "RestServer")
                            .filter(BlockedStoreTest::isCalledBy)
                            .forEach(callerNames::add);
                };

        group.submitJob("output");
        waitUntil("a probe and a request have called the store", () -> callerNames.size() == 2);

        assertThat(virtualThreadUris).isEmpty();
    }

    @Test
    void limitsThreadsOfBlockedStoreProbes() throws Exception {
        CountDownLatch mountLatch = new CountDownLatch(1);
        AtomicInteger blockedProbeCount = new AtomicInteger();
        group.store.lookupListener =
                _ -> {
                    if (isCalledBy("RestServer") && blockedProbeCount.incrementAndGet() <= 16) {
                        mountLatch.await();
                    }
                };
        try (ExecutorService clients = Executors.newCachedThreadPool()) {
            try {
                for (int probeCount = 1; probeCount <= 16; probeCount++) {
                    int expectedCount = probeCount;
                    var _ = clients.submit(this::requestProbe);
                    waitUntil("the probe blocks", () -> blockedProbeCount.get() >= expectedCount);
                }
                assertThat(requestProbe()).isEqualTo(503);
            } finally {
                mountLatch.countDown();
            }
        }
        waitUntil("a probe succeeds", () -> requestProbe() == 200);
    }

    private int requestProbe() throws Exception {
        return group.callLeader("POST", "/v1/store-probe").statusCode();
    }

    private static boolean isCalledBy(String className) {
        return Stream.of(Thread.currentThread().getStackTrace())
                .anyMatch(frame -> frame.getClassName().endsWith("." + className));
    }
}
