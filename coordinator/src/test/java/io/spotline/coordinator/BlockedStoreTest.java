package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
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
        Set<String> expectedCallerNames =
                Set.of("StoreProbe", "RestServer", "JobPublisher", "JobFinisher");
        Set<String> callerNames = ConcurrentHashMap.newKeySet();
        Set<String> methodNames = ConcurrentHashMap.newKeySet();
        Set<String> virtualThreadMethodNames = ConcurrentHashMap.newKeySet();
        group.store.callListener =
                methodName -> {
                    if (Thread.currentThread().isVirtual()) {
                        virtualThreadMethodNames.add(methodName);
                    }
                    methodNames.add(methodName);
                    expectedCallerNames.stream()
                            .filter(BlockedStoreTest::isCalledBy)
                            .forEach(callerNames::add);
                };

        String jobId = group.submitJob("output");
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            waitUntil("both tasks are leased", () -> worker.tasks.size() == 2);
            worker.completeTasks(2);
            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        }
        waitUntil(
                "all callers have called the store", () -> callerNames.equals(expectedCallerNames));
        waitUntil("the checkpoints are deleted", () -> methodNames.contains("deletePrefix"));

        assertThat(virtualThreadMethodNames).isEmpty();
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
