package io.spotline.coordinator.publication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.StageLayout;
import io.spotline.protocol.message.StateRecord;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.MountTable;
import io.spotline.storage.output.OutputMarker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The output is directly below the mount point. Renaming that directory simulates an unmount. */
class MarkerCreatorTest {
    private static final long JOB_ID = 1;

    @TempDir private Path directory;

    @Test
    void marksUpgradedJobOnlyWhereItsPartsAre() throws IOException {
        Files.createDirectories(getAttemptsDirectory());
        StateRecord.Builder completion = StateRecord.newBuilder();
        completion.getRecordBuilder().getStageCompletedBuilder().addDigests(1);
        JobMetadata job = new JobMetadata(List.of(createSubmission(), completion.build()));

        unmountVolume();
        assertThatThrownBy(() -> MarkerCreator.createMarker(job)).hasMessageContaining("mount");
        assertThat(directory.resolve("volume")).isEmptyDirectory();

        mountVolume();
        assertThat(MarkerCreator.createMarker(job)).isPresent();
        assertThat(new OutputMarker(getOutputUri(), JOB_ID).isVolumeMarked()).isTrue();
    }

    @Test
    void requiresTheVolumeOfAnUpgradedJobWithAPartlyWrittenSink() throws IOException {
        assertVolumeIsRequired(createJobWithRunningSink(0.5));
    }

    @Test
    @ExpectedToFail("The records equal those of a job that has written no part.")
    void requiresTheVolumeOfAnUpgradedJobWhoseAccountingShowsNoPart() throws IOException {
        assertVolumeIsRequired(createJobWithRunningSink(0));
    }

    @Test
    void marksUpgradedJobThatHasWrittenNoPart() throws IOException {
        assertThat(MarkerCreator.createMarker(createJobWithRunningSink(0))).isPresent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requiresTheConfiguredVolumeOfAJobWithoutParts(boolean isUpgraded) throws IOException {
        String entry =
                "server:/data " + directory.toRealPath().resolve("volume") + " nfs nofail 0 0\n";
        MountTable mounts =
                new MountTable(
                        Files.writeString(directory.resolve("fstab"), "# volumes\n\n" + entry),
                        Files.writeString(directory.resolve("mounts"), "/dev/sda / ext4 rw 0 0\n"));
        Files.createDirectory(directory.resolve("volume"));
        StateRecord.Builder submission = createSubmission().toBuilder();
        submission.getRecordBuilder().getJobSubmittedBuilder().setHasOutputMarker(true);
        JobMetadata job =
                isUpgraded
                        ? createJobWithRunningSink(0)
                        : new JobMetadata(List.of(submission.build()));

        assertThatThrownBy(() -> MarkerCreator.createMarker(job, mounts))
                .hasMessageContaining("mount");
        assertThat(directory.resolve("volume")).isEmptyDirectory();

        Files.writeString(mounts.activeMountsFile(), entry);
        assertThat(MarkerCreator.createMarker(job, mounts)).isPresent();
    }

    private void assertVolumeIsRequired(JobMetadata job) throws IOException {
        Files.createDirectories(getAttemptsDirectory());
        unmountVolume();

        assertThatThrownBy(() -> MarkerCreator.createMarker(job)).hasMessageContaining("mount");
        assertThat(directory.resolve("volume")).isEmptyDirectory();
    }

    private JobMetadata createJobWithRunningSink(double taskRunningSeconds) {
        StateRecord.Builder resolution = StateRecord.newBuilder();
        resolution
                .getRecordBuilder()
                .getStageResolvedBuilder()
                .setLayout(StageLayout.getDefaultInstance());
        StateRecord.Builder accounting = StateRecord.newBuilder();
        accounting
                .getRecordBuilder()
                .getAccountingBuilder()
                .setRecomputedSeconds(4)
                .setTaskRunningSeconds(taskRunningSeconds);
        return new JobMetadata(List.of(createSubmission(), resolution.build(), accounting.build()));
    }

    @Test
    void createsDeletedMarkerAgainOnlyOnTheSameVolume() throws IOException {
        String parentIdentity =
                MarkerCreator.createMarker(new JobMetadata(List.of(createSubmission())))
                        .orElseThrow();
        StateRecord marking =
                StateRecord.newBuilder()
                        .setRecord(
                                MetadataRecord.newBuilder()
                                        .setOutputMarked(true)
                                        .setOutputParentIdentity(parentIdentity))
                        .build();
        JobMetadata job = new JobMetadata(List.of(createSubmission(), marking));
        LocalFiles.deleteTree(getAttemptsDirectory());

        unmountVolume();
        MarkerCreator.createMarker(job);
        assertThat(directory.resolve("volume")).isEmptyDirectory();

        mountVolume();
        MarkerCreator.createMarker(job);
        assertThat(new OutputMarker(getOutputUri(), JOB_ID).isVolumeMarked()).isTrue();
    }

    @Test
    @ExpectedToFail("A late mount equals one that covers the job's directory for a while")
    void marksTheVolumeThatIsMountedAfterTheSubmission() throws IOException {
        Files.createDirectory(directory.resolve("volume"));
        unmountVolume();
        StateRecord.Builder marking = StateRecord.newBuilder();
        marking.getRecordBuilder()
                .setOutputMarked(true)
                .setOutputParentIdentity(
                        MarkerCreator.createMarker(new JobMetadata(List.of(createSubmission())))
                                .orElseThrow());
        Files.move(directory.resolve("volume"), directory.resolve("covered"));
        Files.move(directory.resolve("unmounted"), directory.resolve("volume"));

        MarkerCreator.createMarker(new JobMetadata(List.of(createSubmission(), marking.build())));

        assertThat(new OutputMarker(getOutputUri(), JOB_ID).isVolumeMarked()).isTrue();
    }

    @Test
    void requiresTheVolumeOfARestartedJobThatHadWrittenParts() throws IOException {
        Files.createDirectory(directory.resolve("volume"));
        StateRecord.Builder restart = StateRecord.newBuilder();
        restart.getJobUpgradedBuilder().addRestartReasons("reason").setHasWrittenParts(true);

        assertThatThrownBy(
                        () ->
                                MarkerCreator.createMarker(
                                        new JobMetadata(
                                                List.of(createSubmission(), restart.build()))))
                .isInstanceOf(IOException.class);
        assertThat(directory.resolve("volume")).isEmptyDirectory();
    }

    /** The roots of all volumes of one type have the same inode number. */
    @Test
    void mountPointHasNoIdentity() throws IOException {
        assertThat(new OutputMarker("file:///dev/output", JOB_ID).readParentIdentity()).isEmpty();
    }

    private StateRecord createSubmission() {
        StateRecord.Builder record = StateRecord.newBuilder();
        var submission = record.getRecordBuilder().getJobSubmittedBuilder();
        submission.getDefinitionBuilder().setJobId(JOB_ID).setOutputUri(getOutputUri());
        submission.getGraphBuilder().addStagesBuilder().setOutputKind(OutputKind.OUTPUT_KIND_SINK);
        return record.build();
    }

    private String getOutputUri() {
        return StorageUris.formatFileUri(directory.resolve("volume/output"));
    }

    private Path getAttemptsDirectory() {
        return StorageUris.getPath(OutputLayout.getAttemptsUri(getOutputUri(), JOB_ID));
    }

    private void unmountVolume() throws IOException {
        Files.move(directory.resolve("volume"), directory.resolve("unmounted"));
        Files.createDirectory(directory.resolve("volume"));
    }

    private void mountVolume() throws IOException {
        Files.delete(directory.resolve("volume"));
        Files.move(directory.resolve("unmounted"), directory.resolve("volume"));
    }
}
