package io.spotline.scheduler.cluster;

import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.WorkerState;

/** Routes each event of a worker's report to the components that it concerns. */
final class WorkerEventRouter {
    private final SchedulerComponents components;

    WorkerEventRouter(SchedulerComponents components) {
        this.components = components;
    }

    void applyWorkerEvent(WorkerState worker, WorkerEvent event) {
        components.ledger.observeEvent(worker, event);
        switch (event.getEventCase()) {
            case INPUTS_FETCHED_ATTEMPT_ID ->
                    components.workerEvents.applyFetch(
                            worker, event.getInputsFetchedAttemptId(), false);
            case SCAN_PROGRESS ->
                    components.scanAdvancer.forwardProgress(worker, event.getScanProgress());
            case SCANNED_ATTEMPT_ID ->
                    components.workerEvents.applyScan(worker, event.getScannedAttemptId());
            case STARTED_ATTEMPT_ID ->
                    components.workerEvents.applyFetch(worker, event.getStartedAttemptId(), true);
            case TASK_SUCCEEDED -> {
                components.reuser.observeResult(event.getTaskSucceeded().getPartition());
                components.workerEvents.applySuccess(worker, event.getTaskSucceeded());
                components.copyBatcher.recordCompletion();
                components.sizer.applySuccess(event.getTaskSucceeded());
            }
            case PROGRESS -> components.divisions.applyProgress(worker, event.getProgress());
            case ACTIVE_ATTEMPT_ID ->
                    components.workerEvents.applyActivity(worker, event.getActiveAttemptId());
            case SPLIT -> components.workerEvents.applySplit(worker, event.getSplit());
            case PIECE_STORED -> components.workerEvents.applyPiece(worker, event.getPieceStored());
            case AWAITING_PIECES_ATTEMPT_ID ->
                    components.workerEvents.applyWaitForPieces(
                            worker, event.getAwaitingPiecesAttemptId());
            case SHARD_USAGE -> worker.setShardUsage(event.getShardUsage());
            case NETWORK_USAGE -> {
                components.copyCosts.addUsage(event.getNetworkUsage());
                components.health.recordTraffic(worker, event.getNetworkUsage());
            }
            case CROSS_ZONE_TRAFFIC ->
                    components.accountant.billTraffic(
                            worker,
                            components.jobsById.get(event.getCrossZoneTraffic().getJobId()),
                            event.getCrossZoneTraffic().getByteCount());
            case SOURCE_READ -> components.sizer.applySourceRead(event.getSourceRead());
            case TASK_FAILED -> components.workerEvents.applyFailure(worker, event.getTaskFailed());
            case TRANSFER_FINISHED -> applyTransfer(worker, event.getTransferFinished());
            case CORRUPT_PARTITION -> {
                components.inventories.adoptCopies();
                components.workerEvents.applyCorruption(worker, event.getCorruptPartition());
            }
            case JVM_REQUEST -> components.jvms.applyRequest(worker, event.getJvmRequest());
            case REQUESTED_SIDE_FILE_KEY ->
                    components.sideFiles.sendPeers(worker, event.getRequestedSideFileKey());
            case DELETED_SIDE_FILE_KEY ->
                    components.sideFiles.removeCopy(worker, event.getDeletedSideFileKey());
            case ENVIRONMENT_FAULT -> worker.setEnvironmentFault(event.getEnvironmentFault());
            case NEEDS_FORWARDERS -> components.lifecycle.sendForwarders(worker);
            case PEER_UNREACHABLE ->
                    components.health.recordLinkFailure(worker, event.getPeerUnreachable());
            case CPU_SPEED -> components.health.recordSpeed(worker, event.getCpuSpeed());
            case NOTICE -> {
                components.lifecycle.startDrain(worker, event.getNotice());
                components.planner.requestEvaluation();
            }
            case SHARDS_STORED ->
                    components.workerEvents.applyShards(worker, event.getShardsStored());
            case DEPENDENCY_CHANGES ->
                    components.reuser.applyDependencyReply(worker, event.getDependencyChanges());
            case REUSED_FILES -> components.reuser.applyFiles(worker, event.getReusedFiles());
            case RETAINED_FILES ->
                    components.retainedJobs.applyFiles(worker, event.getRetainedFiles());
            case RETAINED_UPLOAD_FINISHED ->
                    components.retainedJobs.finishUpload(worker, event.getRetainedUploadFinished());
            case PUBLISHING_ATTEMPT_ID ->
                    components.workerEvents.applyPublication(
                            worker, event.getPublishingAttemptId());
            case UPLOAD_STARTED ->
                    components.workerEvents.applyUpload(worker, event.getUploadStarted());
            case SLOW_FETCH -> components.health.recordSlowFetch(worker, event.getSlowFetch());
            case LINK_PROBE_RESULT ->
                    components.health.recordProbeResult(worker, event.getLinkProbeResult());
            case EVENT_NOT_SET -> {}
            case STORE_REACHABLE ->
                    components.health.recordStoreAccess(worker, event.getStoreReachable());
        }
    }

    private void applyTransfer(WorkerState worker, TransferFinished result) {
        if (components.inheritedCopies.hasRestore(result.getTransferId())) {
            components.compute.adoptStoreCopy(
                    () -> {
                        components.workerEvents.applyTransfer(worker, result);
                        if (components.inheritedCopies.findRestoredFile(result.getTransferId())
                                        instanceof Piece piece
                                && !piece.isRun()
                                && piece.task.partition.hasResult) {
                            // The task's first result has included the time of this piece.
                            components.divisions.consumePiece(piece);
                        }
                    });
            components.inheritedCopies.finishRestore(result);
        } else {
            components.workerEvents.applyTransfer(worker, result);
        }
    }
}
