package io.spotline.coordinator.metadata;

import static io.spotline.protocol.message.RecordOutcome.RECORD_OUTCOME_ACCEPTED;
import static io.spotline.protocol.message.RecordOutcome.RECORD_OUTCOME_DUPLICATE_KEY;
import static io.spotline.protocol.message.RecordOutcome.RECORD_OUTCOME_OUTPUT_RESERVED;
import static io.spotline.protocol.message.RecordOutcome.RECORD_OUTCOME_REJECTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.coordinator.metadata.DecisionLog.NumberedEntry;
import io.spotline.coordinator.submission.JarRepository;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.CheckpointReleased;
import io.spotline.protocol.message.CheckpointRepaired;
import io.spotline.protocol.message.CheckpointSaved;
import io.spotline.protocol.message.CommitDecided;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.JobUpgraded;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.protocol.message.PriceChanged;
import io.spotline.protocol.message.RecordOutcome;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageReport;
import io.spotline.protocol.message.StateCommand;
import io.spotline.protocol.message.StateImage;
import io.spotline.protocol.message.StatePosition;
import io.spotline.protocol.message.StateRecord;
import io.spotline.protocol.message.StoredEnvelope;
import io.spotline.protocol.message.TenureStart;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataStateTest {
    private final MetadataState state = new MetadataState();

    @Test
    void rejectsRepeatedAndLateRecords() {
        assertThat(completeStage(1, 0)).isEqualTo(RECORD_OUTCOME_REJECTED);
        submitJob(1, "a", "s3://b/out");
        assertThat(completeStage(1, 0)).isEqualTo(RECORD_OUTCOME_ACCEPTED);
        assertThat(completeStage(1, 0)).isEqualTo(RECORD_OUTCOME_REJECTED);
        assertThat(endJob(1, JobStates.COMPLETED)).isEqualTo(RECORD_OUTCOME_REJECTED);
        assertThat(decideCommit(1)).isEqualTo(RECORD_OUTCOME_ACCEPTED);
        assertThat(decideCommit(1)).isEqualTo(RECORD_OUTCOME_REJECTED);
        assertThat(endJob(1, JobStates.CANCELLED)).isEqualTo(RECORD_OUTCOME_REJECTED);
        assertThat(endJob(1, JobStates.COMPLETED)).isEqualTo(RECORD_OUTCOME_ACCEPTED);
        assertThat(endJob(1, JobStates.FAILED)).isEqualTo(RECORD_OUTCOME_REJECTED);
        assertThat(completeStage(1, 1)).isEqualTo(RECORD_OUTCOME_REJECTED);

        JobMetadata job = state.findJob(1).orElseThrow();
        assertThat(job.records()).hasSize(3);
        assertThat(job.findRecord(MetadataRecord.RecordCase.COMMIT_DECIDED))
                .as("for the cleanup")
                .isPresent();
        assertThat(job.getSubmission().getJobSubmitted().hasGraph()).isFalse();
    }

    @Test
    void discardsAllRecordsOfStagesAtARestart() {
        submitJob(1, "", "s3://b/out");
        applyRecord(createRecord(1).setAccounting(JobReport.getDefaultInstance()));
        applyRecord(createRecord(1).setCheckpointRepaired(CheckpointRepaired.getDefaultInstance()));
        applyRecord(createRecord(1).setCheckpointSaved(CheckpointSaved.getDefaultInstance()));
        completeStage(1, 0);
        upgradeJob(1, List.of());
        assertThat(completeStage(1, 0)).isEqualTo(RECORD_OUTCOME_REJECTED);

        upgradeJob(1, List.of("reason"));

        JobMetadata job = state.findJob(1).orElseThrow();
        assertThat(job.getSubmission().getJobSubmitted().getUpgradedProtocolVersion()).isEqualTo(5);
        assertThat(job.records())
                .filteredOn(retained -> !retained.hasJobUpgraded())
                .map(retained -> retained.getRecord().getRecordCase())
                .containsExactly(
                        MetadataRecord.RecordCase.JOB_SUBMITTED,
                        MetadataRecord.RecordCase.ACCOUNTING);
        assertThat(completeStage(1, 0)).isEqualTo(RECORD_OUTCOME_ACCEPTED);
        decideCommit(1);
        assertThat(upgradeJob(1, List.of("reason"))).isEqualTo(RECORD_OUTCOME_REJECTED);
    }

    /** With that record, the cleanup spares the published parts. */
    @Test
    void keepsTheFoundOutputAtARestart() {
        submitJob(1, "", "s3://b/out");
        applyRecord(createRecord(1).setOutputFound(true));

        upgradeJob(1, List.of("reason"));

        assertThat(
                        state.findJob(1)
                                .orElseThrow()
                                .findRecord(MetadataRecord.RecordCase.OUTPUT_FOUND))
                .isPresent();
    }

    @Test
    void keepsTimesOfAnAccountingThatOvertakesTheEnd() {
        submitJob(1, "a", "s3://b/out");
        JobReport accounting =
                JobReport.newBuilder()
                        .setWallSeconds(3)
                        .setComputeSeconds(4)
                        .setBilledWorkerSeconds(5)
                        .build();
        applyRecord(
                createRecord(1)
                        .setAccounting(accounting.toBuilder().setComputeSeconds(3))
                        .setUnconfirmedComputeSeconds(1));

        endJob(1, JobStates.CANCELLED);

        assertThat(state.findJob(1).orElseThrow().findRecord(MetadataRecord.RecordCase.JOB_ENDED))
                .map(MetadataRecord::getJobEnded)
                .contains(accounting.toBuilder().setState(JobStates.CANCELLED).build());
    }

    @Test
    void keepsExclusionsThatOvertakeTheEnd() {
        submitJob(1, "a", "s3://b/out");
        for (int branchIndex : new int[] {7, 2}) {
            MetadataRecord.Builder record = createRecord(1);
            record.getBranchFailedBuilder()
                    .setBranchIndex(branchIndex)
                    .getFailureBuilder()
                    .setBranchName("s" + branchIndex);
            applyRecord(record);
        }

        endJob(1, JobStates.CANCELLED);

        JobMetadata job = state.findJob(1).orElseThrow();
        assertThat(job.listFailedBranches(job.getSubmissionSequence() + 1))
                .map(Failure::getBranchName)
                .containsExactly("s7");
        markCleaned(1);
        MetadataRecord end =
                state.findJob(1)
                        .orElseThrow()
                        .findRecord(MetadataRecord.RecordCase.JOB_ENDED)
                        .orElseThrow();
        assertThat(end.getJobEnded().getFailedBranchesList())
                .map(Failure::getBranchName)
                .containsExactly("s2", "s7");
    }

    @Test
    void keepsTheLatestStoreCopiesOfAStageUntilItsRelease() {
        submitJob(1, "a", "s3://b/out");
        MetadataRecord.Builder record = createRecord(1);
        for (int objectId = 1; objectId <= 2; objectId++) {
            record.getStoreCopiesBuilder().addCopiesBuilder().setObjectId(objectId);
            applyRecord(record);
        }
        assertThat(state.findJob(1).orElseThrow().records())
                .map(retained -> retained.getRecord().getStoreCopies().getCopiesCount())
                .containsExactly(0, 2);

        applyRecord(createRecord(1).setCheckpointReleased(CheckpointReleased.getDefaultInstance()));
        applyRecord(record);

        assertThat(
                        state.findJob(1)
                                .orElseThrow()
                                .findRecord(MetadataRecord.RecordCase.STORE_COPIES))
                .isEmpty();
    }

    @Test
    void reservesKeysAndNestedOutputs() {
        submitJob(1, "a", "s3://b/out");

        assertThat(submitJob(2, "a", "s3://b/other")).isEqualTo(RECORD_OUTCOME_DUPLICATE_KEY);
        assertThat(submitJob(2, "", "s3://b/out/inner")).isEqualTo(RECORD_OUTCOME_OUTPUT_RESERVED);
        assertThat(submitJob(2, "", "s3://b")).isEqualTo(RECORD_OUTCOME_OUTPUT_RESERVED);
        assertThat(submitJob(2, "", "s3://b/out2")).isEqualTo(RECORD_OUTCOME_ACCEPTED);
        endJob(1, JobStates.CANCELLED);
        assertThat(submitJob(3, "", "s3://b/out")).isEqualTo(RECORD_OUTCOME_ACCEPTED);
    }

    @Test
    void finalReportKeepsCheckpointThatWasSavedAfterItsCreation() {
        submitJob(1, "", "s3://b/out");
        JobReport.Builder report =
                JobReport.newBuilder()
                        .setState(JobStates.CANCELLED)
                        .addStages(StageReport.newBuilder().setCheckpointState("pending"));
        applyRecord(createRecord(1).setCheckpointSaved(CheckpointSaved.getDefaultInstance()));

        applyRecord(createRecord(1).setJobEnded(report));

        JobReport end =
                state.findJob(1).orElseThrow().records().getLast().getRecord().getJobEnded();
        assertThat(end.getStages(0).getCheckpointState()).isEqualTo("saved");
        assertThat(end.getSavedCheckpointCount()).isEqualTo(1);
    }

    @Test
    void finalReportCountsTheLateCheckpointOfABranch() {
        submitJob(1, "", "s3://b/out");
        for (int stageIndex : new int[] {7, 8}) {
            applyRecord(
                    createRecord(1)
                            .setCheckpointSaved(
                                    CheckpointSaved.newBuilder().setStageIndex(stageIndex)));
        }

        applyRecord(
                createRecord(1)
                        .setJobEnded(
                                JobReport.newBuilder()
                                        .setState(JobStates.FAILED)
                                        .setSavedCheckpointCount(1)));

        JobReport end =
                state.findJob(1).orElseThrow().records().getLast().getRecord().getJobEnded();
        assertThat(end.getSavedCheckpointCount()).isEqualTo(2);
    }

    @Test
    void logsCheckpointsOfFinalReportAndDropsThemAfterCleanup() {
        submitJob(1, "", "s3://b/out");
        long loggedSequence = state.getPosition().getSequence();
        completeStage(1, 0);
        completeStage(1, 1);
        applyRecord(createRecord(1).setCheckpointSaved(CheckpointSaved.getDefaultInstance()));

        endJob(1, JobStates.CANCELLED);

        assertThat(state.createImage(loggedSequence).getRecordsList())
                .extracting(retained -> retained.getRecord().getRecordCase())
                .containsExactly(
                        RecordCase.STAGE_COMPLETED,
                        RecordCase.CHECKPOINT_SAVED,
                        RecordCase.JOB_ENDED);
        markCleaned(1);
        assertThat(state.createImage(loggedSequence).getRecordsList())
                .extracting(retained -> retained.getRecord().getRecordCase())
                .containsExactly(RecordCase.JOB_ENDED, RecordCase.RECORD_NOT_SET);
    }

    @Test
    void boundsRetainedRecords() {
        submitJob(1, "", "s3://b/running");
        for (long jobId = 2; jobId < 2L * MetadataState.MAX_CLEANED_JOB_COUNT; jobId++) {
            submitJob(jobId, "key " + jobId, "s3://b/out");
            endJob(jobId, JobStates.FAILED);
            markCleaned(jobId);
            applyRecord(createRecord(1).setAccounting(JobReport.getDefaultInstance()));
            applyRecord(createRecord(0).setPriceChanged(PriceChanged.newBuilder().setPool("p")));
            applyProposal(
                    StateRecord.newBuilder().setRecord(createRecord(1)).setLogMessage("line"));
        }

        assertThat(state.getJobs()).hasSize(1 + MetadataState.MAX_CLEANED_JOB_COUNT);
        assertThat(state.getClusterRecords()).hasSize(1);
        assertThat(state.findJob(1).orElseThrow().records())
                .hasSize(2 + RetainedJob.MAX_LOG_MESSAGE_COUNT);
        assertThat(state.findJob(2)).isEmpty();
        assertThat(state.createImage(1).getBaseSequence()).as("changes of evicted jobs").isZero();
    }

    @Test
    void keepsABoundedNumberOfEvictedKeysOnEveryReplica() {
        MetadataState replica = new MetadataState();
        int jobCount = MetadataState.MAX_CLEANED_JOB_COUNT + IdempotencyKeys.MAX_KEY_COUNT + 1;
        for (long jobId = 1; jobId <= jobCount; jobId++) {
            submitJob(jobId, "key " + jobId, "s3://b/out");
            endJob(jobId, JobStates.FAILED);
            markCleaned(jobId);
            if (jobId % 100 == 1) {
                replica.applyImage(state.createImage(replica.getPosition().getSequence()));
            }
        }

        assertThat(state.findKeyOwner("key 1")).isEmpty();
        assertThat(state.findKeyOwner("key 2").orElseThrow().getJobId()).isEqualTo(2);
        assertThat(state.findEvictedReport(2).orElseThrow().getState()).isEqualTo(JobStates.FAILED);
        assertThat(replica.createImage(0).equals(state.createImage(0))).isTrue();
    }

    @Test
    void recognizesPositionsOfItsOwnHistory() {
        startTenure(7);
        submitJob(1, "", "s3://b/1");
        StatePosition earlier = state.getPosition();
        startTenure(8);
        submitJob(2, "", "s3://b/2");

        assertThat(state.containsPosition(earlier)).isTrue();
        assertThat(state.containsPosition(earlier.toBuilder().setSequence(2).build())).isFalse();
        assertThat(state.containsPosition(earlier.toBuilder().setTenureId(9).build())).isFalse();
    }

    @Test
    void replaysRandomHistoryFromDecisionLog(@TempDir Path directory) throws IOException {
        Random random = new Random(1);
        try (ObjectStore store = ObjectStores.createDefault()) {
            DecisionLog log =
                    new DecisionLog(store, new StoreLayout(StorageUris.formatFileUri(directory)));
            NumberedEntry last = DecisionLog.START;
            for (int entryIndex = 0; entryIndex < DecisionLog.MAX_DELTA_COUNT + 20; entryIndex++) {
                for (int count = random.nextInt(20); count > 0; count--) {
                    applyRandomRecord(random, 1 + entryIndex / 4 + random.nextInt(4));
                }
                last = DecisionLog.createNextEntry(last, 0, state);
                assertThat(log.appendEntry(last)).isTrue();
                if (entryIndex % 10 == 0) {
                    assertThat(log.readLastEntry(random.nextInt(200))).isEqualTo(last);
                    assertThat(log.replayEntries(last)).isEqualTo(state.createImage(0));
                }
            }
            assertThat(last.entry().getFullEntryNumber())
                    .isGreaterThan(DecisionLog.MAX_DELTA_COUNT);

            assertThat(log.fenceGroup(0)).isEqualTo(1);
            assertThat(log.fenceGroup(0)).as("a second fence of group epoch 0").isEqualTo(1);
            assertThat(log.appendEntry(DecisionLog.createNextEntry(last, 0, state))).isFalse();
            assertThat(log.replayEntries(log.readLastEntry(0))).isEqualTo(state.createImage(0));
        }
    }

    @Test
    void emptiesOldEntriesButKeepsTheirNumbersClaimed(@TempDir Path directory) throws IOException {
        try (ObjectStore store = ObjectStores.createDefault()) {
            StoreLayout layout = new StoreLayout(StorageUris.formatFileUri(directory));
            DecisionLog log = new DecisionLog(store, layout);
            submitJob(1, "", "s3://b/out");
            NumberedEntry first = DecisionLog.createNextEntry(DecisionLog.START, 0, state);
            NumberedEntry last = DecisionLog.START;
            Files.createDirectory(directory.resolve("decisions"));
            while (last.number() < DecisionLog.RETAINED_ENTRY_COUNT + 10) {
                last = DecisionLog.createNextEntry(last, 0, state);
                Files.write(
                        StorageUris.getPath(layout.getDecisionUri(last.number())),
                        StoredFormat.encodeMessage(last.entry()));
            }

            log.emptyOldEntries(last.number() - 7);
            log.emptyOldEntries(last.number());

            assertThat(store.listObjects(layout.storeUri() + "/"))
                    .filteredOn(object -> object.length() == 0)
                    .hasSize(10)
                    .last()
                    .matches(object -> object.uri().equals(layout.getDecisionUri(10)));
            assertThat(log.appendEntry(first)).as("a paused former leader's append").isFalse();
            assertThat(log.replayEntries(log.readLastEntry(0))).isEqualTo(state.createImage(0));
        }
    }

    @Test
    void deletesOnlyJarsThatNoUnfinishedOrFutureJobCanUse(@TempDir Path directory)
            throws IOException {
        submitJob(1, "", "s3://b/out");
        while (state.getJarGeneration() < 2) {
            applyRecord(createRecord(1).setAccounting(JobReport.getDefaultInstance()));
        }

        assertThat(state.findOldestJarGeneration()).isZero();
        endJob(1, JobStates.CANCELLED);
        assertThat(state.findOldestJarGeneration()).isEqualTo(1);
        assertThat(submitJob(2, "", "s3://b/out"))
                .isEqualTo(RecordOutcome.RECORD_OUTCOME_JAR_EXPIRED);
        try (ObjectStore store = ObjectStores.createDefault()) {
            StoreLayout layout = new StoreLayout(StorageUris.formatFileUri(directory));
            for (long generation : new long[] {0, 1, 10}) {
                store.putBytes(layout.getJarUri(generation, "a".repeat(64)), new byte[1]);
            }
            new JarRepository(store, layout, directory).deleteJarsBefore(1);
            assertThat(store.listObjects(layout.getJarsUri()))
                    .extracting(ObjectInfo::uri)
                    .containsExactly(
                            layout.getJarUri(1, "a".repeat(64)),
                            layout.getJarUri(10, "a".repeat(64)));
        }
    }

    @Test
    void releasesTheJarOfTheOnlyJobAfterTwoIdleGenerations() {
        submitJob(1, "", "s3://b/out");
        long jobGeneration = state.getJarGeneration();
        StateCommand.Builder command = StateCommand.newBuilder();
        command.addRecordsBuilder().setIdleJarGenerationCount(1);
        command.addRecordsBuilder().setIdleJarGenerationCount(2);
        state.applyCommand(command.build());
        assertThat(state.findOldestJarGeneration()).isEqualTo(jobGeneration);

        endJob(1, JobStates.CANCELLED);

        assertThat(state.findOldestJarGeneration()).isGreaterThan(jobGeneration);
        assertThat(submitJob(2, "", "s3://b/out"))
                .isEqualTo(RecordOutcome.RECORD_OUTCOME_JAR_EXPIRED);
    }

    @Test
    void reportsEveryFlippedBitAsCorruption() {
        submitJob(1, "", "s3://b/out");
        byte[] bytes = StoredFormat.encodeMessage(state.createImage(0));

        for (int bitIndex = 0; bitIndex < bytes.length * Byte.SIZE; bitIndex++) {
            byte[] damaged = bytes.clone();
            damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertThatThrownBy(
                            () -> StoredFormat.decodeMessage(damaged, StateImage.parser(), "file"),
                            "bitIndex=%d",
                            bitIndex)
                    .hasMessageContaining("file is corrupt");
        }
    }

    @Test
    void refusesNewerAndCorruptFormats() throws IOException {
        submitJob(1, "", "s3://b/out");
        byte[] bytes = StoredFormat.encodeMessage(state.createImage(0));
        byte[] newer =
                StoredFormat.encodePayload(
                        StoredEnvelope.parseFrom(bytes).getPayload(),
                        StoredFormat.FORMAT_VERSION + 1);
        bytes[bytes.length - 1] ^= 1;

        assertThatThrownBy(() -> StoredFormat.decodeMessage(newer, StateImage.parser(), "snapshot"))
                .hasMessageContaining(
                        "snapshot has format version " + (StoredFormat.FORMAT_VERSION + 1));
        assertThatThrownBy(() -> StoredFormat.decodeMessage(bytes, StateImage.parser(), "snapshot"))
                .hasMessageContaining("snapshot is corrupt");
    }

    private void applyRandomRecord(Random random, long jobId) {
        switch (random.nextInt(13)) {
            case 0, 1 -> submitJob(jobId, "key " + jobId, "s3://b/" + random.nextInt(5));
            case 2 -> decideCommit(jobId);
            case 3 ->
                    endJob(jobId, random.nextBoolean() ? JobStates.COMPLETED : JobStates.CANCELLED);
            case 4 -> markCleaned(jobId);
            case 5 ->
                    applyRecord(
                            createRecord(jobId)
                                    .setAccounting(
                                            JobReport.newBuilder()
                                                    .setWallSeconds(random.nextDouble())));
            case 6 ->
                    applyRecord(
                            createRecord(0)
                                    .setPriceChanged(
                                            PriceChanged.newBuilder()
                                                    .setPool("p" + random.nextInt(3))));
            case 7 ->
                    applyProposal(
                            StateRecord.newBuilder()
                                    .setRecord(createRecord(jobId))
                                    .setLogMessage("line"));
            case 8 ->
                    applyRecord(
                            createRecord(jobId)
                                    .setCheckpointSaved(
                                            CheckpointSaved.newBuilder()
                                                    .setStageIndex(random.nextInt(5))));
            case 9 -> upgradeJob(jobId, List.of("reason"));
            default -> completeStage(jobId, random.nextInt(5));
        }
    }

    private void startTenure(long tenureId) {
        state.applyCommand(
                StateCommand.newBuilder()
                        .setTenureStart(TenureStart.newBuilder().setTenureId(tenureId))
                        .build());
    }

    private RecordOutcome submitJob(long jobId, String key, String outputUri) {
        return applyRecord(
                createRecord(jobId)
                        .setJobSubmitted(
                                JobSubmitted.newBuilder()
                                        .setIdempotencyKey(key)
                                        .setGraph(StageGraph.getDefaultInstance())
                                        .setDefinition(
                                                JobDefinition.newBuilder()
                                                        .setOutputUri(outputUri))));
    }

    private RecordOutcome completeStage(long jobId, int stageIndex) {
        return applyRecord(
                createRecord(jobId)
                        .setStageCompleted(StageCompleted.newBuilder().setStageIndex(stageIndex)));
    }

    private RecordOutcome decideCommit(long jobId) {
        return applyRecord(
                createRecord(jobId).setCommitDecided(CommitDecided.getDefaultInstance()));
    }

    private RecordOutcome endJob(long jobId, String jobState) {
        return applyRecord(
                createRecord(jobId).setJobEnded(JobReport.newBuilder().setState(jobState)));
    }

    private RecordOutcome upgradeJob(long jobId, List<String> restartReasons) {
        return applyProposal(
                StateRecord.newBuilder()
                        .setRecord(createRecord(jobId))
                        .setJobUpgraded(
                                JobUpgraded.newBuilder()
                                        .setProtocolVersion(5)
                                        .addAllRestartReasons(restartReasons)));
    }

    private void markCleaned(long jobId) {
        applyProposal(StateRecord.newBuilder().setRecord(createRecord(jobId)).setCleaned(true));
    }

    private static MetadataRecord.Builder createRecord(long jobId) {
        return MetadataRecord.newBuilder().setJobId(jobId);
    }

    private RecordOutcome applyRecord(MetadataRecord.Builder record) {
        return applyProposal(StateRecord.newBuilder().setRecord(record));
    }

    private RecordOutcome applyProposal(StateRecord.Builder proposal) {
        return state.applyCommand(StateCommand.newBuilder().addRecords(proposal).build())
                .getOutcomes(0);
    }
}
