package io.spotline.scheduler.model;

import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.scheduler.SchedulerCommand;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects the commands of one scheduling pass, with one message per worker. Holds the time. */
public final class Outbox {
    private static final int ID_COUNTER_BITS = 36;

    private final Map<WorkerState, LeaderMessage.Builder> messagesByWorker = new LinkedHashMap<>();
    private final List<MetadataRecord> records = new ArrayList<>();
    private List<SchedulerCommand> commands = new ArrayList<>();
    private long lastId;
    private long nowMicros;

    public Outbox(long leaderEpoch) {
        this(leaderEpoch, 0);
    }

    /**
     * {@code idCounterSeed} starts the counter in the lower half of its range. Ids name the objects
     * of outputs, and a cluster that is restored from a backup repeats a {@code leaderEpoch}.
     */
    public Outbox(long leaderEpoch, long idCounterSeed) {
        lastId =
                (leaderEpoch << ID_COUNTER_BITS)
                        + Math.floorMod(idCounterSeed, 1L << (ID_COUNTER_BITS - 1));
    }

    public long getNowMicros() {
        return nowMicros;
    }

    public void setNowMicros(long nowMicros) {
        this.nowMicros = nowMicros;
    }

    /** Returns an attempt or transfer id that no leader has used. */
    public long createId() {
        return ++lastId;
    }

    public LeaderMessage.Builder getMessage(WorkerState worker) {
        return messagesByWorker.computeIfAbsent(worker, _ -> LeaderMessage.newBuilder());
    }

    /** Returns the workers that already have a message in this pass. */
    public Set<WorkerState> getRecipients() {
        return messagesByWorker.keySet();
    }

    public void discardMessage(WorkerState worker) {
        messagesByWorker.remove(worker);
    }

    public void proposeRecord(long jobId, MetadataRecord.Builder record) {
        records.add(record.setJobId(jobId).setTimeMicros(nowMicros).build());
    }

    public void logMessage(long jobId, String message) {
        commands.add(new SchedulerCommand.LogMessage(jobId, message));
    }

    public void addCommand(SchedulerCommand command) {
        commands.add(command);
    }

    public List<SchedulerCommand> drainCommands() {
        List<SchedulerCommand> result = commands;
        commands = new ArrayList<>();
        if (!records.isEmpty()) {
            result.add(new SchedulerCommand.ProposeRecords(List.copyOf(records)));
            records.clear();
        }
        messagesByWorker.forEach(
                (worker, builder) -> {
                    LeaderMessage message = builder.build();
                    boolean isUrgent = !describesOnlyPeers(message) || readsFromPeers(worker);
                    result.add(new SchedulerCommand.SendMessage(worker.id, message, isUrgent));
                });
        messagesByWorker.clear();
        return result;
    }

    /** Each loss causes several such messages to every worker. */
    private static boolean describesOnlyPeers(LeaderMessage message) {
        return message.getTasksCount() == 0
                && message.toBuilder()
                        .clearLocations()
                        .clearLostWorkerIds()
                        .clearNeighbors()
                        .build()
                        .equals(LeaderMessage.getDefaultInstance());
    }

    private static boolean readsFromPeers(WorkerState worker) {
        return !worker.copies.incomingById.isEmpty()
                || worker.attemptsById.values().stream()
                        .anyMatch(attempt -> !attempt.hasFetchedInputs || attempt.isAwaitingPieces);
    }
}
