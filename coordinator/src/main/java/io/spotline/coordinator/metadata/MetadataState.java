package io.spotline.coordinator.metadata;

import com.google.protobuf.ByteString;
import io.spotline.protocol.message.CacheDeleted;
import io.spotline.protocol.message.CacheOwner;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.KeyOwner;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.NamedToken;
import io.spotline.protocol.message.RecordOutcome;
import io.spotline.protocol.message.StateCommand;
import io.spotline.protocol.message.StateCommandResult;
import io.spotline.protocol.message.StateImage;
import io.spotline.protocol.message.StatePosition;
import io.spotline.protocol.message.StateRecord;
import io.spotline.protocol.message.TenureStart;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * The retained metadata records. Deterministic and thread-safe.
 *
 * <p>Each accepted record gets the next sequence number. Adding the retained records in that order
 * to an empty state reproduces this one, so snapshots and decision log entries are record lists.
 */
public final class MetadataState {
    /** The limits on ended jobs that need no more cleanup. Every replica must use the same. */
    static final int MAX_CLEANED_JOB_COUNT = 1000;

    private static final long MAX_CLEANED_JOB_BYTES = 32 << 20;
    private static final int MAX_EARLIER_POSITION_COUNT = 256;
    // The Raft log of an earlier release can have a job with the key of an evicted one.
    private static final int MIN_EVICTED_KEYS_PLAN_VERSION = 6;
    private static final String WEBHOOK_KEY = "webhook";

    /** A running job adds about three records per second, so a generation lasts a few nights. */
    static final int RECORDS_PER_JAR_GENERATION = 1 << 17;

    private final NavigableMap<Long, StateRecord> recordsBySequence = new TreeMap<>();
    private final Map<Long, RetainedJob> jobsById = new LinkedHashMap<>();
    private final Map<String, Long> jobIdsByIdempotencyKey = new HashMap<>();
    private final IdempotencyKeys evictedKeys = new IdempotencyKeys(recordsBySequence);
    private final Map<Long, String> reservedOutputsByJobId = new LinkedHashMap<>();
    private final SequencedMap<Long, Long> cleanedBytesByJobId = new LinkedHashMap<>();
    private final Map<String, Long> clusterSequencesByKey = new HashMap<>();
    private final Map<String, Long> generationsByCacheName = new HashMap<>();
    private final Map<String, NamedToken> tokensByName = new TreeMap<>();
    private final Map<String, CacheOwner> ownersByCacheName = new HashMap<>();
    private final List<StatePosition> earlierPositions = new ArrayList<>();
    private long cleanedBytes;
    private long idleJarGenerationCount;
    private long tenureId;
    private long sequence;
    private long leaderEpoch;

    private long evictionSequence;
    private long decisionNumberHint;

    public synchronized StateCommandResult applyCommand(StateCommand command) {
        if (command.hasTenureStart()) {
            startTenure(command.getTenureStart());
        }
        if (command.getDecisionNumberHint() != 0) {
            decisionNumberHint = command.getDecisionNumberHint();
        }
        StateCommandResult.Builder result = StateCommandResult.newBuilder();
        for (StateRecord proposal : command.getRecordsList()) {
            RecordOutcome outcome = decideOutcome(proposal);
            if (outcome == RecordOutcome.RECORD_OUTCOME_ACCEPTED) {
                addRecord(proposal.toBuilder().setSequence(++sequence).build());
            }
            result.addOutcomes(outcome);
        }
        return result.build();
    }

    private void startTenure(TenureStart start) {
        if (start.hasRestoredState()) {
            applyImage(start.getRestoredState());
        }
        earlierPositions.add(getPosition());
        if (earlierPositions.size() > MAX_EARLIER_POSITION_COUNT) {
            earlierPositions.removeFirst();
        }
        tenureId = start.getTenureId();
        leaderEpoch = start.getLeaderEpoch();
    }

    private RecordOutcome decideOutcome(StateRecord proposal) {
        MetadataRecord record = proposal.getRecord();
        RetainedJob job = jobsById.get(record.getJobId());
        boolean isAccepted;
        if (proposal.hasCacheDeleted()) {
            CacheDeleted deletion = proposal.getCacheDeleted();
            isAccepted =
                    deletion.getGeneration() == getCacheGeneration(deletion.getCacheName()) + 1
                            && findCacheUser(deletion.getCacheName()).isEmpty();
        } else if (proposal.hasNamedToken()) {
            isAccepted = acceptsToken(proposal.getNamedToken());
        } else if (proposal.hasCacheOwner()) {
            CacheOwner claim = proposal.getCacheOwner();
            isAccepted =
                    claim.getGeneration() == getCacheGeneration(claim.getCacheName())
                            && findCacheOwner(claim.getCacheName()).isEmpty();
        } else if (record.getJobId() == 0) {
            isAccepted =
                    record.hasPriceChanged()
                            || record.hasStatistics()
                            || record.hasFleetChanged()
                            || record.hasFleetState()
                            || proposal.hasNotifiedSequence()
                            || proposal.getIdleJarGenerationCount() > idleJarGenerationCount;
        } else if (record.hasJobSubmitted()) {
            JobSubmitted submission = record.getJobSubmitted();
            if (jobIdsByIdempotencyKey.containsKey(submission.getIdempotencyKey())
                    || (submission.getGraph().getPlanVersion() >= MIN_EVICTED_KEYS_PLAN_VERSION
                            && evictedKeys.findOwner(submission.getIdempotencyKey()).isPresent())) {
                return RecordOutcome.RECORD_OUTCOME_DUPLICATE_KEY;
            }
            if (findOutputOwner(submission.getDefinition().getOutputUri()).isPresent()) {
                return RecordOutcome.RECORD_OUTCOME_OUTPUT_RESERVED;
            }
            if (submission.getJarGeneration() < getJarGeneration() - 1) {
                return RecordOutcome.RECORD_OUTCOME_JAR_EXPIRED;
            }
            if (submission.hasResumption()
                    && findRetainingEnd(submission.getResumption().getSourceJobId()).isEmpty()) {
                return RecordOutcome.RECORD_OUTCOME_DATA_RELEASED;
            }
            if (submission.getCacheLookup().getGeneration()
                    != getCacheGeneration(submission.getOptions().getCacheName())) {
                return RecordOutcome.RECORD_OUTCOME_CACHE_DELETED;
            }
            isAccepted = job == null;
        } else {
            isAccepted = job != null && job.acceptsRecord(proposal);
        }
        return isAccepted
                ? RecordOutcome.RECORD_OUTCOME_ACCEPTED
                : RecordOutcome.RECORD_OUTCOME_REJECTED;
    }

    /** A delayed repetition of a creation must not undo the token's revocation. */
    private boolean acceptsToken(NamedToken token) {
        Optional<NamedToken> current =
                findToken(token.getReport().getName()).filter(other -> !other.getIsRevoked());
        return token.getIsRevoked()
                ? current.filter(other -> other.getTokenSha256().equals(token.getTokenSha256()))
                        .isPresent()
                : current.isEmpty() && findTokenByHash(token.getTokenSha256()).isEmpty();
    }

    private void addRecord(StateRecord added) {
        if (added.hasKeyOwner()) {
            evictedKeys.addRecord(added);
            return;
        }
        MetadataRecord record = added.getRecord();
        long jobId = record.getJobId();
        if (jobId == 0) {
            idleJarGenerationCount =
                    Math.max(idleJarGenerationCount, added.getIdleJarGenerationCount());
            String key = record.getRecordCase() + ":" + record.getPriceChanged().getPool();
            if (added.hasCacheDeleted()) {
                CacheDeleted deletion = added.getCacheDeleted();
                generationsByCacheName.put(deletion.getCacheName(), deletion.getGeneration());
                key = "cache:" + deletion.getCacheName();
            } else if (added.hasNamedToken()) {
                String name = added.getNamedToken().getReport().getName();
                tokensByName.put(name, added.getNamedToken());
                key = "token:" + name;
            } else if (added.hasCacheOwner()) {
                ownersByCacheName.put(added.getCacheOwner().getCacheName(), added.getCacheOwner());
                key = "cache-owner:" + added.getCacheOwner().getCacheName();
            }
            if (added.hasNotifiedSequence()) {
                key = WEBHOOK_KEY;
            }
            Long supersededSequence = clusterSequencesByKey.put(key, added.getSequence());
            if (supersededSequence != null) {
                recordsBySequence.remove(supersededSequence);
            }
            recordsBySequence.put(added.getSequence(), added);
            return;
        }
        RetainedJob job =
                jobsById.computeIfAbsent(
                        jobId, _ -> new RetainedJob(recordsBySequence, this::listRetainingEnds));
        job.addRecord(added);
        if (record.hasJobSubmitted()) {
            JobSubmitted submission = record.getJobSubmitted();
            reservedOutputsByJobId.put(jobId, submission.getDefinition().getOutputUri());
            if (!submission.getIdempotencyKey().isEmpty()) {
                jobIdsByIdempotencyKey.put(submission.getIdempotencyKey(), jobId);
            }
        } else if (record.hasJobEnded()) {
            reservedOutputsByJobId.remove(jobId);
        } else if (added.hasCleaned()) {
            long retainedBytes = job.computeRetainedBytes();
            cleanedBytesByJobId.put(jobId, retainedBytes);
            cleanedBytes += retainedBytes;
            evictCleanedJobs();
        }
    }

    private void evictCleanedJobs() {
        while (cleanedBytesByJobId.size() > MAX_CLEANED_JOB_COUNT
                || cleanedBytes > MAX_CLEANED_JOB_BYTES) {
            Map.Entry<Long, Long> oldest = cleanedBytesByJobId.pollFirstEntry();
            cleanedBytes -= oldest.getValue();
            RetainedJob job = Objects.requireNonNull(jobsById.remove(oldest.getKey()));
            jobIdsByIdempotencyKey.remove(job.getSubmission().getIdempotencyKey());
            evictionSequence = Math.max(evictionSequence, job.getLastSequence());
            JobMetadata metadata = job.createMetadata();
            job.removeAllRecords();
            evictedKeys.addEvictedJob(metadata);
        }
    }

    /**
     * Returns the changes after {@code baseSequence}. Returns the whole state if that is 0, or if
     * some of the changes concern a job that has been evicted.
     */
    public synchronized StateImage createImage(long baseSequence) {
        long usableBaseSequence = baseSequence < evictionSequence ? 0 : baseSequence;
        return StateImage.newBuilder()
                .setBaseSequence(usableBaseSequence)
                .addAllRecords(getRecordsAfter(usableBaseSequence))
                .setPosition(getPosition())
                .addAllEarlierPositions(usableBaseSequence == 0 ? earlierPositions : List.of())
                .setLeaderEpoch(leaderEpoch)
                .setEvictionSequence(evictionSequence)
                .setDecisionNumberHint(decisionNumberHint)
                .build();
    }

    /** Replaces this state with a whole image, or adds the changes since the current position. */
    public synchronized void applyImage(StateImage image) {
        if (image.getBaseSequence() == 0) {
            recordsBySequence.clear();
            jobsById.clear();
            jobIdsByIdempotencyKey.clear();
            evictedKeys.clearKeys();
            reservedOutputsByJobId.clear();
            cleanedBytesByJobId.clear();
            clusterSequencesByKey.clear();
            generationsByCacheName.clear();
            tokensByName.clear();
            ownersByCacheName.clear();
            earlierPositions.clear();
            cleanedBytes = 0;
            idleJarGenerationCount = 0;
        } else if (image.getBaseSequence() != sequence) {
            throw new IllegalArgumentException(
                    "baseSequence=%d of the changes differs from sequence=%d of the state"
                            .formatted(image.getBaseSequence(), sequence));
        }
        image.getRecordsList().forEach(this::addRecord);
        earlierPositions.addAll(image.getEarlierPositionsList());
        tenureId = image.getPosition().getTenureId();
        sequence = image.getPosition().getSequence();
        leaderEpoch = image.getLeaderEpoch();

        evictionSequence = image.getEvictionSequence();
        decisionNumberHint = image.getDecisionNumberHint();
    }

    public synchronized StatePosition getPosition() {
        return StatePosition.newBuilder().setTenureId(tenureId).setSequence(sequence).build();
    }

    /** Returns whether this state's history passes through {@code position}. */
    public synchronized boolean containsPosition(StatePosition position) {
        if (position.getTenureId() == 0 || position.getTenureId() == tenureId) {
            return position.getSequence() <= sequence;
        }
        return earlierPositions.stream()
                .anyMatch(
                        end ->
                                end.getTenureId() == position.getTenureId()
                                        && end.getSequence() >= position.getSequence());
    }

    public synchronized long getLeaderEpoch() {
        return leaderEpoch;
    }

    /** Returns the generation of new jars. A submission may also use the previous one. */
    public synchronized long getJarGeneration() {
        return sequence / RECORDS_PER_JAR_GENERATION + idleJarGenerationCount;
    }

    public synchronized long getIdleJarGenerationCount() {
        return idleJarGenerationCount;
    }

    public synchronized boolean hasUnfinishedJobs() {
        return !reservedOutputsByJobId.isEmpty();
    }

    /** Returns the oldest jar generation that an unfinished or a future job can use. */
    public synchronized long findOldestJarGeneration() {
        return reservedOutputsByJobId.keySet().stream()
                .map(jobsById::get)
                .mapToLong(job -> job.getSubmission().getJarGeneration())
                .reduce(getJarGeneration() - 1, Math::min);
    }

    public synchronized long getDecisionNumberHint() {
        return decisionNumberHint;
    }

    public synchronized List<StateRecord> getRecordsAfter(long baseSequence) {
        return List.copyOf(recordsBySequence.tailMap(baseSequence, false).values());
    }

    /** Returns the retained price, statistics and fleet records. */
    public synchronized List<MetadataRecord> getClusterRecords() {
        return clusterSequencesByKey.values().stream()
                .sorted()
                .map(recordsBySequence::get)
                .map(StateRecord::getRecord)
                .toList();
    }

    /** Returns the jobs in the order of their submission. */
    public synchronized List<JobMetadata> getJobs() {
        return jobsById.values().stream().map(RetainedJob::createMetadata).toList();
    }

    public synchronized Optional<JobMetadata> findJob(long jobId) {
        return Optional.ofNullable(jobsById.get(jobId)).map(RetainedJob::createMetadata);
    }

    public synchronized Optional<KeyOwner> findKeyOwner(String key) {
        return Optional.ofNullable(jobIdsByIdempotencyKey.get(key))
                .flatMap(this::findJob)
                .map(IdempotencyKeys::describeOwner)
                .or(() -> evictedKeys.findOwner(key));
    }

    /** Returns the summary of a job that has left the list, while its idempotency key lasts. */
    public synchronized Optional<JobReport> findEvictedReport(long jobId) {
        return evictedKeys.findSummary(jobId);
    }

    /** Returns empty for a job that has been cleaned. Unlike {@link #findJob}, copies nothing. */
    public synchronized Optional<JobSubmitted> findActiveSubmission(long jobId) {
        return Optional.ofNullable(jobsById.get(jobId))
                .filter(job -> !job.isCleaned())
                .map(RetainedJob::getSubmission);
    }

    /** Returns the end of a job that retains data, with that data. */
    public synchronized Optional<MetadataRecord> findRetainingEnd(long jobId) {
        return Optional.ofNullable(jobsById.get(jobId)).flatMap(RetainedJob::findRetainingEnd);
    }

    /** Returns the ends of all jobs that retain data, oldest first. */
    public synchronized List<MetadataRecord> listRetainingEnds() {
        return jobsById.values().stream()
                .flatMap(job -> job.findRetainingEnd().stream())
                .sorted(Comparator.comparingLong(MetadataRecord::getTimeMicros))
                .toList();
    }

    /**
     * Returns whether the objects of the ended job {@code jobId} are retained, or are used by a job
     * that is unfinished or retains data. Once false, it stays so: a job gets its objects from one
     * that retains data.
     */
    public synchronized boolean isDataInUse(long jobId) {
        return findRetainingEnd(jobId).isPresent()
                || jobsById.values().stream()
                        .anyMatch(job -> job.listOwnerJobIds().contains(jobId));
    }

    /**
     * Returns {@code committed} with the data that the state has added to a job's end, or as the
     * packed completion that the state shares with the scheduler.
     */
    public synchronized StateRecord completeRecord(StateRecord committed) {
        return committed.getRecord().hasJobEnded() || committed.getRecord().hasStageCompleted()
                ? recordsBySequence.getOrDefault(committed.getSequence(), committed)
                : committed;
    }

    /** Returns empty if no leader has had a webhook. */
    public synchronized Optional<Long> findNotifiedSequence() {
        return Optional.ofNullable(clusterSequencesByKey.get(WEBHOOK_KEY))
                .map(recordsBySequence::get)
                .map(StateRecord::getNotifiedSequence);
    }

    /** Returns how often the cache has been deleted. */
    public synchronized long getCacheGeneration(String cacheName) {
        return generationsByCacheName.getOrDefault(cacheName, 0L);
    }

    /** Returns empty if no job has used the cache since its last deletion. */
    public synchronized Optional<String> findCacheOwner(String cacheName) {
        return Optional.ofNullable(ownersByCacheName.get(cacheName))
                .filter(claim -> claim.getGeneration() == getCacheGeneration(cacheName))
                .map(CacheOwner::getOwner);
    }

    /** Returns the latest token of each name, revoked or not, by name. */
    public synchronized List<NamedToken> listTokens() {
        return List.copyOf(tokensByName.values());
    }

    public synchronized Optional<NamedToken> findToken(String name) {
        return Optional.ofNullable(tokensByName.get(name));
    }

    public synchronized Optional<NamedToken> findTokenByHash(ByteString sha256) {
        return tokensByName.values().stream()
                .filter(token -> token.getTokenSha256().equals(sha256))
                .findFirst();
    }

    /** Returns an unfinished job that uses the cache. */
    public synchronized Optional<Long> findCacheUser(String cacheName) {
        return reservedOutputsByJobId.keySet().stream()
                .filter(
                        jobId ->
                                Objects.requireNonNull(jobsById.get(jobId))
                                        .getSubmission()
                                        .getOptions()
                                        .getCacheName()
                                        .equals(cacheName))
                .findFirst();
    }

    public synchronized boolean isJobUnfinished(long jobId) {
        return reservedOutputsByJobId.containsKey(jobId);
    }

    /** Returns an unfinished job whose output equals, contains or is inside {@code outputUri}. */
    public synchronized Optional<Long> findOutputOwner(String outputUri) {
        return reservedOutputsByJobId.entrySet().stream()
                .filter(reservation -> areOverlapping(reservation.getValue(), outputUri))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** Returns whether two directories are equal or nested. Neither URI ends with a slash. */
    public static boolean areOverlapping(String leftUri, String rightUri) {
        return (leftUri + "/").startsWith(rightUri + "/") || rightUri.startsWith(leftUri + "/");
    }
}
