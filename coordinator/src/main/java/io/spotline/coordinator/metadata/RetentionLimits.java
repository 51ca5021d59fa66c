package io.spotline.coordinator.metadata;

import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.RetainedData;
import java.util.List;
import java.util.Optional;

/**
 * Bounds what ended jobs retain, because every snapshot and full entry of the decision log holds
 * their digests. The state machine applies the limits at a job's end, so every replica must use the
 * same. Data that it has accepted lasts for its retention.
 */
final class RetentionLimits {
    static final int MAX_JOB_COUNT = 1000;
    static final int MAX_METADATA_BYTES = 128 << 20;

    /** The Raft entries of earlier releases must keep their outcome, which had no refusal. */
    static final int MIN_PLAN_VERSION = 5;

    private RetentionLimits() {}

    /** Returns why {@code data} does not fit beside that of {@code retainingEnds}. */
    static Optional<String> findRefusal(RetainedData data, List<MetadataRecord> retainingEnds) {
        long metadataBytes = data.getSerializedSize();
        for (MetadataRecord end : retainingEnds) {
            metadataBytes += end.getRetainedData().getSerializedSize();
        }
        String limit;
        if (retainingEnds.size() >= MAX_JOB_COUNT) {
            limit = MAX_JOB_COUNT + " retaining jobs";
        } else if (metadataBytes > MAX_METADATA_BYTES && !retainingEnds.isEmpty()) {
            limit = (MAX_METADATA_BYTES >> 20) + " MiB of retained digests";
        } else {
            return Optional.empty();
        }
        return Optional.of(
                "the cluster had reached its limit of %s; 'spotline retained delete' makes room for later jobs"
                        .formatted(limit));
    }
}
