package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.security.Credentials;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The calls of fsync, which only a power loss would miss, as the flight recorder reports them. */
class FileSyncTest {
    private final Recording recording = new Recording();
    @TempDir Path directory;

    @AfterEach
    void closeRecording() {
        recording.close();
    }

    @Test
    void syncsNewCredentials() throws Exception {
        startRecording();
        Credentials.createBundle(directory.resolve("parent/credentials"));

        List<String> paths = listSyncs().stream().map(FileSyncTest::getPath).toList();
        assertThat(paths).contains(directory.toString()).endsWith(directory + "/parent");
        assertThat(paths.get(paths.size() - 2)).matches(".*/\\.credentials\\d+");
    }

    @Test
    void syncsDeletionsInADirectoryStore() throws Exception {
        String uri = StorageUris.formatFileUri(directory);
        try (ObjectStore store = ObjectStores.createDefault()) {
            store.putBytes(uri + "/first/object", new byte[1]);
            store.putBytes(uri + "/second/prefix/object", new byte[1]);
            startRecording();
            store.deleteObject(uri + "/first/object");
            store.deletePrefix(uri + "/second/prefix/");
        }

        assertThat(listSyncs().stream().map(FileSyncTest::getPath))
                .contains(directory + "/first", directory + "/second");
    }

    @Test
    void syncsVotesAndNewSegments() throws Exception {
        Path logDirectory;
        try (TestGroup group = new TestGroup(directory, 1)) {
            startRecording();
            group.startAllMembers();
            logDirectory = group.findFile(0, "raft-meta").getParent();
        }

        List<RecordedEvent> syncs = listSyncs();
        RecordedEvent vote =
                syncs.stream()
                        .filter(sync -> getPath(sync).equals(logDirectory + "/raft-meta.tmp"))
                        .toList()
                        .getLast();
        assertThat(selectPathsOfThread(syncs, vote))
                .containsSequence(getPath(vote), logDirectory.toString());
        RecordedEvent append =
                syncs.stream()
                        .filter(sync -> getPath(sync).startsWith(logDirectory + "/log_inprogress"))
                        .findFirst()
                        .orElseThrow();
        assertThat(selectPathsOfThread(syncs, append)).contains(logDirectory.toString());
    }

    @Test
    void syncsAReceivedSnapshotBeforeItsRename() throws Exception {
        try (TestGroup group = new TestGroup(directory, 3)) {
            for (int termCount = 0; termCount < 2; termCount++) {
                group.startAllMembers();
                for (int count = 0; count < 2 * TestGroup.SNAPSHOT_INTERVAL; count++) {
                    group.listJobIds();
                }
                List.of(0, 1, 2).forEach(group::stopMember);
            }
            group.wipeMember(0);
            startRecording();
            group.startAllMembers();
            waitUntil("member 0 follows", () -> group.getHealth(0).getRole().equals("follower"));
        }

        assertThat(listSyncs().stream().map(FileSyncTest::getPath))
                .anyMatch(path -> path.matches(".*/tmp/snapshot-[^/]+/snapshot\\.\\d+_\\d+"));
    }

    private void startRecording() {
        recording.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
        recording.start();
    }

    private List<RecordedEvent> listSyncs() throws IOException {
        Path file = Files.createTempFile(directory, "syncs", ".jfr");
        recording.dump(file);
        return RecordingFile.readAllEvents(file).stream()
                .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
                .filter(sync -> getPath(sync).startsWith(directory.toString()))
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .toList();
    }

    private static List<String> selectPathsOfThread(
            List<RecordedEvent> syncs, RecordedEvent syncOfThread) {
        return syncs.stream()
                .filter(sync -> sync.getThread().getId() == syncOfThread.getThread().getId())
                .map(FileSyncTest::getPath)
                .toList();
    }

    private static String getPath(RecordedEvent sync) {
        return Objects.requireNonNullElse(sync.getString("path"), "");
    }
}
