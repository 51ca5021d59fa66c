package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A store that answers every request, but late. */
class SlowStoreTest extends SingleMemberFixture {
    private final CountDownLatch probeRelease = new CountDownLatch(1);

    @Test
    void publishesWhileTheProbeHasNoReply() throws Exception {
        group.submitJob("output");
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            waitUntil("both tasks are leased", () -> worker.tasks.size() == 2);
            group.store.writeLatency = Duration.ofSeconds(4);
            group.store.lookupListener =
                    uri -> {
                        if (uri.contains("/decisions/")) {
                            probeRelease.await();
                        }
                    };
            worker.completeTasks(2);

            waitUntil("the output exists", () -> Files.exists(directory.resolve("output")));
        } finally {
            probeRelease.countDown();
        }
        assertThat(directory.resolve("output/rows/part-00001.txt")).hasContent("1");
    }

    @Test
    void storeStaysReachableWhileOneProbeHasNoReply() throws Exception {
        String jobId = group.submitJob("output");
        AtomicInteger probeCount = new AtomicInteger();
        group.store.lookupListener =
                uri -> {
                    if (uri.contains("/decisions/")
                            && Thread.currentThread().getName().startsWith("leader-task")
                            && probeCount.incrementAndGet() == 1) {
                        probeRelease.await();
                    }
                };
        try {
            waitUntil("ten later probes have started", () -> probeCount.get() > 10);

            waitUntil(
                    "the job waits only for workers",
                    () -> group.getJob(jobId).getStallReason().contains("worker"));
        } finally {
            probeRelease.countDown();
        }
    }
}
