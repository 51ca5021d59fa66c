package io.spotline.testbed.simulation;

import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.protocol.message.WorkerEvent;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs one worker's copies, uploads and restores. */
final class TransferRunner {
    private static final double COPY_CPU_SECONDS_PER_FILE = 5e-4;

    /** The shortest time in which a transfer fails. */
    private static final double REJECTION_SECONDS = 0.001;

    private static final class ActiveTransfer {
        final Transfer order;
        final SimulatedPartition partition;
        SimulatedStore.@Nullable Request storeRequest;

        ActiveTransfer(Transfer order, SimulatedPartition partition) {
            this.order = order;
            this.partition = partition;
        }
    }

    private final SimulatedCluster cluster;
    private final SimulatedWorker worker;
    private final Set<ActiveTransfer> transfers = new LinkedHashSet<>();

    TransferRunner(SimulatedCluster cluster, SimulatedWorker worker) {
        this.cluster = cluster;
        this.worker = worker;
    }

    int getTransferCount() {
        return transfers.size();
    }

    void startTransfer(Transfer order, SimulatedPartition partition) {
        ActiveTransfer transfer = new ActiveTransfer(order, partition);
        transfers.add(transfer);
        switch (order.getKind()) {
            case TRANSFER_KIND_COPY -> startCopy(transfer);
            case TRANSFER_KIND_UPLOAD -> startUpload(transfer);
            case TRANSFER_KIND_RESTORE -> startRestore(transfer);
            case TRANSFER_KIND_DECODE -> startDecoding(transfer);
            case UNRECOGNIZED ->
                    throw new InvariantViolationException(
                            "unknown kind in transfer %s".formatted(order));
        }
    }

    /** Ends the transfers of the matching jobs without reporting them. */
    void discardTransfers(Predicate<SimulatedJob> jobFilter) {
        for (ActiveTransfer transfer : List.copyOf(transfers)) {
            if (jobFilter.test(transfer.partition.stage.job)) {
                transfers.remove(transfer);
                endStoreRequest(transfer);
            }
        }
    }

    private void startCopy(ActiveTransfer transfer) {
        SimulatedWorker source = cluster.getWorker(transfer.order.getSource().getWorkerId());
        if (!worker.canReach(source)) {
            failAfterTimeout(transfer, source);
            return;
        }
        WorkerDisk.Replica replica =
                source.readReplica(transfer.partition, transfer.order.getDigest());
        if (replica == null) {
            rejectSource(transfer);
            return;
        }
        double byteCount = (double) transfer.partition.storedBytes;
        NetworkProfile network = cluster.fleet.network();
        double cpuSeconds =
                COPY_CPU_SECONDS_PER_FILE
                        + network.requestCpuSeconds()
                        + byteCount * network.copyCpuSecondsPerByte();
        worker.scheduleAfter(
                worker.machine.receiveCopy(source, byteCount, cpuSeconds),
                () -> finishCopy(transfer, source, replica.content));
    }

    private void finishCopy(
            ActiveTransfer transfer, SimulatedWorker source, PartitionContent content) {
        if (!worker.canReach(source)) {
            failAfterTimeout(transfer, source);
            return;
        }

        cluster.meter.copiedBytes += (double) transfer.partition.storedBytes;
        storeReplica(transfer, content);
    }

    /** A request to a silent peer ends when the leader announces the loss, or times out as late. */
    private void failAfterTimeout(ActiveTransfer transfer, SimulatedWorker source) {
        double timeoutSeconds = cluster.control.detectionSeconds() - source.getSilentSeconds();
        worker.scheduleAfter(
                Math.max(REJECTION_SECONDS, timeoutSeconds),
                () -> reportFailure(transfer, TransferOutcome.TRANSFER_OUTCOME_FAILED));
    }

    private void rejectSource(ActiveTransfer transfer) {
        worker.scheduleAfter(
                REJECTION_SECONDS,
                () -> reportFailure(transfer, TransferOutcome.TRANSFER_OUTCOME_SOURCE_INVALID));
    }

    private void startDecoding(ActiveTransfer transfer) {
        Relays relays = transfer.order.getRelays();
        SimulatedStage stage = transfer.partition.stage;
        int fileId =
                stage.getFileId(
                        new PartitionContent(transfer.partition, transfer.order.getDigest(), 0));
        double byteCount = (double) transfer.partition.storedBytes;
        double maxSeconds = 0;
        int shardCount = 0;
        int parityCount = 0;
        int unreachableCount = 0;
        for (int index = 0;
                index < relays.getPeersCount() && shardCount < relays.getColumnCount();
                index++) {
            SimulatedWorker relay = cluster.getWorker(relays.getPeers(index).getWorkerId());
            if (!worker.canReach(relay)) {
                unreachableCount++;
                maxSeconds = Math.max(maxSeconds, InputFetcher.FETCH_RETRY_SECONDS);
            } else if (relay.shards.canServeShard(stage, relays.getShardIndexes(index), fileId)) {
                shardCount++;
                parityCount += relays.getShardIndexes(index) < relays.getColumnCount() ? 0 : 1;
                maxSeconds =
                        Math.max(
                                maxSeconds,
                                worker.machine.fetchFromPeer(
                                        relay, byteCount / relays.getColumnCount()));
            }
        }
        if (shardCount < relays.getColumnCount()) {
            TransferOutcome outcome =
                    shardCount + unreachableCount < relays.getColumnCount()
                            ? TransferOutcome.TRANSFER_OUTCOME_SOURCE_INVALID
                            : TransferOutcome.TRANSFER_OUTCOME_FAILED;
            worker.scheduleAfter(maxSeconds, () -> reportFailure(transfer, outcome));
            return;
        }
        cluster.meter.copiedBytes += byteCount;
        double decodingSeconds =
                worker.machine.addThreadWork(
                        byteCount
                                * parityCount
                                / shardCount
                                * ShardSender.CODE_CPU_SECONDS_PER_BYTE);
        worker.scheduleAfter(
                Math.max(maxSeconds, decodingSeconds),
                () -> storeReplica(transfer, stage.contentsByFileId.get(fileId)));
    }

    private void startUpload(ActiveTransfer transfer) {
        WorkerDisk.Replica replica =
                worker.readReplica(transfer.partition, transfer.order.getDigest());
        if (replica == null) {
            rejectSource(transfer);
            return;
        }
        SimulatedStage stage = transfer.partition.stage;
        long objectId = transfer.order.getTransferId();
        if (transfer.order.getStoreCopy()) {
            startStoreRequest(
                    transfer,
                    () -> {
                        stage.storeCopies.put(objectId, replica.content);
                        reportSuccess(transfer, replica.content.createInfo(objectId));
                    });
            return;
        }
        cluster.meter.recordUploadStart(stage);
        startStoreRequest(
                transfer,
                () -> {
                    stage.objects.put(objectId, replica.content);
                    replica.objectId = objectId;
                    reportSuccess(transfer, replica.content.createInfo(objectId));
                });
    }

    private void startRestore(ActiveTransfer transfer) {
        SimulatedStage stage = transfer.partition.stage;
        long objectId = transfer.order.getObjectId();
        startStoreRequest(
                transfer,
                () -> {
                    PartitionContent content =
                            (transfer.order.getStoreCopy() ? stage.storeCopies : stage.objects)
                                    .get(objectId);
                    if (content == null
                            || stage.corruptObjectIds.contains(objectId)
                            || content.digest() != transfer.order.getDigest()) {
                        rejectSource(transfer);
                    } else {
                        cluster.meter.restoredBytes += (double) transfer.partition.storedBytes;
                        storeReplica(transfer, content);
                    }
                });
    }

    private void startStoreRequest(ActiveTransfer transfer, Runnable onSuccess) {
        transfer.storeRequest =
                cluster.store.startRequest(
                        worker,
                        cluster.store.mainCap.getShard(transfer.order.getTransferId()),
                        (double) transfer.partition.storedBytes,
                        isSuccess -> {
                            endStoreRequest(transfer);
                            if (isSuccess) {
                                onSuccess.run();
                            } else {
                                reportFailure(transfer, TransferOutcome.TRANSFER_OUTCOME_FAILED);
                            }
                        });
    }

    private void endStoreRequest(ActiveTransfer transfer) {
        if (transfer.storeRequest == null) {
            return;
        }
        double byteCount = transfer.storeRequest.cancelRequest();
        transfer.storeRequest = null;
        if (transfer.order.getKind() == TransferKind.TRANSFER_KIND_UPLOAD
                && !transfer.order.getStoreCopy()) {
            cluster.meter.recordUploadEnd(transfer.partition.stage, byteCount);
        }
    }

    private void storeReplica(ActiveTransfer transfer, PartitionContent content) {
        if (!transfers.contains(transfer)) {
            return;
        }
        if (worker.disk.addReplica(content, 0)) {
            reportSuccess(transfer, content.createInfo(0));
        } else {
            reportFailure(transfer, TransferOutcome.TRANSFER_OUTCOME_FAILED);
        }
    }

    private void reportSuccess(ActiveTransfer transfer, PartitionInfo info) {
        reportOutcome(transfer, TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED, info);
    }

    private void reportFailure(ActiveTransfer transfer, TransferOutcome outcome) {
        PartitionInfo info = PartitionInfo.newBuilder().setKey(transfer.order.getKey()).build();
        reportOutcome(transfer, outcome, info);
    }

    private void reportOutcome(
            ActiveTransfer transfer, TransferOutcome outcome, PartitionInfo info) {
        if (transfers.remove(transfer)) {
            worker.reportEvent(
                    WorkerEvent.newBuilder()
                            .setTransferFinished(
                                    TransferFinished.newBuilder()
                                            .setTransferId(transfer.order.getTransferId())
                                            .setKind(transfer.order.getKind())
                                            .setStoreCopy(transfer.order.getStoreCopy())
                                            .setOutcome(outcome)
                                            .setPartition(info)));
        }
    }
}
