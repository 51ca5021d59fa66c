package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.CheckpointReleased;
import io.spotline.protocol.message.CheckpointSaved;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.protocol.message.StageReport;
import io.spotline.protocol.message.WorkerStatus;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerCommand;
import io.spotline.scheduler.SchedulerEvent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointDecisionTest {
    /** Returns the test's commands, and records the kinds of the committed records. */
    private static final class ScriptedScheduler implements Scheduler {
        final BlockingQueue<SchedulerCommand> commands = new LinkedBlockingQueue<>();
        final List<RecordCase> recordKinds = new CopyOnWriteArrayList<>();

        @Override
        public void handleEvent(long nowMicros, SchedulerEvent event) {
            if (event instanceof SchedulerEvent.RecordCommitted(MetadataRecord record)) {
                recordKinds.add(record.getRecordCase());
            }
        }

        @Override
        public List<SchedulerCommand> schedule(long nowMicros) {
            List<SchedulerCommand> drained = new ArrayList<>();
            commands.drainTo(drained);
            return drained;
        }

        @Override
        public Optional<JobReport> createJobReport(long jobId, long nowMicros) {
            return Optional.of(
                    JobReport.newBuilder()
                            .setJobId(Identifiers.formatId(jobId))
                            .setState("running")
                            .build());
        }

        @Override
        public List<WorkerStatus> createWorkerStatuses(long nowMicros) {
            return List.of();
        }
    }

    @TempDir Path directory;
    private final ScriptedScheduler scheduler = new ScriptedScheduler();
    private TestGroup group;
    private String jobId;
    private MetadataRecord baseRecord;

    @BeforeEach
    void startGroupWithJob() throws Exception {
        group = new TestGroup(directory, 1);
        group.schedulerFactory = _ -> scheduler;
        group.startAllMembers();
        jobId = group.submitJob("output");
        baseRecord = MetadataRecord.newBuilder().setJobId(Identifiers.parseId(jobId)).build();
    }

    @AfterEach
    void stopGroup() {
        group.close();
    }

    @Test
    void hidesCheckpointOfFinalReportUntilItIsInDecisionLog() throws Exception {
        JobReport.Builder end =
                JobReport.newBuilder()
                        .setState("failed")
                        .addStages(StageReport.newBuilder().setCheckpointState("pending"));

        group.store.refusesConditionalWrites = true;
        scheduler.commands.add(
                new SchedulerCommand.ProposeRecords(
                        List.of(
                                baseRecord.toBuilder()
                                        .setCheckpointSaved(CheckpointSaved.getDefaultInstance())
                                        .build(),
                                baseRecord.toBuilder().setJobEnded(end).build())));
        waitUntil("the job ends", () -> scheduler.recordKinds.contains(RecordCase.JOB_ENDED));
        JobReport stalled = group.getJob(jobId);
        assertThat(stalled.getStages(0).getCheckpointState()).isEqualTo("pending");
        assertThat(stalled.getSavedCheckpointCount()).isZero();

        group.store.refusesConditionalWrites = false;
        waitUntil("the end is logged", () -> group.getJob(jobId).getState().equals("failed"));
        assertThat(group.getJob(jobId).getStages(0).getCheckpointState()).isEqualTo("saved");
    }

    @Test
    void savesAndDeletesCheckpointsOnlyOnceTheyAreInDecisionLog() throws Exception {
        Path checkpoints = directory.resolve("store/checkpoints/" + jobId);
        Path released =
                Files.writeString(
                        Files.createDirectories(checkpoints.resolve("1")).resolve("0-1"), "old");
        Path saved =
                Files.writeString(
                        Files.createDirectories(checkpoints.resolve("10")).resolve("0-1"), "new");

        group.store.refusesConditionalWrites = true;
        scheduler.commands.add(
                new SchedulerCommand.ProposeRecords(
                        List.of(
                                baseRecord.toBuilder()
                                        .setCheckpointSaved(
                                                CheckpointSaved.newBuilder().setStageIndex(10))
                                        .build(),
                                baseRecord.toBuilder()
                                        .setCheckpointReleased(
                                                CheckpointReleased.newBuilder().setStageIndex(1))
                                        .build())));
        waitUntil(
                "the release is committed",
                () -> scheduler.recordKinds.contains(RecordCase.CHECKPOINT_RELEASED));
        waitUntil("the job stalls", () -> group.getJob(jobId).getState().equals("stalled"));
        assertThat(scheduler.recordKinds)
                .containsExactly(RecordCase.JOB_SUBMITTED, RecordCase.CHECKPOINT_RELEASED);
        assertThat(released).exists();

        group.store.refusesConditionalWrites = false;
        waitUntil(
                "the checkpoint is saved",
                () -> scheduler.recordKinds.contains(RecordCase.CHECKPOINT_SAVED));
        waitUntil("the released checkpoint is deleted", () -> Files.notExists(released));
        assertThat(saved).exists();

        group.wipeMember(0);
        scheduler.recordKinds.clear();
        group.startMember(0);
        waitUntil(
                "the recovered group has the checkpoint",
                () -> scheduler.recordKinds.contains(RecordCase.CHECKPOINT_SAVED));
    }
}
