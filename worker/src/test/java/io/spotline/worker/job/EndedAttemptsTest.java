package io.spotline.worker.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.spotline.protocol.message.EndedAttempt;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.SlotPeriods;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import org.junit.jupiter.api.Test;

class EndedAttemptsTest {
    @Test
    void listsTheLatestSlotPeriods() {
        EndedAttempts attempts = new EndedAttempts();
        PartitionKey key = PartitionKey.newBuilder().setJobId(7).setStageIndex(2).build();
        for (long slotMicros = 1; slotMicros <= 300; slotMicros++) {
            attempts.addSlotPeriod(key, slotMicros);
        }
        Registration.Builder registration = Registration.newBuilder();

        attempts.describeAttempts(registration);

        SlotPeriods periods = registration.getSlotPeriods(0);
        assertThat(periods.getJobId()).isEqualTo(7);
        assertThat(periods.getStageIndexesList()).hasSize(256).containsOnly(2);
        assertThat(periods.getSlotMicrosList()).startsWith(45L).endsWith(300L);
    }

    @Test
    void listsRebuildsAndFailuresButNoFirstResult() {
        WorkerEvent.Builder success = WorkerEvent.newBuilder();
        success.getTaskSucceededBuilder().getPartitionBuilder().setComputeMicros(10);
        WorkerEvent.Builder failure = WorkerEvent.newBuilder();
        failure.getTaskFailedBuilder().setKind(FailureKind.FAILURE_KIND_TASK).setComputeMicros(20);
        EndedAttempts attempts = new EndedAttempts();
        attempts.addAttempt(TaskSpec.newBuilder().setAttemptId(1).build(), success.build());
        attempts.addAttempt(
                TaskSpec.newBuilder().setAttemptId(2).setIsRebuild(true).build(), success.build());
        attempts.addAttempt(TaskSpec.newBuilder().setAttemptId(3).build(), failure.build());
        Registration.Builder registration = Registration.newBuilder();

        attempts.describeAttempts(registration);

        assertThat(registration.getEndedAttemptsList())
                .extracting(
                        EndedAttempt::getAttemptId,
                        EndedAttempt::getComputeMicros,
                        EndedAttempt::getHasSucceeded)
                .containsExactly(tuple(2L, 10L, true), tuple(3L, 20L, false));
    }
}
