package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.storage.manifest.OutputLayout;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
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
    void keepsAnAttemptWhileAReachableStoreWritesTheLogSlowly() throws Exception {
        String jobId = group.submitJob("output");
        AtomicBoolean isDelayed = new AtomicBoolean();
        // Only the publication looks up the staged manifest. The next entry holds its attempt.
        group.store.lookupListener =
                uri -> {
                    if (uri.contains("/.staging-") && uri.endsWith(OutputLayout.MANIFEST_NAME)) {
                        group.store.writeLatency =
                                Duration.ofSeconds(isDelayed.getAndSet(true) ? 0 : 11);
                    }
                };
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);

            waitUntil(
                    "the job completes", () -> group.getJob(jobId).getState().equals("completed"));
        }
        assertThat(isDelayed).isTrue();
        assertThat(group.callLeader("GET", "/v1/jobs/" + jobId + "/logs").body())
                .contains("entries")
                .doesNotContain("cannot publish");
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
