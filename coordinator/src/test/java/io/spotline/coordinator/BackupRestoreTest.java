package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.PublicationState;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.output.OutputMarker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored backup continues a decision log that another cluster has already continued. */
class BackupRestoreTest extends SingleMemberFixture {
    @Test
    void continuationsOfOneLogUseDistinctAttemptIds() throws Exception {
        group.submitJob("output");
        createBackup();
        long originalId = awaitFirstAttemptId();
        restoreBackup();
        long restoredId = awaitFirstAttemptId();
        restoreBackup();

        assertThat(new long[] {originalId, restoredId, awaitFirstAttemptId()})
                .doesNotHaveDuplicates();
    }

    @Test
    void publishedJobIsNotCancelledAfterARestore() throws Exception {
        String jobId = group.submitJob("output");
        createBackup();
        completeJob(jobId);
        restoreBackup();

        assertThat(group.cancelJob(jobId).body()).contains("cannot be cancelled: it has completed");
        group.wipeMember(0);
        Coordinator.recoverGroup(group.getStoreUri());
        group.startAllMembers();

        assertThat(group.getJob(jobId).getState()).isEqualTo("completed");
        assertThat(directory.resolve("output/rows/part-00001.txt")).hasContent("1");
    }

    @Test
    void repeatedJobHasAFullReport() throws Exception {
        String jobId = group.submitJob("output");
        createBackup();
        completeJob(jobId);
        restoreBackup();
        completeJob(jobId);

        assertThat(group.getJob(jobId).getStagesList()).isNotEmpty();
    }

    @Test
    void restoredJobIgnoresTheUnpublishedRejectsOfItsFirstExecution() throws Exception {
        SubmitRequest.Builder request = group.createRequest("output");
        request.getGraphBuilder()
                .getRejectsOutputBuilder()
                .setOutputName("rejects")
                .setMaxRecordCount(1);
        String jobId = group.submitJob(request);
        createBackup();
        Path attempts =
                StorageUris.getPath(
                        OutputLayout.getAttemptsUri(
                                request.getOutputUri(), Identifiers.parseId(jobId)));
        AtomicBoolean hasUploadedRejects = new AtomicBoolean();
        group.store.lookupListener =
                uri -> {
                    if (uri.endsWith(OutputLayout.MANIFEST_NAME)
                            && Files.exists(attempts.resolve("rejects"))) {
                        hasUploadedRejects.set(true);
                        throw new StoreUnavailableException(uri, null);
                    }
                };
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            completeTasksWithRejectedRecord(worker, "first execution");
            waitUntil("the rejects are uploaded", hasUploadedRejects::get);
        }
        restoreBackup();
        group.store.lookupListener = _ -> {};

        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            completeTasksWithRejectedRecord(worker, "second execution");
            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        }
        assertThat(directory.resolve("output/rejects/part-00000.tsv"))
                .hasContent("\t\t\tsecond execution");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredJobReportsWhatItsManifestRecords(boolean isCancelled) throws Exception {
        SubmitRequest.Builder request = group.createRequest("output");
        request.getGraphBuilder()
                .addCounterNames("rows")
                .getRejectsOutputBuilder()
                .setOutputName("rejects")
                .setMaxRecordCount(2);
        String jobId = group.submitJob(request);
        createBackup();
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(
                    2,
                    part ->
                            part.getSideOutputBuilder()
                                    .putCounters("rows", 3)
                                    .addRejectedRecordsBuilder());
            assertThat(group.waitForJobEnd(jobId).getCountersMap()).isEqualTo(Map.of("rows", 6L));
        }
        Path manifest = directory.resolve("output").resolve(OutputLayout.MANIFEST_NAME);
        JsonObject fields = JsonParser.parseString(Files.readString(manifest)).getAsJsonObject();
        fields.add(
                "failedBranches",
                JsonParser.parseString("[{name: S2, stage: align, cause: truncated}]"));
        Files.writeString(manifest, fields.toString());
        restoreBackup();

        if (isCancelled) {
            group.cancelJob(jobId);
        } else {
            completeJob(jobId);
        }

        JobReport report = group.waitForJobEnd(jobId);
        assertThat(report.getState()).isEqualTo("completed");
        assertThat(report.getFailedBranchesList())
                .map(Failure::getBranchName)
                .containsExactly("S2");
        assertThat(report.getBranchCounts().getFailedCount()).isEqualTo(1);
        assertThat(report.getCountersMap()).isEqualTo(Map.of("rows", 6L));
        assertThat(report.getRejectedRecordCount()).isEqualTo(2);
    }

    private static void completeTasksWithRejectedRecord(ScriptedWorker worker, String record)
            throws Exception {
        worker.completeTasks(1);
        worker.completeTasks(
                1,
                part -> part.getSideOutputBuilder().addRejectedRecordsBuilder().setRecord(record));
    }

    @ParameterizedTest
    @ValueSource(strings = {"output", "output/rows/part-00001.txt"})
    void restoredJobIsCancelledIfItsOutputIsIncomplete(String deletedPath) throws Exception {
        String jobId = restorePublishedJob();
        LocalFiles.deleteTree(directory.resolve(deletedPath));
        group.cancelJob(jobId);

        assertThat(group.getJob(jobId).getState()).isEqualTo("cancelled");
    }

    @Test
    void repeatedJobFailsIfItsOutputLacksAFile() throws Exception {
        String jobId = restorePublishedJob();
        Files.delete(directory.resolve("output/rows/part-00001.txt"));

        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            assertThat(group.waitForJobEnd(jobId).getFailure().getMessage())
                    .contains("a file of its manifest is absent");
        }
        assertThat(directory.resolve("output/rows/part-00000.txt")).hasContent("0");
    }

    @Test
    void repeatedJobFailsIfItsOutputHasAWrongChecksum() throws Exception {
        String jobId = restorePublishedJob();
        corruptPublishedPart();

        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            assertThat(group.waitForJobEnd(jobId).getFailure().getMessage()).contains("checksum");
        }
    }

    @Test
    void restoredJobIsCancelledIfItsOutputHasAWrongChecksum() throws Exception {
        String jobId = restorePublishedJob();
        corruptPublishedPart();
        group.cancelJob(jobId);

        assertThat(group.getJob(jobId).getState()).isEqualTo("cancelled");
    }

    private void corruptPublishedPart() throws IOException {
        Path part = directory.resolve("output/rows/part-00001.txt");
        byte[] content = Files.readAllBytes(part);
        content[0] ^= 1;
        Files.write(part, content);
    }

    @Test
    void repeatedJobPublishesAgainIfItsOutputIsDeletedBeforeAWorkerConnects() throws Exception {
        String jobId = restorePublishedJob();
        LocalFiles.deleteTree(directory.resolve("output"));
        OutputMarker marker =
                new OutputMarker(
                        StorageUris.formatFileUri(directory.resolve("output")),
                        Identifiers.parseId(jobId));
        // Unlike a real worker, a scripted one does not retry a task that finds no marker.
        waitUntil("the leader creates the marker", marker::isVolumeMarked);
        completeJob(jobId);

        assertThat(directory.resolve("output/rows/part-00001.txt")).hasContent("1");
    }

    @Test
    void repeatedJobPublishesAgainIfItsOutputIsDeleted() throws Exception {
        String jobId = restorePublishedJob();
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(1);
            LocalFiles.deleteTree(directory.resolve("output"));
            worker.completeTasks(1);
            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        }

        assertThat(directory.resolve("output/rows/part-00001.txt")).hasContent("1");
    }

    /** Returns the job's id once the restored leader has found its output. */
    private String restorePublishedJob() throws Exception {
        String jobId = group.submitJob("output");
        createBackup();
        completeJob(jobId);
        Path attempts =
                StorageUris.getPath(
                        OutputLayout.getAttemptsUri(
                                StorageUris.formatFileUri(directory.resolve("output")),
                                Identifiers.parseId(jobId)));
        waitUntil("the attempts are deleted", () -> Files.notExists(attempts));
        restoreBackup();
        waitUntil(
                "the leader finds the output",
                () ->
                        group.callLeader("GET", "/v1/jobs/" + jobId + "/logs")
                                .body()
                                .contains("an earlier execution"));
        return jobId;
    }

    @Test
    void jobIsNotCancelledAfterADrillHasPublished() throws Exception {
        String jobId = group.submitJob("output");
        createBackup();
        completeJobInDrill(jobId);

        assertError(group.cancelJob(jobId), "not_cancellable", "it has completed");
    }

    @Test
    void jobDoesNotFailAfterADrillHasPublished() throws Exception {
        SubmitRequest.Builder request = group.createRequest("output");
        request.getGraphBuilder()
                .getRejectsOutputBuilder()
                .setOutputName("rejects")
                .setMaxRecordCount(1);
        String jobId = group.submitJob(request);
        createBackup();
        completeJobInDrill(jobId);

        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            // Two rejected records exceed maxRecordCount=1.
            worker.completeTasks(
                    2, part -> part.getSideOutputBuilder().addRejectedRecordsBuilder());
            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        }
        assertThat(directory.resolve("output/rejects/part-00000.tsv")).isEmptyFile();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void incompleteOutputIsRecordedForTheCleanup(boolean isCancelled) throws Exception {
        String jobId = group.submitJob("output");
        createBackup();
        completeJobInDrill(jobId);
        Files.delete(directory.resolve("output/rows/part-00001.txt"));

        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            if (isCancelled) {
                group.cancelJob(jobId);
            } else {
                worker.completeTasks(2);
            }
            assertThat(group.waitForJobEnd(jobId).getState())
                    .isEqualTo(isCancelled ? "cancelled" : "failed");
        }
        assertThat(group.callLeader("GET", "/v1/jobs/" + jobId + "/logs").body())
                .contains("has published the output, which stays");
    }

    @Test
    void wallTimeDoesNotDecreaseAfterAnOutputCheckTimesOut() throws Exception {
        SubmitRequest.Builder request = group.createRequest("output");
        request.getGraphBuilder()
                .getRejectsOutputBuilder()
                .setOutputName("rejects")
                .setMaxRecordCount(1);
        String jobId = group.submitJob(request);
        group.store.lookupListener =
                uri -> {
                    if (uri.endsWith(OutputLayout.MANIFEST_NAME)) {
                        throw new StoreUnavailableException(uri, null);
                    }
                };
        List<Double> wallSeconds = new ArrayList<>();

        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            // Two rejected records exceed maxRecordCount=1.
            worker.completeTasks(
                    2, part -> part.getSideOutputBuilder().addRejectedRecordsBuilder());
            waitUntil(
                    "the job fails",
                    () -> {
                        JobReport report = group.getJob(jobId);
                        wallSeconds.add(report.getWallSeconds());
                        return report.getState().equals("failed");
                    });
        }
        assertThat(wallSeconds).isSorted();
    }

    @Test
    void publishedJobIsNotCancelledWhileItsManifestIsUnreachable() throws Exception {
        String jobId = group.submitJob("output");
        createBackup();
        completeJob(jobId);
        group.store.lookupListener =
                uri -> {
                    if (uri.endsWith(OutputLayout.MANIFEST_NAME)) {
                        throw new StoreUnavailableException(uri, null);
                    }
                };
        restoreBackup();
        group.cancelJob(jobId);

        assertThat(group.getJob(jobId).getState()).isNotEqualTo("cancelled");
        assertThat(group.getJob(jobId).getStallReason()).contains("an earlier execution");
        group.store.lookupListener = _ -> {};
        assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failureOfARestoredJobWaitsWhileItsManifestIsDenied(boolean isPublished) throws Exception {
        SubmitRequest.Builder request = group.createRequest("output");
        request.getGraphBuilder()
                .getRejectsOutputBuilder()
                .setOutputName("rejects")
                .setMaxRecordCount(1);
        String jobId = group.submitJob(request);
        createBackup();
        if (isPublished) {
            completeJob(jobId);
        }
        denyLookups(OutputLayout.MANIFEST_NAME);
        restoreBackup();

        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            // Two rejected records exceed maxRecordCount=1.
            worker.completeTasks(
                    2, part -> part.getSideOutputBuilder().addRejectedRecordsBuilder());
            waitUntil(
                    "the job stalls",
                    () -> group.getJob(jobId).getStallReason().contains("an earlier execution"));
        }
        group.store.lookupListener = _ -> {};

        assertThat(group.waitForJobEnd(jobId).getState())
                .isEqualTo(isPublished ? "completed" : "failed");
    }

    @Test
    void publishedJobIsNotCancelledWhileItsVolumeIsUnmounted() throws Exception {
        Path volume = Files.createDirectory(directory.resolve("volume"));
        String jobId = group.submitJob("volume/output");
        // The reply to a later submission follows the logging of the first job's marker.
        group.cancelJob(group.submitJob("other"));
        createBackup();
        completeJob(jobId);
        Path unmounted = Files.move(volume, directory.resolve("unmounted"));
        Files.createDirectory(volume);
        restoreBackup();

        assertError(group.cancelJob(jobId), "store_unreachable", "mount the output's volume");
        Files.move(unmounted, volume, StandardCopyOption.ATOMIC_MOVE);

        assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
    }

    @Test
    void publishedJobIsNotCancelledAfterTheRestoreOfItsDeniedCommit() throws Exception {
        String jobId = group.submitJob("output");
        denyLookups("/.staging-");
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            waitUntil(
                    "the job stalls",
                    () -> group.getJob(jobId).getStallReason().contains("cannot publish"));
        }
        waitUntil(
                "the denial is logged",
                () -> readLoggedStates(jobId).contains(PublicationState.PUBLICATION_STATE_DENIED));
        createBackup();
        group.store.lookupListener = _ -> {};
        assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        denyLookups(OutputLayout.MANIFEST_NAME);
        restoreBackup();

        assertError(group.cancelJob(jobId), "store_unreachable", "is pending");
        group.store.lookupListener = _ -> {};

        assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
    }

    @Test
    void jobWithAPendingCancellationGetsNoSlot() throws Exception {
        String jobId = group.submitJob("output");
        createBackup();
        denyLookups("output/" + OutputLayout.MANIFEST_NAME);
        restoreBackup();
        assertError(group.cancelJob(jobId), "store_unreachable", "is pending");
        String otherJobId = group.submitJob("other");

        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            assertThat(worker.tasks.take().getKey().getJobId())
                    .isEqualTo(Identifiers.parseId(otherJobId));
        }
        group.store.lookupListener = _ -> {};
        assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("cancelled");
    }

    private void denyLookups(String uriPart) {
        group.store.lookupListener =
                uri -> {
                    if (uri.contains(uriPart)) {
                        throw new StoreAccessDeniedException(uri, null);
                    }
                };
    }

    @Test
    void restoredJobIsCancelledIfItsManifestIsTruncated() throws Exception {
        String jobId = restorePublishedJob();
        Path manifest = directory.resolve("output").resolve(OutputLayout.MANIFEST_NAME);
        String text = Files.readString(manifest);
        Files.writeString(manifest, text.substring(0, text.length() / 2));

        assertThat(group.cancelJob(jobId).statusCode()).isEqualTo(200);
    }

    @Test
    void jobSubmittedAfterARestoreIsCancelledWhileItsOutputIsUnreachable() throws Exception {
        group.cancelJob(group.submitJob("earlier"));
        createBackup();
        restoreBackup();
        String jobId = group.submitJob("output");
        group.store.lookupListener =
                uri -> {
                    if (uri.endsWith(OutputLayout.MANIFEST_NAME)) {
                        throw new StoreUnavailableException(uri, null);
                    }
                };
        group.cancelJob(jobId);

        assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("cancelled");
    }

    /** Runs the job in a second cluster on a copy of the backup. */
    private void completeJobInDrill(String jobId) throws Exception {
        assertThat(group.listJobIds()).containsExactly(jobId);
        try (TestGroup drill =
                new TestGroup(Files.createDirectory(directory.resolve("drill")), 1)) {
            copyTree(directory.resolve("backup"), StorageUris.getPath(drill.getStoreUri()));
            Coordinator.recoverGroup(drill.getStoreUri());
            drill.startAllMembers();
            try (ScriptedWorker worker = connectToLeader(drill, createRegistration(1))) {
                worker.completeTasks(2);
                assertThat(drill.waitForJobEnd(jobId).getState()).isEqualTo("completed");
            }
        }
    }

    private void completeJob(String jobId) throws Exception {
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        }
    }

    private long awaitFirstAttemptId() throws Exception {
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.awaitNextRegistration();
            return worker.tasks.element().getAttemptId();
        }
    }

    private void createBackup() throws Exception {
        group.stopMember(0);
        copyTree(StorageUris.getPath(group.getStoreUri()), directory.resolve("backup"));
        group.startAllMembers();
    }

    private void restoreBackup() throws Exception {
        group.wipeMember(0);
        Path store = StorageUris.getPath(group.getStoreUri());
        LocalFiles.deleteTree(store);
        copyTree(directory.resolve("backup"), store);
        Coordinator.recoverGroup(group.getStoreUri());
        group.startAllMembers();
    }

    private static void copyTree(Path source, Path destination) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, destination.resolve(source.relativize(path)));
            }
        }
    }
}
