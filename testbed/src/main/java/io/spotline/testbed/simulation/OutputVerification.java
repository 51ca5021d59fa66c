package io.spotline.testbed.simulation;

import io.spotline.protocol.message.CommitDecided;
import io.spotline.protocol.message.CommittedOutput;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/** The leader's read of every file of a proposed commit, through the store's cap. */
final class OutputVerification {
    /** As in the coordinator's {@code PartVerifier}. */
    private static final int CONCURRENT_READ_COUNT = 16;

    private record PartFile(long objectId, long byteCount) {}

    private final EventQueue clock;
    private final SimulatedStore store;
    private final Runnable onCompletion;
    private final Deque<PartFile> unreadFiles = new ArrayDeque<>();
    private final Map<PartFile, FairShareLink.Flow> flowsByFile = new LinkedHashMap<>();
    private int remainingCount;
    private boolean isCancelled;

    OutputVerification(SimulatedCluster cluster, CommitDecided commit, Runnable onCompletion) {
        clock = cluster.clock;
        store = cluster.store;
        this.onCompletion = onCompletion;
        for (CommittedOutput output : commit.getOutputsList()) {
            for (int index = 0; index < output.getObjectIdsCount(); index++) {
                unreadFiles.add(new PartFile(output.getObjectIds(index), output.getLengths(index)));
            }
        }
        remainingCount = unreadFiles.size();
    }

    void startReads() {
        for (int count = 0; count < CONCURRENT_READ_COUNT; count++) {
            readNextFile();
        }
    }

    /** The next leader reads all files again. */
    void cancelReads() {
        isCancelled = true;
        flowsByFile.forEach(
                (file, flow) -> store.mainCap.getShard(file.objectId()).cancelFlow(flow));
    }

    private void readNextFile() {
        PartFile file = unreadFiles.poll();
        if (file != null) {
            clock.scheduleAfter(store.profile.latencySeconds(), () -> startFlow(file));
        }
    }

    private void startFlow(PartFile file) {
        if (!isCancelled) {
            FairShareLink shard = store.mainCap.getShard(file.objectId());
            flowsByFile.put(
                    file, shard.startFlow((double) file.byteCount(), () -> finishRead(file)));
        }
    }

    private void finishRead(PartFile file) {
        flowsByFile.remove(file);
        if (--remainingCount == 0) {
            onCompletion.run();
        } else {
            readNextFile();
        }
    }
}
