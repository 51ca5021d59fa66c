package io.spotline.testbed.simulation;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.scheduler.SchedulerEvent;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The debugging output: records, faults, the scheduler's log and periodic samples of the fleet. */
final class Timeline {
    /** Whether to write every message and event, which suits only small scenarios. */
    boolean includesMessages;

    private final SimulatedCluster cluster;
    private final Set<SimulatedStage> startedStages = new HashSet<>();
    private final Map<Integer, Integer> rerunCountsByStage = new TreeMap<>();
    private @Nullable Consumer<String> output;

    Timeline(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void startOutput(Consumer<String> lineConsumer, double sampleIntervalSeconds) {
        output = lineConsumer;
        cluster.clock.scheduleRepeatedly(sampleIntervalSeconds, this::writeSample);
    }

    void writeLine(String text) {
        if (output != null) {
            output.accept(
                    String.format(Locale.ROOT, "%9.2f %s", cluster.clock.getNowSeconds(), text));
        }
    }

    void recordTaskStart(SimulatedPartition partition) {
        if (output == null) {
            return;
        }
        if (startedStages.add(partition.stage)) {
            writeLine(partition.stage + " started");
        }
        if (partition.hasSucceeded()) {
            rerunCountsByStage.merge(partition.stage.stageIndex, 1, Integer::sum);
        }
    }

    void recordCommit(MetadataRecord record) {
        String description =
                switch (record.getRecordCase()) {
                    case STAGE_COMPLETED ->
                            "stage " + record.getStageCompleted().getStageIndex() + " completed";
                    case CHECKPOINT_SAVED ->
                            "stage "
                                    + record.getCheckpointSaved().getStageIndex()
                                    + " checkpoint saved";
                    case CHECKPOINT_RELEASED ->
                            "stage "
                                    + record.getCheckpointReleased().getStageIndex()
                                    + " checkpoint released";
                    case COMMIT_DECIDED -> "commit decided";
                    case JOB_ENDED -> record.getJobEnded().getState();
                    default -> "";
                };
        if (!description.isEmpty()) {
            writeLine("job " + record.getJobId() + " " + description);
        }
    }

    void recordMessage(long workerId, LeaderMessage message) {
        if (includesMessages) {
            LeaderMessage shortMessage = message.toBuilder().clearStartedJobs().build();
            writeLine("to worker " + workerId + ": " + formatMessage(shortMessage));
        }
    }

    void recordEvent(SchedulerEvent event) {
        if (includesMessages) {
            writeLine(
                    switch (event) {
                        case SchedulerEvent.WorkerRegistered registered ->
                                "registration: " + formatMessage(registered.registration());
                        case SchedulerEvent.WorkerReported reported ->
                                "from worker "
                                        + reported.workerId()
                                        + ": "
                                        + formatMessage(reported.report());
                        case SchedulerEvent.RecordCommitted committed ->
                                "delivered " + committed.record().getRecordCase();
                        default -> event.toString();
                    });
        }
    }

    private static String formatMessage(Message message) {
        return TextFormat.printer().emittingSingleLine(true).printToString(message);
    }

    private void writeSample() {
        Map<TaskAttempt.Phase, Integer> phaseCounts = new EnumMap<>(TaskAttempt.Phase.class);
        int transferCount = 0;
        double diskBytes = 0;
        List<SimulatedWorker> workers = cluster.getLiveWorkers();
        for (SimulatedWorker worker : workers) {
            worker.tasks
                    .getAttempts()
                    .forEach(attempt -> phaseCounts.merge(attempt.phase, 1, Integer::sum));
            transferCount += worker.transfers.getTransferCount();
            diskBytes += (double) worker.disk.getUsedBytes();
        }
        int busySlotCount = (int) cluster.meter.busySlots.getValue();
        writeLine(
                String.format(
                        Locale.ROOT,
                        "workers=%d idle_slots=%d blocked=%d queued=%d transfers=%d uploads=%.0f"
                                + " disk_gb=%.0f reruns_by_stage=%s",
                        workers.size(),
                        workers.size() * cluster.fleet.slotCount() - busySlotCount,
                        phaseCounts.getOrDefault(TaskAttempt.Phase.BLOCKED, 0),
                        phaseCounts.getOrDefault(TaskAttempt.Phase.WAITING_FOR_SLOT, 0),
                        transferCount,
                        cluster.meter.uploads.getValue(),
                        diskBytes / 1e9,
                        rerunCountsByStage));
        rerunCountsByStage.clear();
    }
}
