package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.coordinator.TestGroup.parseReply;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.submission.SizeLimits;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.transport.MessageCodec;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.cluster.ClusterScheduler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An accepted job, from the reservation of its output to the publication. */
class JobLifecycleTest extends SingleMemberFixture {
    @Test
    void publishesOutputAndDeletesTemporaryData() throws Exception {
        String jobId = group.submitJob("output");
        Path checkpoint =
                Files.createDirectories(directory.resolve("store/checkpoints/" + jobId + "/0"));
        Files.writeString(checkpoint.resolve("0-1"), "partition");
        assertThat(group.getJob(jobId).getState()).isEqualTo("stalled");

        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            JobReport report = group.waitForJobEnd(jobId);
            assertThat(report.getState()).isEqualTo("completed");
            assertThat(report.getLeaderChangeCount()).isZero();
            assertThat(group.callLeader("GET", "/metrics").body())
                    .contains("spotline_leader 1.0", "spotline_jobs{state=\"completed\"} 1.0");
        }

        waitUntil(
                "the temporary data is deleted",
                () ->
                        Files.notExists(checkpoint)
                                && Files.notExists(directory.resolve(".spotline-" + jobId)));
        assertThat(directory.resolve("output/rows/part-00000.txt")).hasContent("0");
        assertThat(group.submitJob("output")).isEqualTo(jobId);
        assertError(
                group.postJob(group.createRequest("output").setIdempotencyKey("other")),
                "output_exists",
                "output");
        assertError(group.cancelJob(jobId), "not_cancellable", "completed");
    }

    @Test
    void reservesOutputUntilJobEnds() throws Exception {
        String jobId = group.submitJob("outputs/a");

        for (String path : List.of("outputs/a", "outputs/a/b", "outputs")) {
            assertError(
                    group.postJob(group.createRequest(path).setIdempotencyKey("")),
                    "output_reserved",
                    jobId);
        }
        for (int count = 0; count < 2; count++) {
            assertThat(parseReply(group.cancelJob(jobId), JobReport.newBuilder()).getState())
                    .isEqualTo("cancelled");
        }
        String laterJobId = group.submitJob(group.createRequest("outputs/a").setIdempotencyKey(""));
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            assertThat(group.waitForJobEnd(laterJobId).getState()).isEqualTo("completed");
        }
        assertThat(directory.resolve("outputs/a/rows/part-00001.txt")).hasContent("1");
    }

    @Test
    void failsJobWhoseOutputWasWrittenByAnotherProgram() throws Exception {
        String jobId = group.submitJob("output");
        Path foreignFile =
                Files.writeString(
                        Files.createDirectory(directory.resolve("output")).resolve("notes"),
                        "mine");

        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            JobReport report = group.waitForJobEnd(jobId);
            assertThat(report.getState()).isEqualTo("failed");
            assertThat(report.getFailure().getMessage()).contains("already exists");
        }
        assertThat(foreignFile).hasContent("mine");
    }

    @Test
    void startsJobsThatTogetherExceedTheMessageLimit() throws Exception {
        // Jobs of this size are evicted as soon as they are cleaned.
        group.cleanupDelays = List.of(Duration.ofHours(1));
        group.stopMember(0);
        // The scripted worker sends no heartbeat while it decodes a job, and never reconnects.
        group.startMember(0, Duration.ofMinutes(1), CoordinatorConfig.DEFAULT_ELECTION_TIMEOUT);
        group.waitUntilAllMembersVote();
        int paddingBytes = SizeLimits.MAX_REQUEST_BYTES - 4096;
        int jobCount = MessageCodec.MAX_FRAME_BYTES / paddingBytes + 1;
        for (int index = 0; index < jobCount; index++) {
            group.submitJob(
                    group.createRequest("output-" + index)
                            .putArguments("padding", "x".repeat(paddingBytes)));
        }

        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2 * jobCount);
            for (String jobId : group.listJobIds()) {
                assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {34, 39, 80, 200})
    void completesJobWhateverTheLengthOfItsOutputName(int length) throws Exception {
        String jobId = group.submitJob("o".repeat(length));
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);

            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        }
    }

    @Test
    void keepsItsTenureAfterUncheckedExceptionsInACleanupAndAPublication() throws Exception {
        String cancelledJobId = group.submitJob("cancelled");
        String jobId = group.submitJob("output");
        AtomicBoolean hasThrown = new AtomicBoolean();
        group.store.callListener =
                methodName -> {
                    if (methodName.equals("deletePrefix") && !hasThrown.getAndSet(true)) {
                        throw new IllegalStateException("cleanup defect");
                    }
                };
        group.store.lookupListener =
                uri -> {
                    if (uri.contains("/.staging-")) {
                        throw new IllegalStateException("publication defect");
                    }
                };
        group.cancelJob(cancelledJobId);
        waitUntil("the cleanup has thrown", hasThrown::get);

        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            waitUntil(
                    "the job is stalled with the exception",
                    () -> group.getJob(jobId).getStallReason().contains("publication defect"));
            group.store.lookupListener = _ -> {};

            JobReport report = group.waitForJobEnd(jobId);
            assertThat(report.getState()).isEqualTo("completed");
            assertThat(report.getLeaderChangeCount()).isZero();
        }
    }

    @Test
    void publishesNoOutputAgainThatAUserHasMoved() throws Exception {
        group.cleanupDelays = List.of(Duration.ofHours(1));
        group.stopMember(0);
        group.startAllMembers();
        String jobId = group.submitJob("output");
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        }
        group.stopMember(0);
        Files.move(directory.resolve("output"), directory.resolve("moved"));

        group.cleanupDelays = List.of(Duration.ZERO);
        group.startAllMembers();
        waitUntil(
                "the attempts are deleted",
                () ->
                        Stream.of(directory.toFile().list())
                                .noneMatch(name -> name.startsWith(".spotline-")));

        assertThat(directory.resolve("output")).doesNotExist();
        assertThat(directory.resolve("moved/rows/part-00001.txt")).hasContent("1");
    }

    @Test
    void reportsNoLowerTimesAfterLosingTheLeaderAndTheWorker() throws Exception {
        String jobId = group.submitJob("output");
        JobReport before;
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            waitUntil("a task is leased", () -> !worker.tasks.isEmpty());
            waitUntil(
                    "the worker is billed", () -> group.getJob(jobId).getBilledWorkerSeconds() > 0);
            before = group.getJob(jobId);
            group.stopMember(0);
        }

        group.startAllMembers();

        JobReport after = group.getJob(jobId);
        assertThat(after.getBilledWorkerSeconds())
                .isGreaterThanOrEqualTo(before.getBilledWorkerSeconds());
        assertThat(after.getComputeSeconds()).isGreaterThanOrEqualTo(before.getComputeSeconds());
    }

    @Test
    void reportsNoLowerTimesAfterRecovery() throws Exception {
        String jobId = group.submitJob("output");
        waitUntil("the job is 2 s old", () -> group.getJob(jobId).getWallSeconds() >= 2);
        JobReport before = group.getJob(jobId);
        group.wipeMember(0);

        Coordinator.recoverGroup(group.getStoreUri());
        group.startAllMembers();

        assertThat(group.getJob(jobId).getWallSeconds())
                .isGreaterThanOrEqualTo(before.getWallSeconds());
    }

    @Test
    void listsAllJobsAtOneInstantOfTheScheduler() throws Exception {
        for (int index = 0; index < 20; index++) {
            group.submitJob("output-" + index);
        }
        Set<Object> reportTimesMicros = ConcurrentHashMap.newKeySet();
        group.schedulerFactory =
                config -> {
                    Scheduler scheduler = new ClusterScheduler(config);
                    return (Scheduler)
                            Proxy.newProxyInstance(
                                    getClass().getClassLoader(),
                                    new Class<?>[] {Scheduler.class},
                                    (_, method, arguments) -> {
                                        if (method.getName().equals("createJobReport")) {
                                            reportTimesMicros.add(arguments[1]);
                                        }
                                        return method.invoke(scheduler, arguments);
                                    });
                };
        group.stopMember(0);
        group.startAllMembers();

        assertThat(group.listJobIds()).hasSize(20);
        assertThat(reportTimesMicros).hasSize(1);
    }
}
