package io.spotline.worker.log;

import io.spotline.protocol.message.LogBatch;
import io.spotline.protocol.message.LogChunk;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.worker.concurrent.WorkerLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Sends the attempts' lines to the leader in batches, and keeps each batch until it is in the
 * store. Confined to the worker loop.
 */
public final class LogSender {
    private static final Duration SEND_INTERVAL = Duration.ofMillis(250);

    /** The full logs of four attempts, since a slot has further leased tasks. */
    private static final long RETAINED_BYTES_PER_SLOT = 1 << 20;

    private static final int MAX_DROPPED_ATTEMPT_COUNT = 1024;

    private final WorkerLoop loop;
    private final long workerId;
    private final Consumer<LogBatch> leader;
    private final Set<AttemptLog> logsWithLines = new LinkedHashSet<>();
    private final Deque<LogBatch> retainedBatches = new ArrayDeque<>();
    private final Set<AttemptLog> openLogs = new LinkedHashSet<>();

    /** Each attempt's last dropped line, whose number tells readers how many lines are omitted. */
    private final SequencedMap<Long, LogChunk> droppedChunksByAttemptId = new LinkedHashMap<>();

    private final long maxRetainedBytes;
    private long lastDroppedSequence;
    private long retainedBytes;
    private long lastSequence;
    private boolean isTimerRunning;

    /** {@code leader} drops a batch while there is no leader. */
    public LogSender(WorkerLoop loop, long workerId, int slotCount, Consumer<LogBatch> leader) {
        maxRetainedBytes = slotCount * RETAINED_BYTES_PER_SLOT;
        this.loop = loop;
        this.workerId = workerId;
        this.leader = leader;
    }

    public AttemptLog createLog(TaskSpec spec) {
        AttemptLog log = new AttemptLog(spec, source -> loop.postAction(() -> addLog(source)));
        openLogs.add(log);
        return log;
    }

    /** Sends the last lines so far, because the attempt may not end before its JVM does. */
    public void sendTail(AttemptLog log) {
        if (log.releaseTail()) {
            logsWithLines.add(log);
            sendLines();
        }
    }

    /** Calls {@link #sendTail} for each log that is not closed. */
    public void sendAllTails() {
        openLogs.forEach(this::sendTail);
    }

    /**
     * Sends the remaining lines at once, so that they reach the leader before the attempt's result.
     */
    public void closeLog(AttemptLog log, boolean isFailure) {
        openLogs.remove(log);
        if (log.closeLog(isFailure)) {
            logsWithLines.add(log);
            sendLines();
        }
    }

    private void addLog(AttemptLog log) {
        logsWithLines.add(log);
        if (!isTimerRunning) {
            sendPeriodically();
        }
    }

    private void sendPeriodically() {
        isTimerRunning = !logsWithLines.isEmpty();
        if (isTimerRunning) {
            sendLines();
            loop.scheduleAction(SEND_INTERVAL, this::sendPeriodically);
        }
    }

    private void sendLines() {
        List<LogChunk> chunks =
                logsWithLines.stream()
                        .map(AttemptLog::takeLines)
                        .filter(chunk -> chunk.getLinesCount() > 0)
                        .map(chunk -> chunk.setWorkerId(workerId).build())
                        .toList();
        logsWithLines.clear();
        if (!chunks.isEmpty()) {
            LogBatch batch =
                    LogBatch.newBuilder().setSequence(++lastSequence).addAllChunks(chunks).build();
            while (retainedBytes > maxRetainedBytes) {
                recordDroppedBatch(removeOldestBatch());
            }
            retainedBatches.add(batch);
            retainedBytes += batch.getSerializedSize();
            leader.accept(batch);
        }
    }

    private void recordDroppedBatch(LogBatch batch) {
        lastDroppedSequence = batch.getSequence();
        for (LogChunk chunk : batch.getChunksList()) {
            droppedChunksByAttemptId.putLast(
                    chunk.getAttemptId(),
                    chunk.toBuilder()
                            .clearLines()
                            .addLines(chunk.getLinesList().getLast())
                            .build());
            if (droppedChunksByAttemptId.size() > MAX_DROPPED_ATTEMPT_COUNT) {
                droppedChunksByAttemptId.pollFirstEntry();
            }
        }
    }

    /** Call when a leader has accepted the worker's registration. */
    public void repeatBatches() {
        if (!droppedChunksByAttemptId.isEmpty()) {
            leader.accept(
                    LogBatch.newBuilder()
                            .setSequence(lastDroppedSequence)
                            .addAllChunks(droppedChunksByAttemptId.values())
                            .build());
        }
        retainedBatches.forEach(leader);
    }

    public void acknowledgeBatches(long storedSequence) {
        if (storedSequence >= lastDroppedSequence) {
            droppedChunksByAttemptId.clear();
        }
        while (!retainedBatches.isEmpty()
                && retainedBatches.element().getSequence() <= storedSequence) {
            removeOldestBatch();
        }
    }

    private LogBatch removeOldestBatch() {
        LogBatch batch = retainedBatches.remove();
        retainedBytes -= batch.getSerializedSize();
        return batch;
    }
}
