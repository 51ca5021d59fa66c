package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.AttemptPieces;
import io.spotline.protocol.message.CheckpointReleased;
import io.spotline.protocol.message.CommittedOutput;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.WorkerStatus;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerCommand;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.scheduler.SchedulerEvent;
import io.spotline.scheduler.cluster.ClusterScheduler;
import io.spotline.testbed.trace.TraceEvent;
import io.spotline.testbed.trace.TraceEvent.Kind;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shows that the checks can fail, by altering what the production scheduler sends or receives. */
class InvariantCheckerTest {
    private static final class FaultyScheduler implements Scheduler {
        private final Scheduler delegate;
        private final UnaryOperator<SchedulerEvent> eventFault;
        private final UnaryOperator<SchedulerCommand> commandFault;

        FaultyScheduler(
                SchedulerConfig config,
                UnaryOperator<SchedulerEvent> eventFault,
                UnaryOperator<SchedulerCommand> commandFault) {
            delegate = new ClusterScheduler(config);
            this.eventFault = eventFault;
            this.commandFault = commandFault;
        }

        @Override
        public void handleEvent(long nowMicros, SchedulerEvent event) {
            delegate.handleEvent(nowMicros, eventFault.apply(event));
        }

        @Override
        public List<SchedulerCommand> schedule(long nowMicros) {
            return delegate.schedule(nowMicros).stream().map(commandFault).toList();
        }

        @Override
        public Optional<JobReport> createJobReport(long jobId, long nowMicros) {
            return delegate.createJobReport(jobId, nowMicros)
                    .map(report -> report.toBuilder().setState(JobStates.RUNNING).build());
        }

        @Override
        public List<WorkerStatus> createWorkerStatuses(long nowMicros) {
            return delegate.createWorkerStatuses(nowMicros);
        }
    }

    private static final Scenario DIVIDED_CHAIN = DivisionSimulationTest.createUnevenChain(10_000);
    private static final Scenario CHECKPOINTED_CHAIN =
            SimulationTest.createChain(
                    PolicyKind.CHECKPOINT_ALL, new TraceEvent(45, Kind.REVOKE, 0, 0));

    @Test
    void detectsMissingJobStart() {
        assertMessageViolation("before JobStart", LeaderMessage.Builder::clearStartedJobs);
    }

    @Test
    void detectsMissingLocationTable() {
        assertMessageViolation("no location table", LeaderMessage.Builder::clearLocations);
    }

    @Test
    void detectsFilesLeftAfterTheJob() {
        assertMessageViolation(
                "after all jobs have ended", LeaderMessage.Builder::clearEndedJobIds);
    }

    @Test
    void detectsTableWithAnotherDigest() {
        assertMessageViolation(
                "differs from its committed digests",
                message ->
                        message.getLocationsBuilderList().forEach(table -> table.setDigests(0, 1)));
    }

    @Test
    void detectsRestoreOfAnUnrecordedObject() {
        assertMessageViolation(
                "not in a saved, unreleased checkpoint",
                message ->
                        message.getTransfersBuilderList()
                                .forEach(transfer -> transfer.setObjectId(1)));
    }

    @Test
    void detectsTaskBeforeItsInputIsCommitted() {
        assertMessageViolation(
                "before stage_completed of its inputs",
                message ->
                        message.getTasksBuilderList()
                                .forEach(
                                        task ->
                                                task.addInputs(InputRange.getDefaultInstance())
                                                        .getKeyBuilder()
                                                        .setStageIndex(1)));
    }

    @Test
    void detectsRerunBehindASavedCheckpoint() {
        assertMessageViolation(
                "reruns although saved checkpoints",
                message ->
                        message.getTasksBuilderList().stream()
                                .filter(task -> task.getKey().getStageIndex() == 3)
                                .forEach(
                                        task ->
                                                task.clearInputs()
                                                        .getKeyBuilder()
                                                        .setStageIndex(0)));
    }

    @Test
    void detectsCheckpointWithAnAbsentObject() {
        assertRecordViolation(
                "absent or has another digest",
                MetadataRecord::hasCheckpointSaved,
                record -> record.getCheckpointSavedBuilder().setObjectIds(0, 1));
    }

    @Test
    void detectsEarlyRelease() {
        assertRecordViolation(
                "released before newer ones",
                record -> record.getCheckpointSaved().getStageIndex() == 1,
                record ->
                        record.setCheckpointReleased(
                                CheckpointReleased.newBuilder().setStageIndex(0)));
    }

    @Test
    void detectsCommitWithADuplicatePart() {
        assertRecordViolation(
                "absent or has another digest",
                MetadataRecord::hasCommitDecided,
                record -> {
                    CommittedOutput.Builder output =
                            record.getCommitDecidedBuilder().getOutputsBuilder(0);
                    output.setObjectIds(1, output.getObjectIds(0));
                });
    }

    @Test
    void detectsFailureWithoutACause() {
        assertRecordViolation(
                "without a fault of its own",
                MetadataRecord::hasCommitDecided,
                record -> record.setJobEnded(JobReport.newBuilder().setState(JobStates.FAILED)));
    }

    @Test
    void detectsRerunAfterFailover() {
        assertViolation(
                "reruns after a failover",
                SimulationTest.createChain(
                        PolicyKind.LINEAGE, new TraceEvent(35, Kind.KILL_LEADER, 0, 300)),
                event ->
                        event instanceof SchedulerEvent.WorkerRegistered(Registration registration)
                                ? new SchedulerEvent.WorkerRegistered(
                                        registration.toBuilder().clearPartitions().build())
                                : event,
                UnaryOperator.identity());
    }

    @Test
    void detectsUnreportedStall() {
        TraceEvent[] revocations =
                IntStream.range(0, 8)
                        .mapToObj(slot -> new TraceEvent(30, Kind.REVOKE, slot, 0))
                        .toArray(TraceEvent[]::new);
        assertViolation(
                "reported as running",
                SimulationTest.createChain(PolicyKind.LINEAGE, revocations),
                UnaryOperator.identity(),
                UnaryOperator.identity());
    }

    @Test
    void detectsRunningJobWithoutProgress() {
        assertMessageViolation("running without progress", LeaderMessage.Builder::clearTasks);
    }

    @Test
    void detectsPiecesThatDoNotFollowTheHead() {
        assertPieceViolation(
                "does not continue the output",
                pieces -> pieces.setFirstPosition(pieces.getFirstPosition() - 1));
    }

    @Test
    void detectsPieceTimeThatIsCountedTwice() {
        assertPieceViolation(
                "count each piece once",
                pieces -> pieces.setComputeMicros(2 * pieces.getComputeMicros()));
    }

    @Test
    void detectsPieceOnAWorkerThatNeverHeldIt() {
        assertPieceViolation(
                "has never held it",
                pieces -> pieces.getPiecesBuilder().getPeersBuilder(0).setWorkerId(99));
    }

    @Test
    void detectsPiecesLeftAfterTheirTask() {
        assertMessageViolation(
                "stays on a worker", DIVIDED_CHAIN, LeaderMessage.Builder::clearDeletedPartitions);
    }

    private static void assertPieceViolation(
            String expectedMessage, Consumer<AttemptPieces.Builder> fault) {
        assertMessageViolation(
                expectedMessage,
                DIVIDED_CHAIN,
                message -> message.getAttemptPiecesBuilderList().forEach(fault));
    }

    private static void assertMessageViolation(
            String expectedMessage, Consumer<LeaderMessage.Builder> fault) {
        assertMessageViolation(expectedMessage, CHECKPOINTED_CHAIN, fault);
    }

    private static void assertMessageViolation(
            String expectedMessage, Scenario scenario, Consumer<LeaderMessage.Builder> fault) {
        assertViolation(
                expectedMessage,
                scenario,
                UnaryOperator.identity(),
                command -> {
                    if (!(command instanceof SchedulerCommand.SendMessage send)) {
                        return command;
                    }
                    LeaderMessage.Builder message = send.message().toBuilder();
                    fault.accept(message);
                    return new SchedulerCommand.SendMessage(
                            send.workerId(), message.build(), send.isUrgent());
                });
    }

    private static void assertRecordViolation(
            String expectedMessage,
            Predicate<MetadataRecord> isTarget,
            Consumer<MetadataRecord.Builder> fault) {
        UnaryOperator<MetadataRecord> alterRecord =
                record -> {
                    MetadataRecord.Builder builder = record.toBuilder();
                    if (isTarget.test(record)) {
                        fault.accept(builder);
                    }
                    return builder.build();
                };
        assertViolation(
                expectedMessage,
                CHECKPOINTED_CHAIN,
                UnaryOperator.identity(),
                command ->
                        command instanceof SchedulerCommand.ProposeRecords proposal
                                ? new SchedulerCommand.ProposeRecords(
                                        proposal.records().stream().map(alterRecord).toList())
                                : command);
    }

    private static void assertViolation(
            String expectedMessage,
            Scenario scenario,
            UnaryOperator<SchedulerEvent> eventFault,
            UnaryOperator<SchedulerCommand> commandFault) {
        Simulation simulation =
                new Simulation(
                        scenario, config -> new FaultyScheduler(config, eventFault, commandFault));
        assertThatExceptionOfType(InvariantViolationException.class)
                .isThrownBy(simulation::runJob)
                .withMessageContaining(expectedMessage);
    }
}
