package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.Identifiers;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.ClusterStatus;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerCommand;
import io.spotline.scheduler.SchedulerEvent;
import io.spotline.scheduler.cluster.ClusterScheduler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A job that makes every scheduler throw does not block the other jobs. */
class SchedulerFailureTest extends SingleMemberFixture {
    private final AtomicInteger failureCount = new AtomicInteger();

    @Test
    void failsOnlyTheJobWithWhichTheSchedulerThrows() throws Exception {
        String validJobId = group.submitJob("valid");
        String faultyJobId = group.submitJob("faulty");
        group.stopMember(0);
        group.schedulerFactory = config -> injectFailure(new ClusterScheduler(config), faultyJobId);
        group.startAllMembers();

        waitUntil(
                "the job is excluded",
                () -> group.getJob(faultyJobId).getStallReason().contains("injected failure"));
        waitUntil("the job is readmitted", () -> failureCount.get() > 3);

        assertThat(group.waitForJobEnd(faultyJobId).getFailure().getMessage())
                .contains("the scheduler fails", "injected failure");
        waitUntil(
                "no job is excluded",
                () -> group.getJob(validJobId).getStallReason().contains("0 workers"));
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            assertThat(group.waitForJobEnd(validJobId).getState()).isEqualTo(JobStates.COMPLETED);
        }
    }

    @Test
    void reportsAnExcludedBranchWhileNoSchedulerHasTheJob() throws Exception {
        String jobId = group.submitJob("faulty");
        MetadataRecord.Builder exclusion =
                MetadataRecord.newBuilder().setJobId(Identifiers.parseId(jobId));
        exclusion.getBranchFailedBuilder().getFailureBuilder().setBranchName("s8");
        group.stopMember(0);
        group.schedulerFactory = _ -> createSchedulerWithoutReports(exclusion.build());

        group.startAllMembers();

        waitUntil(
                "the report has the exclusion",
                () -> group.getJob(jobId).getFailedBranchesCount() > 0);
        assertThat(group.getJob(jobId).getFailedBranchesList())
                .containsExactly(exclusion.getBranchFailed().getFailure());
    }

    @Test
    void reportsTheShortageOfWorkersBeforeTheSchedulerHasLearnedOfIt() throws Exception {
        String jobId = group.submitJob("a");
        group.stopMember(0);
        group.schedulerFactory =
                config ->
                        filterEvents(
                                new ClusterScheduler(config),
                                event -> !(event instanceof SchedulerEvent.WorkerLost));
        group.startAllMembers();
        try (ScriptedWorker _ = connectToLeader(group, createRegistration(1))) {
            waitUntil(
                    "the job runs", () -> group.getJob(jobId).getState().equals(JobStates.RUNNING));
        }

        waitUntil(
                "the job stalls", () -> group.getJob(jobId).getStallReason().contains("0 workers"));
    }

    /** The reports that arrived during the pause are still in the sockets. */
    @Test
    void schedulesOnlyAfterTheReadDelayOfAPauseWithinABatchOfEvents() throws Exception {
        CompletableFuture<Long> pauseEndNanos = new CompletableFuture<>();
        CompletableFuture<Duration> delay = new CompletableFuture<>();
        group.stopMember(0);
        group.schedulerFactory =
                config ->
                        interceptCalls(
                                new ClusterScheduler(config),
                                (methodName, arguments) -> {
                                    if (methodName.equals("schedule") && pauseEndNanos.isDone()) {
                                        delay.complete(
                                                Duration.ofNanos(
                                                        System.nanoTime() - pauseEndNanos.join()));
                                    } else if (methodName.equals("handleEvent")
                                            && arguments[1]
                                                    instanceof SchedulerEvent.WorkerRegistered) {
                                        new CompletableFuture<>()
                                                .completeOnTimeout("", 1, TimeUnit.SECONDS)
                                                .join();
                                        pauseEndNanos.complete(System.nanoTime());
                                    }
                                    return true;
                                });
        group.startAllMembers();

        try (ScriptedWorker _ = connectToLeader(group, createRegistration(1))) {
            assertThat(delay.get(1, TimeUnit.MINUTES)).isGreaterThan(Duration.ofMillis(200));
        }
    }

    /** The scheduler only proposes {@code record}, once. */
    private static Scheduler createSchedulerWithoutReports(MetadataRecord record) {
        AtomicBoolean hasProposed = new AtomicBoolean();
        return (Scheduler)
                Proxy.newProxyInstance(
                        Scheduler.class.getClassLoader(),
                        new Class<?>[] {Scheduler.class},
                        (_, method, _) ->
                                switch (method.getName()) {
                                    case "schedule" ->
                                            hasProposed.getAndSet(true)
                                                    ? List.of()
                                                    : List.of(
                                                            new SchedulerCommand.ProposeRecords(
                                                                    List.of(record)));
                                    case "createJobReport" -> Optional.empty();
                                    case "createFleetStatus" -> ClusterStatus.getDefaultInstance();
                                    case "createWorkerStatuses" -> List.of();
                                    case "getUsableWorkerCount" -> 0;
                                    default -> null;
                                });
    }

    private Scheduler injectFailure(Scheduler scheduler, String jobId) {
        return filterEvents(
                scheduler,
                event -> {
                    if (event instanceof SchedulerEvent.RecordCommitted(var record)
                            && record.hasJobSubmitted()
                            && Identifiers.formatId(record.getJobId()).equals(jobId)) {
                        failureCount.incrementAndGet();
                        throw new IllegalStateException("injected failure");
                    }
                    return true;
                });
    }

    private static Scheduler filterEvents(Scheduler scheduler, Predicate<SchedulerEvent> filter) {
        return interceptCalls(
                scheduler,
                (methodName, arguments) ->
                        !methodName.equals("handleEvent")
                                || filter.test((SchedulerEvent) arguments[1]));
    }

    /** Drops the calls for which {@code filter} returns false. */
    private static Scheduler interceptCalls(
            Scheduler scheduler, BiPredicate<String, Object[]> filter) {
        return (Scheduler)
                Proxy.newProxyInstance(
                        Scheduler.class.getClassLoader(),
                        new Class<?>[] {Scheduler.class},
                        (_, method, arguments) ->
                                filter.test(method.getName(), arguments)
                                        ? method.invoke(scheduler, arguments)
                                        : null);
    }
}
