package io.spotline.coordinator.metadata;

import io.spotline.plan.Resumptions;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.PackedCompletions;
import io.spotline.protocol.message.DataSaved;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.JobUpgraded;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.protocol.message.PublicationState;
import io.spotline.protocol.message.RetainedData;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageReport;
import io.spotline.protocol.message.StateRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The acceptance and supersede rules for the records of one job. */
final class RetainedJob {
    static final int MAX_LOG_MESSAGE_COUNT = 1000;

    /** At most one record is retained per slot. */
    private record Slot(RecordCase kind, int stageIndex) {}

    private static final Slot COMMIT_SLOT = new Slot(RecordCase.COMMIT_DECIDED, 0);
    private static final Slot FOUND_OUTPUT_SLOT = new Slot(RecordCase.OUTPUT_FOUND, 0);
    private static final Slot END_SLOT = new Slot(RecordCase.JOB_ENDED, 0);

    /** The slots that a job keeps when it starts again from its input. */
    private static final Set<RecordCase> RESTART_SLOT_KINDS =
            Set.of(RecordCase.ACCOUNTING, RecordCase.OUTPUT_MARKED, RecordCase.OUTPUT_FOUND);

    private final NavigableMap<Long, StateRecord> recordsBySequence;
    private final Supplier<List<MetadataRecord>> listRetainingEnds;
    private final NavigableSet<Long> sequences = new TreeSet<>();

    /**
     * The records of the stages of branches. Requests do not read them, and there can be millions.
     */
    private final Set<Long> branchSequences = new HashSet<>();

    private final Map<Slot, Long> sequencesBySlot = new HashMap<>();
    private final Deque<Long> logSequences = new ArrayDeque<>();
    private boolean isCleaned;
    private long lastSequence;

    /** The job adds its records to {@code recordsBySequence}, which all jobs share. */
    RetainedJob(
            NavigableMap<Long, StateRecord> recordsBySequence,
            Supplier<List<MetadataRecord>> listRetainingEnds) {
        this.listRetainingEnds = listRetainingEnds;
        this.recordsBySequence = recordsBySequence;
    }

    JobSubmitted getSubmission() {
        return Objects.requireNonNull(recordsBySequence.get(sequences.first()))
                .getRecord()
                .getJobSubmitted();
    }

    /** Returns the job's end with the data that it retains, if it does. */
    Optional<MetadataRecord> findRetainingEnd() {
        return Optional.ofNullable(sequencesBySlot.get(END_SLOT))
                .map(recordsBySequence::get)
                .map(StateRecord::getRecord)
                .filter(MetadataRecord::hasRetainedData);
    }

    /** Returns the other jobs whose stored objects this job, or one that resumes it, can read. */
    List<Long> listOwnerJobIds() {
        return findRetainingEnd()
                .map(end -> end.getRetainedData().getOwnerJobIdsList())
                .orElseGet(() -> getSubmission().getResumption().getOwnerJobIdsList());
    }

    boolean isCleaned() {
        return isCleaned;
    }

    long getLastSequence() {
        return lastSequence;
    }

    JobMetadata createMetadata() {
        return new JobMetadata(sequences.stream().map(recordsBySequence::get).toList());
    }

    boolean acceptsRecord(StateRecord proposal) {
        boolean isEnded = sequencesBySlot.containsKey(END_SLOT);
        if (proposal.hasLogMessage()) {
            return !isCleaned;
        }
        if (proposal.hasCleaned()) {
            return isEnded && !isCleaned && findRetainingEnd().isEmpty();
        }
        MetadataRecord record = proposal.getRecord();
        if (record.hasDataSaved() || record.hasDataReleased()) {
            return findRetainingEnd()
                    .filter(
                            end ->
                                    record.hasDataReleased()
                                            || end.getRetainedData().getSavingStageIndexesCount()
                                                    > 0)
                    .isPresent();
        }
        if (isEnded) {
            return false;
        }
        if (proposal.hasJobUpgraded()) {
            return !sequencesBySlot.containsKey(COMMIT_SLOT);
        }
        return switch (record.getRecordCase()) {
            case ACCOUNTING, HISTORY, CHECKPOINT_REPAIRED, PUBLICATION_STATE, CONTROL_FILES -> true;
            case STORE_COPIES -> needsStoreCopies(record.getStoreCopies().getStageIndex());
            case JOB_ENDED -> acceptsEnd(record);
            case OUTPUT_FOUND -> isCancellable();
            default -> {
                Slot slot = findSlot(record);
                yield slot != null && !sequencesBySlot.containsKey(slot);
            }
        };
    }

    private boolean acceptsEnd(MetadataRecord end) {
        JobReport report = end.getJobEnded();
        return switch (report.getState()) {
            case JobStates.COMPLETED ->
                    sequencesBySlot.containsKey(COMMIT_SLOT)
                            || sequencesBySlot.containsKey(FOUND_OUTPUT_SLOT);
            case JobStates.CANCELLED -> isCancellable();
            default -> report.getState().equals(JobStates.FAILED);
        };
    }

    private boolean isCancellable() {
        return !sequencesBySlot.containsKey(COMMIT_SLOT) || isPublicationDenied();
    }

    private boolean isPublicationDenied() {
        return Optional.ofNullable(sequencesBySlot.get(new Slot(RecordCase.PUBLICATION_STATE, 0)))
                .map(recordsBySequence::get)
                .filter(
                        state ->
                                state.getRecord().getPublicationState()
                                        == PublicationState.PUBLICATION_STATE_DENIED)
                .isPresent();
    }

    void addRecord(StateRecord added) {
        long sequence = added.getSequence();
        if (added.getRecord().hasJobEnded()) {
            added = addRetainedData(addFailedBranches(addSavedCheckpoints(raiseTimes(added))));
            removeProgressRecords();
        } else if (added.getRecord().hasDataSaved()) {
            DataSaved saved = added.getRecord().getDataSaved();
            updateRetainingEnd(
                    end ->
                            end.setRetainedData(
                                    RetainedDataBuilder.addCopies(
                                            end.getRetainedData(), end.getJobId(), saved)));
        } else if (added.getRecord().hasDataReleased()) {
            updateRetainingEnd(MetadataRecord.Builder::clearRetainedData);
        } else if (added.hasCleaned()) {
            // Changes since an earlier position can lack the release, which this record removes.
            updateRetainingEnd(MetadataRecord.Builder::clearRetainedData);
            isCleaned = true;
            removeSlots(slot -> !slot.equals(END_SLOT));
        } else if (added.hasJobUpgraded()) {
            applyUpgrade(added.getJobUpgraded());
        } else if (added.hasLogMessage()) {
            logSequences.add(sequence);
            if (logSequences.size() > MAX_LOG_MESSAGE_COUNT) {
                removeRecord(logSequences.remove());
            }
        }
        Slot slot = findSlot(added.getRecord());
        if (slot != null) {
            removeRecord(sequencesBySlot.put(slot, sequence));
            if (!needsStoreCopies(slot.stageIndex())) {
                removeRecord(
                        sequencesBySlot.remove(
                                new Slot(RecordCase.STORE_COPIES, slot.stageIndex())));
            }
        }
        boolean isOfBranch = slot != null && isBranchStageSlot(slot);
        (isOfBranch ? branchSequences : sequences).add(sequence);
        lastSequence = sequence;
        recordsBySequence.put(sequence, isOfBranch ? packCompletion(added) : added);
    }

    private static StateRecord packCompletion(StateRecord added) {
        if (!added.getRecord().hasStageCompleted()) {
            return added;
        }
        StateRecord.Builder packed = added.toBuilder();
        packed.getRecordBuilder()
                .setStageCompleted(
                        PackedCompletions.packRecord(added.getRecord().getStageCompleted()));
        return packed.build();
    }

    private boolean isBranchStageSlot(Slot slot) {
        StageGraph graph = getSubmission().getGraph();
        return slot.kind() != RecordCase.BRANCH_FAILED
                && graph.getBranchesCount() > 0
                && slot.stageIndex() >= graph.getStagesCount();
    }

    private void applyUpgrade(JobUpgraded upgrade) {
        StateRecord.Builder first =
                Objects.requireNonNull(recordsBySequence.get(sequences.first())).toBuilder();
        JobSubmitted.Builder submission = first.getRecordBuilder().getJobSubmittedBuilder();
        submission.setUpgradedProtocolVersion(upgrade.getProtocolVersion());
        // A replayed submission of an ended job has no graph.
        if (upgrade.getRestartReasonsCount() > 0 && submission.hasGraph()) {
            // The clients of earlier releases did not request these side outputs.
            submission
                    .clearResumption()
                    .clearCacheLookup()
                    .getGraphBuilder()
                    .setHasTsvColumns(true)
                    .setHasHeaderDefinitions(true);
            removeSlots(slot -> !RESTART_SLOT_KINDS.contains(slot.kind()));
            createMetadata().records().stream()
                    .filter(retained -> retained.getRecord().hasCheckpointRepaired())
                    .forEach(repair -> removeRecord(repair.getSequence()));
        }
        recordsBySequence.put(first.getSequence(), first.build());
    }

    /**
     * A replayed end has its data or its refusal already, and lacks the records that it was built
     * from.
     */
    private StateRecord addRetainedData(StateRecord end) {
        if (end.getRecord().getJobEnded().getRetainedUntilEpochSeconds() > 0
                || !end.getRecord().getJobEnded().getRetentionRefusal().isEmpty()
                || sequences.isEmpty()) {
            return end;
        }
        StateRecord.Builder result = end.toBuilder();
        RetainedDataBuilder.buildData(createMetadata().records(), end.getRecord())
                .ifPresent(data -> retainOrRefuse(data, result.getRecordBuilder()));
        return result.build();
    }

    private void retainOrRefuse(RetainedData data, MetadataRecord.Builder end) {
        Optional<String> refusal =
                getSubmission().getGraph().getPlanVersion() < RetentionLimits.MIN_PLAN_VERSION
                        ? Optional.empty()
                        : RetentionLimits.findRefusal(data, listRetainingEnds.get());
        if (refusal.isPresent()) {
            end.getJobEndedBuilder().setRetentionRefusal(refusal.get());
        } else {
            end.setRetainedData(data)
                    .getJobEndedBuilder()
                    .setRetainedUntilEpochSeconds(data.getExpiryMicros() / 1e6);
        }
    }

    private void updateRetainingEnd(Consumer<MetadataRecord.Builder> update) {
        if (findRetainingEnd().isPresent()) {
            recordsBySequence.computeIfPresent(
                    sequencesBySlot.get(END_SLOT),
                    (_, end) -> {
                        StateRecord.Builder result = end.toBuilder();
                        update.accept(result.getRecordBuilder());
                        return result.build();
                    });
        }
    }

    /** A checkpoint can be saved between the creation of the final report and its commit. */
    private StateRecord addSavedCheckpoints(StateRecord end) {
        StateRecord.Builder result = end.toBuilder();
        JobReport.Builder report = result.getRecordBuilder().getJobEndedBuilder();
        for (StageReport.Builder stage : report.getStagesBuilderList()) {
            if (!List.of("saved", "released").contains(stage.getCheckpointState())
                    && hasCheckpoint(stage.getStageIndex())) {
                stage.setCheckpointState("saved");
                report.setSavedCheckpointCount(report.getSavedCheckpointCount() + 1);
            }
        }
        // The report lists no stage of a branch.
        long savedCount =
                sequencesBySlot.keySet().stream()
                        .filter(slot -> slot.kind() == RecordCase.CHECKPOINT_SAVED)
                        .count();
        report.setSavedCheckpointCount(
                Math.max(report.getSavedCheckpointCount(), (int) savedCount));
        return result.build();
    }

    /**
     * So can a branch be excluded, but a completed job has the exclusions of its manifest. A
     * replayed end lacks the records after the job's cleanup.
     */
    private StateRecord addFailedBranches(StateRecord end) {
        List<Failure> failures = createMetadata().listFailedBranches(Long.MAX_VALUE);
        JobReport report = end.getRecord().getJobEnded();
        if (report.getState().equals(JobStates.COMPLETED)
                || failures.size() <= report.getFailedBranchesCount()) {
            return end;
        }
        StateRecord.Builder result = end.toBuilder();
        result.getRecordBuilder()
                .getJobEndedBuilder()
                .clearFailedBranches()
                .addAllFailedBranches(failures)
                .getBranchCountsBuilder()
                .setFailedCount(failures.size());
        return result.build();
    }

    /** An accounting record, whose times a client may have seen, can overtake the final report. */
    private StateRecord raiseTimes(StateRecord end) {
        Long sequence = sequencesBySlot.get(new Slot(RecordCase.ACCOUNTING, 0));
        if (sequence == null) {
            return end;
        }
        MetadataRecord record = Objects.requireNonNull(recordsBySequence.get(sequence)).getRecord();
        JobReport accounting =
                record.getAccounting().toBuilder()
                        .setComputeSeconds(
                                record.getAccounting().getComputeSeconds()
                                        + record.getUnconfirmedComputeSeconds())
                        .build();
        StateRecord.Builder result = end.toBuilder();
        JobReport.Builder report = result.getRecordBuilder().getJobEndedBuilder();
        if (accounting.getWallSeconds() > report.getWallSeconds()) {
            JobMetadata.copyAccountedTimes(
                    accounting, report.setWallSeconds(accounting.getWallSeconds()));
        }
        return result.build();
    }

    private boolean needsStoreCopies(int stageIndex) {
        return !hasCheckpoint(stageIndex)
                && !sequencesBySlot.containsKey(
                        new Slot(RecordCase.CHECKPOINT_RELEASED, stageIndex));
    }

    private boolean hasCheckpoint(int stageIndex) {
        return sequencesBySlot.containsKey(new Slot(RecordCase.CHECKPOINT_SAVED, stageIndex));
    }

    /**
     * Keeps the log, the submission without its graph, the commit, whose parts the cleanup must
     * spare, the excluded branches, and the saved checkpoints with their digests. The final report
     * lists those, and the decision log may not have them yet.
     */
    private void removeProgressRecords() {
        for (StateRecord retained : createMetadata().records()) {
            MetadataRecord record = retained.getRecord();
            if (record.hasJobSubmitted()) {
                StateRecord.Builder trimmed = retained.toBuilder();
                trimmed.getRecordBuilder()
                        .getJobSubmittedBuilder()
                        .clearGraph()
                        .clearResumption()
                        .clearCacheLookup();
                recordsBySequence.put(retained.getSequence(), trimmed.build());
            } else if (!retained.hasLogMessage()
                    && !retained.hasJobUpgraded()
                    && findSlot(record) == null) {
                removeRecord(retained.getSequence());
            }
        }
        removeSlots(
                slot ->
                        slot.kind() != RecordCase.CHECKPOINT_SAVED
                                && slot.kind() != RecordCase.BRANCH_FAILED
                                && !slot.equals(COMMIT_SLOT)
                                && !slot.equals(FOUND_OUTPUT_SLOT)
                                && !(slot.kind() == RecordCase.STAGE_COMPLETED
                                        && hasCheckpoint(slot.stageIndex())));
    }

    private void removeSlots(Predicate<Slot> predicate) {
        for (Slot slot : sequencesBySlot.keySet().stream().filter(predicate).toList()) {
            removeRecord(sequencesBySlot.remove(slot));
        }
    }

    void removeAllRecords() {
        sequences.forEach(recordsBySequence::remove);
        branchSequences.forEach(recordsBySequence::remove);
    }

    long computeRetainedBytes() {
        return Stream.concat(sequences.stream(), branchSequences.stream())
                .map(recordsBySequence::get)
                .mapToLong(StateRecord::getSerializedSize)
                .sum();
    }

    private void removeRecord(@Nullable Long sequence) {
        if (sequence != null) {
            sequences.remove(sequence);
            branchSequences.remove(sequence);
            recordsBySequence.remove(sequence);
        }
    }

    private static @Nullable Slot findSlot(MetadataRecord record) {
        RecordCase kind = record.getRecordCase();
        return switch (kind) {
            case STAGE_RESOLVED -> new Slot(kind, record.getStageResolved().getStageIndex());
            case STAGE_COMPLETED -> new Slot(kind, record.getStageCompleted().getStageIndex());
            case CHECKPOINT_SAVED -> new Slot(kind, record.getCheckpointSaved().getStageIndex());
            case BRANCH_FAILED -> new Slot(kind, record.getBranchFailed().getBranchIndex());
            // That of a scatter's cache entries is negative.
            case DEPENDENCY_CHANGES ->
                    new Slot(kind, Resumptions.findRound(record.getDependencyChanges()));
            case CONTROL_FILES -> new Slot(kind, record.getControlFiles().getStageIndex());
            case STORE_COPIES -> new Slot(kind, record.getStoreCopies().getStageIndex());
            case CHECKPOINT_RELEASED ->
                    new Slot(kind, record.getCheckpointReleased().getStageIndex());
            case ACCOUNTING,
                    COMMIT_DECIDED,
                    JOB_ENDED,
                    OUTPUT_FOUND,
                    OUTPUT_MARKED,
                    PUBLICATION_STATE,
                    REUSE_CHECKED,
                    DATA_SAVED,
                    DATA_RELEASED ->
                    new Slot(kind, 0);
            default -> null;
        };
    }
}
