package io.spotline.coordinator.metadata;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.KeyOwner;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.protocol.message.StateRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;

/** The idempotency keys of the jobs that have left the list, each in one small record. */
public final class IdempotencyKeys {
    /** About 10 MB. Every replica must use the same limits. */
    static final int MAX_KEY_COUNT = 20_000;

    private static final int MAX_SUMMARY_BYTES = 2048;

    private final NavigableMap<Long, StateRecord> recordsBySequence;
    private final SequencedMap<String, StateRecord> recordsByKey = new LinkedHashMap<>();
    private final Map<Long, JobReport> summariesByJobId = new HashMap<>();

    /** Adds its records to {@code recordsBySequence}, which the whole state shares. */
    IdempotencyKeys(NavigableMap<Long, StateRecord> recordsBySequence) {
        this.recordsBySequence = recordsBySequence;
    }

    /** Returns a digest that is equal for the repetitions of a submission. */
    public static ByteString digestDefinition(JobDefinition definition) {
        Hasher hasher = Hashing.sha256().newHasher();
        CodedOutputStream output = CodedOutputStream.newInstance(Funnels.asOutputStream(hasher));
        output.useDeterministicSerialization();
        try {
            definition.toBuilder()
                    .clearJobId()
                    .clearJarUri()
                    .clearCheckpointUri()
                    .clearRetainsNothing()
                    .build()
                    .writeTo(output);
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ByteString.copyFrom(hasher.hash().asBytes());
    }

    static KeyOwner describeOwner(JobMetadata job) {
        JobSubmitted submission = job.getSubmission().getJobSubmitted();
        return KeyOwner.newBuilder()
                .setIdempotencyKey(submission.getIdempotencyKey())
                .setJobId(job.getJobId())
                .setOwner(job.getOwner())
                .setDefinitionSha256(digestDefinition(job.getDefinition()))
                .setRequestDigest(submission.getRequestDigest())
                .build();
    }

    /** Skips a SELECT, which publishes nothing, and whose result is deleted with its job. */
    void addEvictedJob(JobMetadata job) {
        JobSubmitted submission = job.getSubmission().getJobSubmitted();
        if (!submission.getIdempotencyKey().isEmpty() && !submission.hasQueryResult()) {
            addRecord(
                    StateRecord.newBuilder()
                            .setSequence(job.records().getLast().getSequence())
                            .setKeyOwner(
                                    describeOwner(job).toBuilder().setSummary(summarizeJob(job)))
                            .build());
        }
    }

    private static JobReport summarizeJob(JobMetadata job) {
        JobReport report = job.findRecord(RecordCase.JOB_ENDED).orElseThrow().getJobEnded();
        JobReport.Builder summary =
                JobMetadata.summarizeReport(report).toBuilder()
                        .setOwner(job.getOwner())
                        .clearForecast()
                        .clearCacheMisses()
                        .clearCopiedBytesByCause();
        if (summary.hasFailure() && summary.build().getSerializedSize() > MAX_SUMMARY_BYTES) {
            summary.setFailure(Failure.newBuilder().setMessage("the cause is no longer stored"));
        }
        if (summary.build().getSerializedSize() > MAX_SUMMARY_BYTES) {
            summary.clearCounters();
        }
        return summary.build();
    }

    void addRecord(StateRecord added) {
        KeyOwner owner = added.getKeyOwner();
        // Earlier releases accepted the key of an evicted job again.
        removeKey(owner.getIdempotencyKey());
        recordsByKey.put(owner.getIdempotencyKey(), added);
        summariesByJobId.put(owner.getJobId(), owner.getSummary());
        recordsBySequence.put(added.getSequence(), added);
        if (recordsByKey.size() > MAX_KEY_COUNT) {
            removeKey(recordsByKey.firstEntry().getKey());
        }
    }

    private void removeKey(String key) {
        StateRecord removed = recordsByKey.remove(key);
        if (removed != null) {
            summariesByJobId.remove(removed.getKeyOwner().getJobId());
            recordsBySequence.remove(removed.getSequence());
        }
    }

    void clearKeys() {
        recordsByKey.clear();
        summariesByJobId.clear();
    }

    Optional<KeyOwner> findOwner(String key) {
        return Optional.ofNullable(recordsByKey.get(key)).map(StateRecord::getKeyOwner);
    }

    Optional<JobReport> findSummary(long jobId) {
        return Optional.ofNullable(summariesByJobId.get(jobId));
    }
}
