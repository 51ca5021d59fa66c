package io.spotline.worker.transfer;

import io.spotline.protocol.message.JobFiles;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.RetainedUpload;
import io.spotline.protocol.message.RetainedUploadFinished;
import io.spotline.protocol.message.RetentionOrder;
import io.spotline.protocol.message.ReuseOrder;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.disk.StoredPartition;
import io.spotline.worker.job.TaskServices;
import io.spotline.worker.job.WorkerJob;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of ended jobs that another job may resume. They take no part of the disk budget from
 * running jobs, because they are evicted as those grow. Confined to the worker loop.
 */
public final class RetainedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(RetainedFiles.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    /** Leaves room for what running jobs write between two checks. */
    private static final double MAX_BUDGET_FRACTION = 0.8;

    private final TaskServices services;
    private final PartitionStore partitions;
    private final LongSupplier temporaryBytes;
    private final Map<Long, RetentionOrder> ordersByJobId = new LinkedHashMap<>();
    private boolean isCheckScheduled;

    /** {@code temporaryBytes} returns the size of the running jobs' unfinished files. */
    public RetainedFiles(TaskServices services, LongSupplier temporaryBytes) {
        this.services = services;
        this.temporaryBytes = temporaryBytes;
        partitions = services.fetchContext().partitions();
    }

    public Set<Long> getJobIds() {
        return ordersByJobId.keySet();
    }

    public void retainJob(RetentionOrder order) {
        ordersByJobId.put(order.getJobId(), order);
        partitions.retainJob(order.getJobId());
        Set<Integer> stageIndexes = Set.copyOf(order.getStageIndexesList());
        Set<Integer> reportedIndexes = Set.copyOf(order.getReportedStageIndexesList());
        JobFiles.Builder reply = JobFiles.newBuilder().setJobId(order.getJobId());
        List<PartitionId> deletedIds = new ArrayList<>();
        for (PartitionInfo file : partitions.listFiles(order.getJobId())) {
            PartitionKey key = file.getKey();
            if (key.getPieceId() != 0 || !stageIndexes.contains(key.getStageIndex())) {
                deletedIds.add(PartitionId.fromKey(key));
            } else if (reportedIndexes.contains(key.getStageIndex())) {
                reply.addPartitionsBuilder().setKey(key).setDigest(file.getDigest());
            }
        }
        partitions.deletePartitions(deletedIds);
        if (reply.getPartitionsCount() > 0) {
            services.events().reportEvent(WorkerEvent.newBuilder().setRetainedFiles(reply));
        }
        scheduleCheck();
    }

    /** Deletes all files of the job, whether or not they are retained. */
    public void deleteJob(long jobId) {
        ordersByJobId.remove(jobId);
        partitions.deleteJob(jobId);
    }

    private void scheduleCheck() {
        if (!isCheckScheduled && partitions.getRetainedBytes() > 0) {
            isCheckScheduled = true;
            services.getLoop()
                    .scheduleAction(
                            CHECK_INTERVAL,
                            () -> {
                                isCheckScheduled = false;
                                evictFiles();
                                scheduleCheck();
                            });
        }
    }

    /** Evicts the oldest job's files first. */
    private void evictFiles() {
        long runningBytes = partitions.getUsedBytes() + temporaryBytes.getAsLong();
        long maxBytes =
                runningBytes == 0
                        ? partitions.getBudgetBytes()
                        : (long) (MAX_BUDGET_FRACTION * partitions.getBudgetBytes()) - runningBytes;
        for (RetentionOrder order : ordersByJobId.values()) {
            long excessBytes = partitions.getRetainedBytes() - Math.max(0, maxBytes);
            if (excessBytes <= 0) {
                return;
            }
            Map<Integer, List<PartitionInfo>> filesByStage =
                    partitions.listFiles(order.getJobId()).stream()
                            .collect(Collectors.groupingBy(file -> file.getKey().getStageIndex()));
            List<PartitionId> evictedIds = new ArrayList<>();
            for (int stageIndex : order.getStageIndexesList()) {
                for (PartitionInfo file : filesByStage.getOrDefault(stageIndex, List.of())) {
                    if (excessBytes > 0) {
                        excessBytes -= file.getStoredBytes();
                        evictedIds.add(PartitionId.fromKey(file.getKey()));
                    }
                }
            }
            partitions.deletePartitions(evictedIds);
        }
    }

    /** Gives {@code job} the files of its reused stages, and reports them. */
    public void reuseFiles(WorkerJob job, ReuseOrder order) {
        job.reportEvent(WorkerEvent.newBuilder().setReusedFiles(linkFiles(job, order)));
    }

    private JobFiles.Builder linkFiles(WorkerJob job, ReuseOrder order) {
        long jobId = job.getDefinition().getJobId();
        Map<Integer, Integer> indexesBySourceIndex = new HashMap<>();
        for (int row = 0; row < order.getStageIndexesCount(); row++) {
            indexesBySourceIndex.put(order.getSourceStageIndexes(row), order.getStageIndexes(row));
        }
        JobFiles.Builder reply = JobFiles.newBuilder().setJobId(jobId);
        for (PartitionInfo file : partitions.listFiles(order.getSourceJobId())) {
            Integer stageIndex = indexesBySourceIndex.get(file.getKey().getStageIndex());
            if (stageIndex != null) {
                try {
                    reply.addPartitions(
                            partitions.linkPartition(
                                    file,
                                    file.getKey().toBuilder()
                                            .setJobId(jobId)
                                            .setStageIndex(stageIndex)
                                            .build()));
                } catch (IOException e) {
                    LOG.info(
                            "Cannot reuse partition {}: {}",
                            PartitionId.fromKey(file.getKey()),
                            e.toString());
                }
            }
        }
        return reply;
    }

    public void startUpload(RetainedUpload upload) {
        StoredPartition partition =
                partitions.acquirePartition(
                        PartitionId.fromKey(upload.getKey()), upload.getDigest());
        services.getLoop()
                .runBlocking(
                        () ->
                                partition == null
                                        ? TransferOutcome.TRANSFER_OUTCOME_SOURCE_INVALID
                                        : uploadFile(partition, upload.getUri()),
                        outcome ->
                                services.events()
                                        .reportEvent(
                                                WorkerEvent.newBuilder()
                                                        .setRetainedUploadFinished(
                                                                RetainedUploadFinished.newBuilder()
                                                                        .setKey(upload.getKey())
                                                                        .setOutcome(outcome))));
    }

    private TransferOutcome uploadFile(StoredPartition partition, String uri) {
        try {
            if (!partitions.verifyPartition(partition)) {
                return TransferOutcome.TRANSFER_OUTCOME_SOURCE_INVALID;
            }
            return services.store()
                    .callOnce(
                            store -> {
                                // The name has the digest, and an earlier leader may have had it
                                // uploaded.
                                if (store.findObject(uri).isEmpty()) {
                                    store.putFile(uri, partition.getPath());
                                }
                                return TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED;
                            });
        } catch (IOException e) {
            LOG.info("Cannot upload {}: {}", uri, e.toString());
            return TransferOutcome.TRANSFER_OUTCOME_FAILED;
        } finally {
            partition.releasePartition();
        }
    }
}
