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
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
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
        return (Scheduler)
                Proxy.newProxyInstance(
                        Scheduler.class.getClassLoader(),
                        new Class<?>[] {Scheduler.class},
                        (_, method, arguments) -> {
                            if (method.getName().equals("handleEvent")
                                    && arguments[1]
                                            instanceof SchedulerEvent.RecordCommitted(var record)
                                    && record.hasJobSubmitted()
                                    && Identifiers.formatId(record.getJobId()).equals(jobId)) {
                                failureCount.incrementAndGet();
                                throw new IllegalStateException("injected failure");
                            }
                            return method.invoke(scheduler, arguments);
                        });
    }
}
