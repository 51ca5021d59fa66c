package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.metadata.ClusterStore;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.replication.GroupRegistry;
import io.spotline.protocol.security.Credentials;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.output.MountTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Coordinators with empty disks, and the conditions under which they recover their group. */
class AutomaticRecoveryTest {
    private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(100);

    /** Half as long again as a lease with {@link #ELECTION_TIMEOUT}. */
    private static final Duration OBSERVATION_DURATION = Duration.ofSeconds(6);

    @TempDir Path directory;
    private TestGroup group;
    private int memberCount;
    private String jobId;

    @AfterEach
    void stopGroup() {
        group.close();
    }

    @Test
    void recoversAfterTheLossOfAllDisks() throws Exception {
        submitJob(3);
        String cancelledJobId = group.submitJob("cancelled");
        group.cancelJob(cancelledJobId);

        wipeMembers();
        group.startAllMembers();

        assertThat(group.listJobIds()).containsExactly(jobId, cancelledJobId);
        assertThat(group.getJob(cancelledJobId).getState()).isEqualTo("cancelled");
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        }
        assertThat(listGroupEpochs()).containsExactlyInAnyOrder("0", "1");
    }

    @Test
    void waitsForTheLastMember() throws Exception {
        submitJob(3);
        wipeMembers();

        startMembers(2);
        assertNoFence(0);

        group.startMember(2);
        assertThat(group.listJobIds()).containsExactly(jobId);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void waitsForRecoverInACopiedStore(int count) throws Exception {
        submitJob(count);
        wipeMembers();
        Files.move(directory.resolve("store"), directory.resolve("copy"));
        group.storeName = "copy";

        startMembers(count);
        assertNoFence(0);

        Coordinator.recoverGroup(group.getStoreUri());
        assertThat(group.listJobIds()).containsExactly(jobId);
    }

    @Test
    void waitsForRecoverInTheStoreOfOtherCredentials() throws Exception {
        submitJob(1);
        waitUntil(
                "the owner is recorded",
                () -> Files.exists(directory.resolve("store/groups/0/owner")));
        wipeMembers();
        LocalFiles.deleteTree(group.credentials.getDirectory());
        group.credentials = Credentials.createBundle(group.credentials.getDirectory());

        startMembers(1);
        assertNoFence(0);

        Coordinator.recoverGroup(group.getStoreUri());
        assertThat(group.listJobIds()).containsExactly(jobId);
    }

    /** The leader runs in another network, with the same addresses. */
    @Test
    void waitsWhileTheLeaseIsRenewed() throws Exception {
        submitJob(1);
        wipeMembers();
        Path lease = directory.resolve("store/groups/0/lease");
        group.store.callListener = _ -> writeRandomText(lease);

        startMembers(1);
        assertNoFence(0);

        group.store.callListener = _ -> {};
        assertThat(group.listJobIds()).containsExactly(jobId);
    }

    @Test
    void renewsTheLeaseWhileItLeads() throws Exception {
        submitJob(1);
        Path lease = directory.resolve("store/groups/0/lease");
        waitUntil("the lease exists", () -> Files.exists(lease));
        String content = Files.readString(lease);

        waitUntil("the lease has changed", () -> !Files.readString(lease).equals(content));
    }

    /** The coordinators have started once without their volumes. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void recoversFromDisksThatPredateARecovery(int count) throws Exception {
        String laterJobId = recoverOnOtherDisks(count);

        startMembers(count);

        assertThat(group.listJobIds()).containsExactly(jobId, laterJobId);
    }

    /** The group that has fenced these disks runs in another network, with the same addresses. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void neverFencesTheLiveGroupThatHasFencedIt(int count) throws Exception {
        String laterJobId = recoverOnOtherDisks(count);
        int groupEpoch = readGroupEpoch();
        Path lease = directory.resolve("store/groups/" + groupEpoch + "/lease");
        group.store.callListener = _ -> writeRandomText(lease);

        startMembers(count);
        assertNoFence(groupEpoch);
        stopMembers();
        startMembers(count);
        assertNoFence(groupEpoch);

        swapDisks("first", "second");
        group.startAllMembers();
        assertThat(group.listJobIds()).containsExactly(jobId, laterJobId);
    }

    @Test
    void neverFencesTheGroupOfOtherCredentialsThatHasFencedIt() throws Exception {
        recoverOnOtherDisks(1);
        int groupEpoch = readGroupEpoch();
        writeRandomText(directory.resolve("store/groups/" + groupEpoch + "/owner"));

        startMembers(1);

        assertNoFence(groupEpoch);
    }

    @Test
    void createsNoGroupAloneBeforeTheStoreIsMounted() throws Exception {
        submitJob(3);
        wipeMembers();
        Files.move(directory.resolve("store"), directory.resolve("volume"));

        startMembers(1);
        assertNoFence(-1);

        Files.move(directory.resolve("volume"), directory.resolve("store"));
        for (int index = 1; index < 3; index++) {
            group.startMember(index, CoordinatorConfig.DEFAULT_WORKER_TIMEOUT, ELECTION_TIMEOUT);
        }
        assertThat(group.listJobIds()).containsExactly(jobId);
    }

    @Test
    void createsNoGroupUnderABareMountPoint() throws Exception {
        submitJob(1);
        wipeMembers();
        Files.move(directory.resolve("store"), directory.resolve("volume"));
        String mountLine = "server:/export " + directory.resolve("store") + " nfs";
        group.mounts =
                new MountTable(
                        Files.writeString(directory.resolve("fstab"), mountLine),
                        directory.resolve("mounts"));

        startMembers(1);
        assertNoFence(-1);

        Files.move(directory.resolve("volume"), directory.resolve("store"));
        Files.writeString(group.mounts.activeMountsFile(), mountLine);
        assertThat(group.listJobIds()).containsExactly(jobId);
    }

    @Test
    @ExpectedToFail(
            value = "An unlisted mount point equals a new store.",
            withExceptions = AssertionError.class)
    void createsNoGroupUnderAnUnlistedMountPoint() throws Exception {
        submitJob(1);
        wipeMembers();
        Files.move(directory.resolve("store"), directory.resolve("volume"));

        startMembers(1);

        assertNoFence(-1);
    }

    /** Returns a job of the second disks, after it has mounted the first ones again. */
    private String recoverOnOtherDisks(int count) throws Exception {
        submitJob(count);
        swapDisks("first", "second");
        startMembers(count);
        group.waitUntilAllMembersVote();
        String laterJobId = group.submitJob("later");
        swapDisks("second", "first");
        return laterJobId;
    }

    private void submitJob(int count) throws Exception {
        memberCount = count;
        group = new TestGroup(directory, count);
        group.startAllMembers();
        jobId = group.submitJob("output");
    }

    private void startMembers(int count) throws IOException {
        for (int index = 0; index < count; index++) {
            group.startMember(index, CoordinatorConfig.DEFAULT_WORKER_TIMEOUT, ELECTION_TIMEOUT);
        }
    }

    private void stopMembers() {
        for (int index = 0; index < memberCount; index++) {
            group.stopMember(index);
        }
    }

    private void wipeMembers() throws IOException {
        stopMembers();
        for (int index = 0; index < memberCount; index++) {
            group.wipeMember(index);
        }
    }

    /** Keeps the disks under {@code oldName}, and mounts those of {@code newName}, if any. */
    private void swapDisks(String oldName, String newName) throws IOException {
        stopMembers();
        for (int index = 0; index < memberCount; index++) {
            Files.move(group.getDataDirectory(index), directory.resolve(oldName + index));
            if (Files.exists(directory.resolve(newName + index))) {
                Files.move(directory.resolve(newName + index), group.getDataDirectory(index));
            }
        }
    }

    private void assertNoFence(int expectedGroupEpoch) throws Exception {
        Thread.sleep(OBSERVATION_DURATION);
        assertThat(readGroupEpoch()).isEqualTo(expectedGroupEpoch);
        assertThat(group.getHealth(0).getRole()).isEqualTo("joining");
    }

    /** Returns -1 after a fence that no group has followed. */
    private int readGroupEpoch() throws IOException {
        StoreLayout layout = new StoreLayout(group.getStoreUri());
        try (ClusterStore store = new ClusterStore(ObjectStores.createDefault(), layout)) {
            return new GroupRegistry(store, layout)
                    .findCurrentGroup()
                    .map(descriptor -> descriptor.getGroupEpoch())
                    .orElse(-1);
        }
    }

    private String[] listGroupEpochs() {
        return directory.resolve("store/groups").toFile().list();
    }

    private static void writeRandomText(Path file) {
        try {
            Files.writeString(file, UUID.randomUUID().toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
