package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.SubmitRequest;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerEvent;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Submissions, cancellations and commits while the store is unreachable. */
class StoreOutageTest extends SingleMemberFixture {
    @Test
    void publishesAfterStoreOutageAndRestart() throws Exception {
        AtomicBoolean isCommitDecided = new AtomicBoolean();
        group.stopMember(0);
        group.schedulerFactory =
                group.schedulerFactory.andThen(
                        scheduler -> observeCommit(scheduler, isCommitDecided));
        group.startAllMembers();
        String jobId = group.submitJob("output");
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            waitUntil("both tasks are leased", () -> worker.tasks.size() == 2);
            group.store.refusesConditionalWrites = true;
            worker.completeTasks(2);
            waitUntil("the commit is decided", isCommitDecided::get);
            group.store.isDown = true;
            group.store.refusesConditionalWrites = false;
            waitUntil(
                    "the job stalls", () -> group.getJob(jobId).getStallReason().contains("store"));
        }
        assertError(group.cancelJob(jobId), "store_unreachable", "decision log");
        group.stopMember(0);
        group.startMember(0);
        // The new leader cannot know whether its state is outdated.
        for (String path : List.of("/v1/jobs", "/v1/jobs/" + jobId, "/v1/jobs/0123456789abcdef")) {
            assertError(group.callLeader("GET", path), "store_unreachable", "stalled");
        }
        assertThat(group.callLeader("GET", "/metrics").statusCode()).isEqualTo(200);
        assertThat(directory.resolve("output")).doesNotExist();

        group.store.lostReplyCount.set(2);
        group.store.isDown = false;
        waitUntil(
                "the leader has read the log",
                () -> group.callLeader("GET", "/v1/jobs").statusCode() == 200);
        assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        assertError(group.cancelJob(jobId), "not_cancellable", "completed");
        assertThat(directory.resolve("output/rows/part-00000.txt")).hasContent("0");
    }

    @Test
    void publishesAfterOutageThatBeginsAsTheLastTasksFinish() throws Exception {
        String jobId = group.submitJob("output");
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            waitUntil("both tasks are leased", () -> worker.tasks.size() == 2);
            group.store.isDown = true;
            worker.completeTasks(2);
            waitUntil("the job stalls", () -> !group.getJob(jobId).getStallReason().isEmpty());
            assertThat(directory.resolve("output")).doesNotExist();

            group.store.isDown = false;

            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        }
        assertThat(directory.resolve("output/rows/part-00000.txt")).hasContent("0");
        assertThat(directory.resolve("output/rows/part-00001.txt")).hasContent("1");
    }

    private static Scheduler observeCommit(Scheduler scheduler, AtomicBoolean isCommitDecided) {
        return (Scheduler)
                Proxy.newProxyInstance(
                        Scheduler.class.getClassLoader(),
                        new Class<?>[] {Scheduler.class},
                        (_, method, arguments) -> {
                            if (method.getName().equals("handleEvent")
                                    && arguments[1] instanceof SchedulerEvent.RecordCommitted event
                                    && event.record().hasCommitDecided()) {
                                isCommitDecided.set(true);
                            }
                            return method.invoke(scheduler, arguments);
                        });
    }

    @Test
    void showsNoSubmissionOrEndThatARecoveryWouldRevoke() throws Exception {
        String jobId = group.submitJob("output");
        SubmitRequest.Builder unlogged = group.createRequest("unlogged");
        group.store.refusesConditionalWrites = true;

        assertError(group.postJob(unlogged), "store_unreachable", "decision log");
        assertError(
                group.postJob(unlogged.clone().setIdempotencyKey("other")),
                "store_unreachable",
                "decision log");
        assertError(group.cancelJob(jobId), "store_unreachable", "decision log");

        assertThat(group.listJobIds()).containsExactly(jobId);
        assertThat(group.getJob(jobId).getState()).isEqualTo("stalled");
        group.store.refusesConditionalWrites = false;
        waitUntil(
                "the cancellation is logged",
                () -> group.getJob(jobId).getState().equals("cancelled"));
        assertThat(group.listJobIds()).hasSize(2);
    }

    /** No leader could delete the uploads of a job that a recovery has dropped. */
    @Test
    void startsNoJobBeforeItsSubmissionIsLogged() throws Exception {
        SubmitRequest.Builder request = group.createRequest("output");
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            group.store.refusesConditionalWrites = true;

            assertError(group.postJob(request), "store_unreachable", "decision log");

            assertThat(worker.messages).allMatch(message -> message.getTasksCount() == 0);
            group.store.refusesConditionalWrites = false;
            worker.completeTasks(2);
            assertThat(group.waitForJobEnd(group.submitJob(request)).getState())
                    .isEqualTo("completed");
        }
    }

    @Test
    void keepsWallTimeWhileTheEndIsUnlogged() throws Exception {
        String jobId = group.submitJob("output");
        group.store.refusesConditionalWrites = true;
        double loggedSeconds = group.getJob(jobId).getWallSeconds();
        waitUntil(
                "the wall time advances",
                () -> group.getJob(jobId).getWallSeconds() > loggedSeconds);
        double wallSeconds = group.getJob(jobId).getWallSeconds();

        assertError(group.cancelJob(jobId), "store_unreachable", "decision log");

        assertThat(group.getJob(jobId).getWallSeconds()).isGreaterThanOrEqualTo(wallSeconds);
    }

    /** A reply can overtake the commit of an end, so any lower value could be a decrease. */
    @Test
    void advancesWallTimeUpToAnUnloggedEnd() throws Exception {
        String jobId = group.submitJob("output");
        group.store.refusesConditionalWrites = true;
        assertError(group.cancelJob(jobId), "store_unreachable", "decision log");
        long endNanos = System.nanoTime();
        waitUntil("the end is 2 s old", () -> System.nanoTime() - endNanos > 2e9);

        double wallSeconds = group.getJob(jobId).getWallSeconds();

        group.store.refusesConditionalWrites = false;
        waitUntil("the end is logged", () -> group.getJob(jobId).getState().equals("cancelled"));
        assertThat(group.getJob(jobId).getWallSeconds()).isEqualTo(wallSeconds);
    }

    @Test
    @ExpectedToFail("A recovery could lower a billed time that is not in the decision log.")
    void advancesBilledTime() throws Exception {
        String jobId = group.submitJob("output");
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.tasks.take();
            group.store.isDown = true;
            double startSeconds = group.getJob(jobId).getWallSeconds();

            waitUntil(
                    "the outage has lasted for 4 s",
                    () -> group.getJob(jobId).getWallSeconds() > startSeconds + 4);

            assertThat(group.getJob(jobId).getAccountedWallSeconds())
                    .isGreaterThan(startSeconds + 2);
        }
    }

    @Test
    @ExpectedToFail("Without the store, a leader cannot distinguish a fence from an outage.")
    void reportsNoJobAfterAnUnnoticedFence() throws Exception {
        String jobId = group.submitJob("output");
        group.store.isDown = true;
        waitUntil("the job stalls", () -> group.getJob(jobId).getStallReason().contains("store"));

        Coordinator.recoverGroup(group.getStoreUri());

        assertThat(group.callLeader("GET", "/v1/jobs/" + jobId).statusCode()).isEqualTo(503);
    }

    @Test
    void deniesNoJobWhileAFenceCouldBeUnnoticed() throws Exception {
        assertThat(group.listJobIds()).isEmpty();
        group.store.isDown = true;

        for (String path :
                List.of(
                        "/v1/jobs",
                        "/v1/jobs/0000000000000001",
                        "/v1/jobs/0000000000000001/attempts")) {
            assertError(group.callLeader("GET", path), "store_unreachable", "knows all jobs");
        }
    }
}
