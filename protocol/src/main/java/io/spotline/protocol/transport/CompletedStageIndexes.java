package io.spotline.protocol.transport;

import io.spotline.protocol.message.CompletedStages;
import io.spotline.protocol.message.MetadataRecord;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The completed stages of the jobs that have not ended, for invitations. Thread-safe. */
public final class CompletedStageIndexes {
    private record Indexes(BitSet completed, BitSet saved) {}

    private final Map<Long, Indexes> indexesByJobId = new LinkedHashMap<>();

    /** Null after a change. */
    private @Nullable List<CompletedStages> stages;

    /** Call in log order. A sequence of records may be repeated. */
    public synchronized void addRecord(MetadataRecord record) {
        if (record.hasStageCompleted()) {
            indexesByJobId
                    .computeIfAbsent(
                            record.getJobId(), _ -> new Indexes(new BitSet(), new BitSet()))
                    .completed
                    .set(record.getStageCompleted().getStageIndex());
            stages = null;
        } else if (record.hasCheckpointSaved() && indexesByJobId.containsKey(record.getJobId())) {
            indexesByJobId
                    .get(record.getJobId())
                    .saved
                    .set(record.getCheckpointSaved().getStageIndex());
            stages = null;
        } else if (record.hasJobEnded()) {
            indexesByJobId.remove(record.getJobId());
            stages = null;
        }
    }

    public synchronized List<CompletedStages> listStages() {
        if (stages == null) {
            stages =
                    indexesByJobId.entrySet().stream()
                            .map(job -> describeJob(job.getKey(), job.getValue()))
                            .toList();
        }
        return stages;
    }

    private static CompletedStages describeJob(long jobId, Indexes indexes) {
        CompletedStages.Builder job = CompletedStages.newBuilder().setJobId(jobId);
        indexes.completed.stream().forEach(job::addStageIndexes);
        indexes.saved.stream().forEach(job::addSavedStageIndexes);
        return job.build();
    }
}
