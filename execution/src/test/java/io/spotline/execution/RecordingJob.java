package io.spotline.execution;

import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.task.TaskEnvironment;
import io.spotline.protocol.message.DependencyRecord;
import io.spotline.protocol.message.DependencyRecordId;
import io.spotline.protocol.message.DependencySummary;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.TaskSpec;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Runs each task undivided, and keeps the dependency records that it stores. */
public final class RecordingJob extends RandomlyDividedJob {
    private final LoadedJob recordedJob;
    private final Map<DependencyRecordId, DependencyRecord> recordsById = new ConcurrentHashMap<>();

    public RecordingJob(LoadedJob job) {
        super(job, /* seed= */ 0);
        recordedJob = job;
    }

    @Override
    public PartitionInfo runTask(TaskSpec task, TaskEnvironment environment)
            throws TaskFailedException {
        return recordedJob.runTask(
                task,
                new ForwardingEnvironment(environment) {
                    @Override
                    public DependencyRecordId storeDependencyRecord(DependencyRecord record) {
                        DependencyRecordId id = environment.storeDependencyRecord(record);
                        recordsById.put(id, record);
                        return id;
                    }
                });
    }

    public DependencyRecord mergeRecords(DependencySummary summary) {
        DependencyRecord.Builder merged = DependencyRecord.newBuilder();
        summary.getRecordIdsList().forEach(id -> merged.mergeFrom(recordsById.get(id)));
        return merged.build();
    }
}
