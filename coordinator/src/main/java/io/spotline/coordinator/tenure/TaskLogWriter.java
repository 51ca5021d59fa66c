package io.spotline.coordinator.tenure;

import com.google.protobuf.ByteString;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.metadata.StoredFormat;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LogBatch;
import io.spotline.protocol.message.LogChunk;
import io.spotline.protocol.transport.ControlConnection;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the workers' log batches, and writes them to the store: one object per second and stage,
 * however many workers there are. They pass neither the scheduler nor Raft. Thread-safe.
 */
public final class TaskLogWriter {
    private static final Logger LOG = LoggerFactory.getLogger(TaskLogWriter.class);
    private static final Duration WRITE_INTERVAL = Duration.ofSeconds(1);
    private static final int TARGET_OBJECT_BYTES = 2 << 20;

    /** Beyond this count, the usage of the branch that printed least recently is discarded. */
    private static final int MAX_BRANCH_STAGE_COUNT = 1 << 15;

    /**
     * The limits for ordinary lines. Those before a failure may exceed them by a quarter.
     *
     * @param branchBytes what each branch can print in a stage before it counts toward {@code
     *     stageBytes}, which all branches share
     */
    public record Limits(long stageBytes, long branchBytes, long pendingBytes) {
        public static final Limits DEFAULT = new Limits(64 << 20, 1 << 20, 64 << 20);
    }

    private record StageId(long jobId, int stageIndex) {}

    private record BranchStageId(StageId stage, String branchName) {}

    private static final class StageUsage {
        long byteCount;
        boolean hasDroppedLines;
    }

    /**
     * An object that has yet to be written. Its name is fixed, so that a retry repeats no line.
     *
     * @param chunks an encoded {@link LogBatch}, which needs less memory than the message
     */
    private record PendingObject(String uri, ByteString.Output chunks) {}

    private final ObjectStore store;
    private final StoreLayout layout;
    private final Limits limits;
    private final LongSupplier clockMicros;
    private final BiConsumer<Long, String> jobLog;
    private final ReentrantLock writeLock = new ReentrantLock();

    // Guarded by this.
    private final Map<StageId, StageUsage> usagesByStage = new HashMap<>();
    private final SequencedMap<BranchStageId, Long> byteCountsByBranchStage =
            new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
    private final Map<StageId, PendingObject> openObjectsByStage = new HashMap<>();
    private final Deque<PendingObject> pendingObjects = new ArrayDeque<>();
    private final Map<ControlConnection<LeaderMessage>, Long> sequencesByConnection =
            new HashMap<>();
    private long pendingBytes;
    private long lastNameMicros;

    public TaskLogWriter(
            ObjectStore store,
            StoreLayout layout,
            Limits limits,
            LongSupplier clockMicros,
            BiConsumer<Long, String> jobLog) {
        this.store = store;
        this.layout = layout;
        this.limits = limits;
        this.clockMicros = clockMicros;
        this.jobLog = jobLog;
    }

    /** Does not block. */
    public synchronized void addBatch(ControlConnection<LeaderMessage> connection, LogBatch batch) {
        batch.getChunksList().forEach(this::addChunk);
        sequencesByConnection.put(connection, batch.getSequence());
        notifyAll();
    }

    private void addChunk(LogChunk chunk) {
        StageId stage = new StageId(chunk.getJobId(), chunk.getStageIndex());
        StageUsage usage = usagesByStage.computeIfAbsent(stage, _ -> new StageUsage());
        double factor = chunk.getPrecedesFailure() ? 1.25 : 1;
        BranchStageId branchStage = new BranchStageId(stage, chunk.getBranchName());
        long branchBytes = byteCountsByBranchStage.getOrDefault(branchStage, 0L);
        boolean usesBranchLimit =
                !chunk.getBranchName().isEmpty()
                        && (double) branchBytes < factor * (double) limits.branchBytes();
        boolean isStageFull =
                !usesBranchLimit
                        && (double) usage.byteCount >= factor * (double) limits.stageBytes();
        if (isStageFull || (double) pendingBytes >= factor * (double) limits.pendingBytes()) {
            if (!usage.hasDroppedLines) {
                usage.hasDroppedLines = true;
                jobLog.accept(
                        stage.jobId(),
                        "the task logs of stage %d are incomplete: %s"
                                .formatted(
                                        stage.stageIndex(),
                                        isStageFull
                                                ? "they exceed " + limits.stageBytes() + " bytes"
                                                : "the store does not keep up with them"));
            }
            return;
        }
        PendingObject object = openObjectsByStage.get(stage);
        if (object == null || object.chunks.size() >= TARGET_OBJECT_BYTES) {
            lastNameMicros = Math.max(lastNameMicros + 1, clockMicros.getAsLong());
            object =
                    new PendingObject(
                            layout.getTaskLogsUri(stage.jobId(), stage.stageIndex())
                                    + Identifiers.formatId(lastNameMicros)
                                    + Identifiers.formatId(ThreadLocalRandom.current().nextLong()),
                            ByteString.newOutput());
            openObjectsByStage.put(stage, object);
            pendingObjects.add(object);
        }
        // Concatenated messages parse as one.
        byte[] bytes = LogBatch.newBuilder().addChunks(chunk).build().toByteArray();
        object.chunks.write(bytes, 0, bytes.length);
        if (usesBranchLimit) {
            byteCountsByBranchStage.put(branchStage, branchBytes + bytes.length);
            if (byteCountsByBranchStage.size() > MAX_BRANCH_STAGE_COUNT) {
                byteCountsByBranchStage.pollFirstEntry();
            }
        } else {
            usage.byteCount += bytes.length;
        }
        pendingBytes += bytes.length;
    }

    /** Runs until the thread is interrupted. */
    public void runWriter() throws InterruptedException {
        while (true) {
            awaitBatch();
            try {
                writeBatches();
            } catch (IOException e) {
                LOG.warn("cannot write task logs: {}", e.toString());
            }
            Thread.sleep(WRITE_INTERVAL);
        }
    }

    private synchronized void awaitBatch() throws InterruptedException {
        while (sequencesByConnection.isEmpty()) {
            wait();
        }
    }

    /** Returns once the batches so far are in the store. */
    public void writeBatches() throws IOException, InterruptedException {
        writeLock.lockInterruptibly();
        try {
            List<PendingObject> objects;
            Map<ControlConnection<LeaderMessage>, Long> sequences;
            synchronized (this) {
                openObjectsByStage.clear();
                objects = List.copyOf(pendingObjects);
                sequences = new HashMap<>(sequencesByConnection);
            }
            for (PendingObject object : objects) {
                store.putBytes(
                        object.uri, StoredFormat.encodePayload(object.chunks.toByteString()));
                synchronized (this) {
                    pendingBytes -= pendingObjects.remove().chunks.size();
                }
            }
            sequences.forEach(this::acknowledgeBatches);
        } finally {
            writeLock.unlock();
        }
    }

    private synchronized void acknowledgeBatches(
            ControlConnection<LeaderMessage> connection, long sequence) {
        sequencesByConnection.remove(connection, sequence);
        connection.sendMessage(LeaderMessage.newBuilder().setStoredLogSequence(sequence).build());
    }

    /** Returns the jobs that have logs in the store. */
    public List<Long> listJobIds() throws IOException {
        return store.listAllPages(layout.getTaskLogsUri(), false).directoryUris().stream()
                .map(uri -> StorageUris.getFileName(uri.substring(0, uri.length() - 1)))
                .filter(name -> name.matches("\\p{XDigit}{16}"))
                .map(Identifiers::parseId)
                .toList();
    }

    public void deleteLogs(long jobId) throws IOException {
        store.deletePrefix(layout.getTaskLogsUri(jobId));
        synchronized (this) {
            usagesByStage.keySet().removeIf(stage -> stage.jobId() == jobId);
        }
    }
}
