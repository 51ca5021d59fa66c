package io.spotline.coordinator;

import static io.spotline.coordinator.GroupFailureTest.copyDirectory;
import static io.spotline.testsupport.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.replication.RaftSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group of three whose Raft storage is damaged or has diverged. */
class RaftStorageFaultTest {
    @TempDir Path directory;
    private TestGroup group;
    private String firstJobId;

    @BeforeEach
    void createStoppedGroup() throws Exception {
        group = new TestGroup(directory, 3);
        group.startAllMembers();
        firstJobId = group.submitJob("first");
        stopMembers();
    }

    @AfterEach
    void stopGroup() {
        group.close();
    }

    /** A full disk leaves the file empty; a bit flip turns the colon of an address into "z". */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoresDamagedConfigurationFiles(boolean isEmpty) throws Exception {
        group.startAllMembers();
        // Each request adds Raft entries, so that a snapshot covers the configuration entry.
        for (int count = 0; count < 2 * TestGroup.SNAPSHOT_INTERVAL; count++) {
            group.listJobIds();
        }
        stopMembers();
        for (int index = 0; index < 3; index++) {
            Path file = group.findFile(index, "raft-meta.conf");
            String content = Files.readString(file, ISO_8859_1);
            assertThat(content).contains("127.0.0.1:");
            Files.writeString(
                    file, isEmpty ? "" : content.replace("127.0.0.1:", "127.0.0.1z"), ISO_8859_1);
        }

        group.startAllMembers();

        assertThat(group.listJobIds()).containsExactly(firstJobId);
        // A replacement or a recovery would also return the job, without any restored file.
        for (int index = 0; index < 3; index++) {
            assertThat(group.getHealth(index).getCoordinatorId()).doesNotContain("-");
        }
        assertThat(directory.resolve("store/groups/1")).doesNotExist();
    }

    @Test
    void replacesMemberWithEmptyVoteFile() throws Exception {
        Files.write(group.findFile(0, "raft-meta"), new byte[0]);

        group.startAllMembers();

        assertThat(group.getHealth(0).getCoordinatorId()).contains("-");
        assertThat(group.listJobIds()).containsExactly(firstJobId);
    }

    @Test
    void restartsRaftServersAfterFailedLogWrites() throws Exception {
        group.startAllMembers();
        int leader = group.findLeaderIndex();
        List<Path> links = new ArrayList<>();
        List<Path> openSegments = new ArrayList<>();
        for (int index : List.of((leader + 1) % 3, (leader + 2) % 3)) {
            Path logDirectory = group.findFile(index, "raft-meta").getParent();
            // The next term's segment cannot be created through a dangling link.
            for (int startIndex = 0; startIndex < 200; startIndex++) {
                Path segment = logDirectory.resolve("log_inprogress_" + startIndex);
                if (Files.exists(segment)) {
                    openSegments.add(segment);
                } else {
                    links.add(Files.createSymbolicLink(segment, directory.resolve("absent/file")));
                }
            }
        }
        group.stopMember(leader);
        waitUntil(
                "the members have closed their segments",
                () -> openSegments.stream().noneMatch(Files::exists));
        for (Path link : links.reversed()) {
            Files.deleteIfExists(link);
        }

        assertThat(group.listJobIds()).containsExactly(firstJobId);
        assertThat(directory.resolve("store/groups/1")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recoversWhenNoQuorumAcceptsTheLeadersLog(boolean runsRecoverCommand) throws Exception {
        List<String> jobIds = createDivergedDisks();
        restoreDisk(1, "earlier");

        group.startMember(0);
        group.startMember(1);
        if (runsRecoverCommand) {
            waitUntil("member 1 knows a leader", () -> group.knowsLeader(1, 0));
            Coordinator.recoverGroup(group.getStoreUri());
        }

        assertThat(group.listJobIds()).isEqualTo(jobIds);
        assertThat(directory.resolve("store/groups/2")).doesNotExist();
        group.startAllMembers();
        group.stopMember(group.findLeaderIndex());
        assertThat(group.listJobIds()).isEqualTo(jobIds);
        assertThat(directory.resolve("store/groups/2")).doesNotExist();
    }

    @Test
    void replacesRunningMemberWhoseLogHasDiverged() throws Exception {
        List<String> jobIds = createDivergedDisks();
        for (int index = 0; index < 2; index++) {
            saveDisk(index, "later");
            restoreDisk(index, "earlier");
        }
        group.startAllMembers();
        group.listJobIds();
        String oldId = group.getHealth(2).getCoordinatorId();
        List.of(0, 1).forEach(group::stopMember);
        for (int index = 0; index < 2; index++) {
            restoreDisk(index, "later");
            group.startMember(index);
        }

        waitUntil(
                "member 2 has a new id",
                () -> !List.of(oldId, "").contains(group.getHealth(2).getCoordinatorId()));

        group.waitUntilAllMembersVote();
        group.stopMember(group.findLeaderIndex());
        assertThat(group.listJobIds()).isEqualTo(jobIds);
    }

    /**
     * Member 2 and the backups "earlier" have committed the second job. Members 0 and 1 have
     * committed other entries, of higher terms, at the same indexes. Returns all job ids.
     */
    private List<String> createDivergedDisks() throws Exception {
        // A snapshot from the leader would replace the diverged log.
        group.snapshotInterval = RaftSettings.DEFAULT_SNAPSHOT_INTERVAL;
        for (int index = 0; index < 2; index++) {
            saveDisk(index, "initial");
        }
        group.startAllMembers();
        String secondJobId = group.submitJob("second");
        stopMembers();
        for (int index = 0; index < 2; index++) {
            saveDisk(index, "earlier");
            restoreDisk(index, "initial");
        }
        String thirdJobId = "";
        for (int termCount = 0; termCount < 4; termCount++) {
            group.startMember(0);
            group.startMember(1);
            thirdJobId = group.submitJob("third");
            stopMembers();
        }
        return List.of(firstJobId, secondJobId, thirdJobId);
    }

    private void stopMembers() {
        List.of(0, 1, 2).forEach(group::stopMember);
    }

    private void saveDisk(int index, String name) throws IOException {
        copyDirectory(group.getDataDirectory(index), directory.resolve(name + index));
    }

    private void restoreDisk(int index, String name) throws IOException {
        group.wipeMember(index);
        Files.move(directory.resolve(name + index), group.getDataDirectory(index));
    }
}
