package io.spotline.scheduler;

import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects the commands of one scheduling pass, with one message per worker. Holds the time. */
final class Outbox {
    private static final int ID_COUNTER_BITS = 36;

    private final Map<WorkerState, LeaderMessage.Builder> messagesByWorker = new LinkedHashMap<>();
    private final List<MetadataRecord> records = new ArrayList<>();
    private List<SchedulerCommand> commands = new ArrayList<>();
    private long lastId;
    private long nowMicros;

    Outbox(long leaderEpoch) {
        lastId = leaderEpoch << ID_COUNTER_BITS;
    }

    long getNowMicros() {
        return nowMicros;
    }

    void setNowMicros(long nowMicros) {
        this.nowMicros = nowMicros;
    }

    /** Returns an attempt or transfer id that no leader has used. */
    long createId() {
        return ++lastId;
    }

    LeaderMessage.Builder getMessage(WorkerState worker) {
        return messagesByWorker.computeIfAbsent(worker, _ -> LeaderMessage.newBuilder());
    }

    /** Returns the workers that already have a message in this pass. */
    Set<WorkerState> getRecipients() {
        return messagesByWorker.keySet();
    }

    void discardMessage(WorkerState worker) {
        messagesByWorker.remove(worker);
    }

    void proposeRecord(long jobId, MetadataRecord.Builder record) {
        records.add(record.setJobId(jobId).setTimeMicros(nowMicros).build());
    }

    void logMessage(long jobId, String message) {
        commands.add(new SchedulerCommand.LogMessage(jobId, message));
    }

    List<SchedulerCommand> drainCommands() {
        List<SchedulerCommand> result = commands;
        commands = new ArrayList<>();
        if (!records.isEmpty()) {
            result.add(new SchedulerCommand.ProposeRecords(List.copyOf(records)));
            records.clear();
        }
        messagesByWorker.forEach(
                (worker, message) ->
                        result.add(new SchedulerCommand.SendMessage(worker.id, message.build())));
        messagesByWorker.clear();
        return result;
    }
}
