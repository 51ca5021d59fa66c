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
    private final Map<Long, BitSet> indexesByJobId = new LinkedHashMap<>();

    /** Null after a change. */
    private @Nullable List<CompletedStages> stages;

    /** Call in log order. A sequence of records may be repeated. */
    public synchronized void addRecord(MetadataRecord record) {
        if (record.hasStageCompleted()) {
            indexesByJobId
                    .computeIfAbsent(record.getJobId(), _ -> new BitSet())
                    .set(record.getStageCompleted().getStageIndex());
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
                            .map(
                                    job ->
                                            CompletedStages.newBuilder()
                                                    .setJobId(job.getKey())
                                                    .addAllStageIndexes(
                                                            job.getValue().stream()
                                                                    .boxed()
                                                                    .toList())
                                                    .build())
                            .toList();
        }
        return stages;
    }
}
