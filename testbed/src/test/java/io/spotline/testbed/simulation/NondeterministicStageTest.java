package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerStatus;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerCommand;
import io.spotline.scheduler.SchedulerEvent;
import io.spotline.scheduler.cluster.ClusterScheduler;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Random schedules in which each partitioned stage is declared nondeterministic, and is so. */
class NondeterministicStageTest {
    private final LongAdder savedStageCount = new LongAdder();

    @Test
    void readsOnlySavedResultsAndNeverComputesThemAgain() {
        List<String> failures =
                LongStream.range(0, Integer.getInteger("spotline.seedCount", 200))
                        .parallel()
                        .mapToObj(this::findFailure)
                        .flatMap(Optional::stream)
                        .toList();

        assertThat(failures).isEmpty();
        assertThat(savedStageCount.sum()).isGreaterThan(100);
    }

    private Optional<String> findFailure(long seed) {
        RandomSchedule[] schedule = new RandomSchedule[1];
        schedule[0] =
                new RandomSchedule(
                        seed,
                        config ->
                                new DeclaringScheduler(
                                        new ClusterScheduler(config), () -> schedule[0].cluster));
        try {
            schedule[0].runSchedule();
            return Optional.empty();
        } catch (RuntimeException | AssertionError e) {
            return Optional.of("seed %d: %s%n".formatted(seed, e));
        }
    }

    private static boolean isDeclared(Stage plan) {
        return plan.getOutputKind() == OutputKind.OUTPUT_KIND_PARTITIONED;
    }

    /** Changes each submission, and checks the leases and the failure of its job. */
    private final class DeclaringScheduler implements Scheduler {
        private final Scheduler scheduler;
        private final Supplier<SimulatedCluster> cluster;

        DeclaringScheduler(Scheduler scheduler, Supplier<SimulatedCluster> cluster) {
            this.scheduler = scheduler;
            this.cluster = cluster;
        }

        @Override
        public void handleEvent(long nowMicros, SchedulerEvent event) {
            scheduler.handleEvent(
                    nowMicros,
                    event instanceof SchedulerEvent.RecordCommitted(MetadataRecord record)
                                    && record.hasJobSubmitted()
                            ? new SchedulerEvent.RecordCommitted(declareStages(record))
                            : event);
        }

        private MetadataRecord declareStages(MetadataRecord submission) {
            MetadataRecord.Builder record = submission.toBuilder();
            for (SimulatedStage stage : cluster.get().getJob(record.getJobId()).stages) {
                if (isDeclared(stage.plan)) {
                    stage.isNondeterministic = true;
                    record.getJobSubmittedBuilder()
                            .getGraphBuilder()
                            .getStagesBuilder(stage.stageIndex)
                            .setIsNondeterministic(true);
                }
            }
            return record.build();
        }

        @Override
        public List<SchedulerCommand> schedule(long nowMicros) {
            List<SchedulerCommand> commands = scheduler.schedule(nowMicros);
            for (SchedulerCommand command : commands) {
                if (command instanceof SchedulerCommand.SendMessage send) {
                    send.message().getTasksList().forEach(this::checkLease);
                } else if (command instanceof SchedulerCommand.ProposeRecords proposal) {
                    proposal.records().forEach(this::checkRecord);
                }
            }
            return commands;
        }

        private void checkLease(TaskSpec task) {
            SimulatedStage stage = cluster.get().getPartition(task.getKey()).stage;
            if (isDeclared(stage.plan)) {
                assertThat(stage.completion).as("the completion of the leased %s", stage).isNull();
            }
            for (int index = 0; index < task.getInputsCount(); index++) {
                SimulatedStage input = stage.getInputStage(index);
                assertThat(!isDeclared(input.plan) || input.hasSavedCheckpoint())
                        .as("%s is saved before its readers start", input)
                        .isTrue();
            }
        }

        private void checkRecord(MetadataRecord record) {
            if (record.hasCheckpointSaved()) {
                SimulatedJob job = cluster.get().getJob(record.getJobId());
                savedStageCount.add(
                        isDeclared(job.stages.get(record.getCheckpointSaved().getStageIndex()).plan)
                                ? 1
                                : 0);
            }
            if (!record.getJobEnded().hasFailure()) {
                return;
            }
            Failure failure = record.getJobEnded().getFailure();
            SimulatedJob job = cluster.get().getJob(record.getJobId());
            for (SimulatedStage stage : job.stages) {
                if (isDeclared(stage.plan) && stage.plan.getName().equals(failure.getStageName())) {
                    assertThat(failure.getMessage()).doesNotContain("nondeterministic function");
                    if (failure.getMessage().contains("the store has lost")) {
                        assertThat(stage.corruptObjectIds).isNotEmpty();
                        job.hasFailureCause = true;
                    }
                }
            }
        }

        @Override
        public Optional<JobReport> createJobReport(long jobId, long nowMicros) {
            return scheduler.createJobReport(jobId, nowMicros);
        }

        @Override
        public boolean isAwaitingWorkers() {
            return scheduler.isAwaitingWorkers();
        }

        @Override
        public List<WorkerStatus> createWorkerStatuses(long nowMicros) {
            return scheduler.createWorkerStatuses(nowMicros);
        }
    }
}
