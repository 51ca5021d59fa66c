package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.SubmitRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A file operation on a blocked mount keeps the carrier of a virtual thread, so one such operation
 * per core would stop all virtual threads.
 */
class BlockedStoreTest extends SingleMemberFixture {
    /** Exceeds the 3 s after which a leader reports a silent store as unreachable. */
    private static final Duration BLOCK_DURATION = Duration.ofSeconds(5);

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
        assertThat(callWithBlockedProbes(this::requestProbe)).isEqualTo(503);
        waitUntil("a probe succeeds", () -> requestProbe() == 200);
    }

    @Test
    void probesAReplacedMountWhileEarlierProbesBlock() throws Exception {
        int statusCode =
                callWithBlockedProbes(
                        () -> {
                            Thread.sleep(BLOCK_DURATION);
                            return requestProbe();
                        });

        assertThat(statusCode).isEqualTo(200);
    }

    @Test
    void logsDecisionsAfterAMountIsReplacedWithoutEndingItsCalls() throws Exception {
        String jobId = group.submitJob("output");
        CompletableFuture<Boolean> testEnd = new CompletableFuture<>();
        AtomicInteger blockedProbeCount = new AtomicInteger();
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            waitUntil("both tasks are leased", () -> worker.tasks.size() == 2);
            group.store.callListener =
                    _ -> {
                        blockedProbeCount.addAndGet(isCalledBy("StoreProbe") ? 1 : 0);
                        if (isCalledBy("DecisionWriter")) {
                            testEnd.join();
                        }
                    };
            worker.completeTasks(2);
            waitUntil("all probes block", () -> blockedProbeCount.get() >= 16);
            group.store.callListener = _ -> {};

            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        } finally {
            testEnd.complete(true);
        }
    }

    @Test
    void reportsAStallWhileTheOutputMountBlocks() throws Exception {
        String jobId = group.submitJob("output");
        CompletableFuture<Boolean> mountResumption = new CompletableFuture<>();
        AtomicInteger blockedCallCount = new AtomicInteger();
        group.store.callListener =
                _ -> {
                    if (isCalledBy("JobPublisher")) {
                        blockedCallCount.incrementAndGet();
                        mountResumption.join();
                    }
                };
        String stallReason;
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            waitUntil("both tasks are leased", () -> worker.tasks.size() == 2);
            worker.completeTasks(2);
            waitUntil("the commit blocks", () -> blockedCallCount.get() > 0);
            Thread.sleep(BLOCK_DURATION);
            stallReason = group.getJob(jobId).getStallReason();
        } finally {
            mountResumption.complete(true);
        }
        // The publication must end before the deletion of the temporary directory.
        assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");

        assertThat(stallReason).contains("the output");
    }

    @Test
    void servesOtherRoutesWhileSubmissionsBlock() throws Exception {
        SubmitRequest.Builder request = group.createRequest("output");
        CountDownLatch mountLatch = new CountDownLatch(1);
        AtomicInteger blockedCount = new AtomicInteger();
        group.store.lookupListener =
                _ -> {
                    if (isCalledBy("SubmissionPlanner")) {
                        blockedCount.incrementAndGet();
                        mountLatch.await();
                    }
                };
        SubmitRequest body = request.build();
        List<Future<String>> jobIds = new ArrayList<>();
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                while (jobIds.size() < 50) {
                    jobIds.add(clients.submit(() -> group.submitJob(body.toBuilder())));
                }
                waitUntil("the route has no free thread", () -> blockedCount.get() >= 32);

                assertThat(group.listJobIds()).isEmpty();
                assertThat(blockedCount).hasValue(32);
            } finally {
                mountLatch.countDown();
            }
        }
        for (Future<String> jobId : jobIds) {
            assertThat(group.listJobIds()).containsExactly(jobId.get());
        }
    }

    /** Calls {@code request} while 16 probes block. Later probes reach the store. */
    private int callWithBlockedProbes(Callable<Integer> request) throws Exception {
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
                return request.call();
            } finally {
                mountLatch.countDown();
            }
        }
    }

    private int requestProbe() throws Exception {
        return group.callLeader("POST", "/v1/store-probe").statusCode();
    }

    private static boolean isCalledBy(String className) {
        return Stream.of(Thread.currentThread().getStackTrace())
                .anyMatch(frame -> frame.getClassName().endsWith("." + className));
    }
}
