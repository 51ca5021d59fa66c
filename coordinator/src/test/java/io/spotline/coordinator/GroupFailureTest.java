package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.coordinator.TestGroup.parseError;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.metadata.DecisionLog;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.ApiError;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.SubmitRequest;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group of three through the loss of members and of their disks. */
class GroupFailureTest {
    @TempDir Path directory;
    private TestGroup group;
    private int leader;
    private int follower;
    private int otherFollower;

    @BeforeEach
    void startGroup() throws Exception {
        group = new TestGroup(directory, 3);
        group.startAllMembers();
        leader = group.findLeaderIndex();
        follower = (leader + 1) % 3;
        otherFollower = (leader + 2) % 3;
    }

    @AfterEach
    void stopGroup() {
        group.close();
    }

    @Test
    void redirectsClientsAndWorkersFromFollower() throws Exception {
        ApiError error =
                parseError(
                        group.sendRequest(
                                follower,
                                "GET",
                                "/v1/jobs",
                                new byte[0],
                                group.credentials.getApiToken()));
        assertThat(error.getCode()).isEqualTo("not_leader");
        assertThat(error.getLeaderApiAddress()).isEqualTo(group.addresses.get(leader).toString());
        try (ScriptedWorker worker = new ScriptedWorker(group, follower, createRegistration(1))) {
            waitUntil("the follower closes the connection", () -> worker.isClosed);
            assertThat(worker.messages.getFirst().getNotLeader().getLeaderAddress())
                    .isEqualTo(group.addresses.get(leader).getWorkerEndpoint());
        }
    }

    @Test
    void completesJobAndKeepsItsKeyAfterFailover() throws Exception {
        SubmitRequest.Builder request = group.createRequest("output");
        // Several Raft entries long.
        request.putArguments("padding", "x".repeat(5 << 20));
        String jobId = group.submitJob(request);
        long firstEpoch;
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            firstEpoch = worker.getLeaderEpoch();
            group.stopMember(leader);
        }

        assertThat(group.submitJob(request)).isEqualTo(jobId);
        try (ScriptedWorker worker =
                connectToLeader(group, createRegistration(1).setLeaderEpoch(firstEpoch))) {
            assertThat(worker.getLeaderEpoch()).isGreaterThan(firstEpoch);
            worker.completeTasks(2);
            JobReport report = group.waitForJobEnd(jobId);
            assertThat(report.getState()).isEqualTo("completed");
            assertThat(report.getLeaderChangeCount()).isPositive();
        }
        assertThat(directory.resolve("output/rows/part-00001.txt")).hasContent("1");
        assertThat(group.callLeader("GET", "/v1/jobs/" + jobId + "/logs").body())
                .containsSubsequence("submitted", "took over", "completed");
    }

    @Test
    void reportsStallWhileNewLeaderWaitsForWorkers() throws Exception {
        SubmitRequest.Builder request = group.createRequest("output");
        request.getOptionsBuilder().setMinWorkerCount(2);
        String jobId = group.submitJob(request);
        try (ScriptedWorker _ = connectToLeader(group, createRegistration(1))) {
            waitUntil("the worker is replicated", this::hasRecordedWorker);
            group.stopMember(leader);
        }

        assertThat(group.getJob(jobId).getStallReason()).contains("fewer than the minimum of 2");
    }

    private boolean hasRecordedWorker() throws Exception {
        // The acknowledgement puts all committed records in the decision log.
        group.submitJob("other");
        DecisionLog log = createDecisionLog();
        return log.replayEntries(log.readLastEntry(0)).getRecordsList().stream()
                .anyMatch(record -> record.getRecord().getFleetChanged().getWorkerIdsCount() == 1);
    }

    private DecisionLog createDecisionLog() {
        return new DecisionLog(
                group.store.createClient(leader), new StoreLayout(group.getStoreUri()));
    }

    @Test
    void refusesReadsWithoutQuorum() throws Exception {
        group.stopMember(follower);
        group.stopMember(otherFollower);

        assertThat(
                        parseError(
                                        group.sendRequest(
                                                leader,
                                                "GET",
                                                "/v1/jobs",
                                                new byte[0],
                                                group.credentials.getApiToken()))
                                .getCode())
                .isEqualTo("not_leader");
    }

    @Test
    void replacesWipedMembersInTurnFromSnapshots() throws Exception {
        String jobId = group.submitJob("output");
        // Enough bytes to close log segments and enough entries to purge them after a snapshot.
        for (int index = 0; index < 2; index++) {
            group.submitJob(
                    group.createRequest("large-" + index)
                            .putArguments("padding", "x".repeat(5 << 20)));
        }
        waitUntil(
                "the leader has purged the start of its log",
                () ->
                        group.listJobIds().size() == 3
                                && findFiles(group.findLeaderIndex(), "log_0-").isEmpty());

        for (int index = 0; index < 3; index++) {
            String oldId = group.getHealth(index).getCoordinatorId();
            group.wipeMember(index);
            group.startMember(index);
            waitUntilReplaced(index, oldId);
            assertThat(findFiles(index, "snapshot.")).isNotEmpty();
        }

        assertThat(group.listJobIds()).hasSize(3).startsWith(jobId);
        assertThat(directory.resolve("store/groups/1")).doesNotExist();
    }

    @Test
    void resumesAfterRestartOfAllMembers() throws Exception {
        String firstJobId = group.submitJob("first");
        waitUntil(
                "the leader has a snapshot",
                () -> !findFiles(group.findLeaderIndex(), "snapshot.").isEmpty());
        String secondJobId = group.submitJob("second");
        String memberId = group.getHealth(0).getCoordinatorId();

        List.of(0, 1, 2).forEach(group::stopMember);
        group.startAllMembers();

        assertThat(group.listJobIds()).containsExactly(firstJobId, secondJobId);
        assertThat(group.getHealth(0).getCoordinatorId()).isEqualTo(memberId);
    }

    @Test
    void formsNoGroupFromTwoWipedMembersUntilRecovery() throws Exception {
        String jobId = group.submitJob("output");
        String cancelledJobId = group.submitJob("cancelled");
        group.cancelJob(cancelledJobId);
        group.stopMember(leader);
        group.wipeMember(follower);
        group.wipeMember(otherFollower);
        group.startMember(follower);
        group.startMember(otherFollower);

        long endNanos =
                System.nanoTime() + 4 * CoordinatorConfig.DEFAULT_ELECTION_TIMEOUT.toNanos();
        waitUntil(
                "several election timeouts have passed",
                () -> {
                    assertThat(group.getHealth(follower).getRole()).isEqualTo("joining");
                    assertThat(group.getHealth(otherFollower).getRole()).isEqualTo("joining");
                    return System.nanoTime() - endNanos > 0;
                });
        assertThat(Coordinator.recoverGroup(group.getStoreUri())).isEqualTo(1);

        assertThat(group.listJobIds()).containsExactly(jobId, cancelledJobId);
        assertThat(group.getJob(cancelledJobId).getState()).isEqualTo("cancelled");
        // The survivor of the old group discards its disk and joins.
        group.startAllMembers();
        assertThat(group.listJobIds()).containsExactly(jobId, cancelledJobId);
    }

    @Test
    void leavesTheNewEpochToOtherAddressesWhileAMinorityOfTheOldGroupRuns() throws Exception {
        group.submitJob("output");
        group.stopMember(leader);
        group.stopMember(follower);
        Coordinator.recoverGroup(group.getStoreUri());
        waitUntil(
                "the survivor discards its member",
                () ->
                        group.getHealth(otherFollower).getCoordinatorId().isEmpty()
                                || Files.exists(directory.resolve("store/groups/1/descriptor")));
        // Several checks of the survivor's supervisor.
        Thread.sleep(1000);

        CoordinatorAddress address = TestGroup.findFreeAddress();
        group.startMember(
                leader,
                CoordinatorConfig.createDefault(
                        address,
                        List.of(address),
                        directory.resolve("moved"),
                        group.getStoreUri(),
                        group.credentials.getDirectory()));

        Path descriptor = directory.resolve("store/groups/1/descriptor");
        waitUntil("the new group is created", () -> Files.exists(descriptor));
        assertThat(descriptor).content(StandardCharsets.ISO_8859_1).contains(address.toString());
    }

    @Test
    void leavesTheNewEpochToAResizedGroupWithSomeOldAddresses() throws Exception {
        group.submitJob("output");
        group.stopMember(leader);
        group.stopMember(follower);
        Coordinator.recoverGroup(group.getStoreUri());
        List<CoordinatorAddress> newAddresses = new ArrayList<>(group.addresses);
        CoordinatorAddress addedAddress = TestGroup.findFreeAddress();
        newAddresses.set(follower, addedAddress);
        IntFunction<CoordinatorConfig> createConfig =
                index ->
                        CoordinatorConfig.createDefault(
                                newAddresses.get(index),
                                newAddresses,
                                directory.resolve("resized-" + index),
                                group.getStoreUri(),
                                group.credentials.getDirectory());
        Path descriptor = directory.resolve("store/groups/1/descriptor");

        group.startMember(leader, createConfig.apply(leader));
        waitUntil(
                "the survivor discards its member",
                () ->
                        group.getHealth(otherFollower).getCoordinatorId().isEmpty()
                                || Files.exists(descriptor));
        // Several checks of both supervisors.
        Thread.sleep(1000);
        assertThat(descriptor).doesNotExist();

        group.startMember(follower, createConfig.apply(follower));
        waitUntil("the new group is created", () -> Files.exists(descriptor));
        assertThat(descriptor)
                .content(StandardCharsets.ISO_8859_1)
                .contains(addedAddress.toString());
    }

    @Test
    void fencesRunningGroupAndKeepsWorkerDataThatDecisionLogConfirms() throws Exception {
        String jobId = group.submitJob("output");
        SubmitRequest.Builder laterRequest = group.createRequest("later");
        Registration.Builder registration;
        String laterJobId;
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            registration = worker.awaitNextRegistration();
            DecisionLog log = createDecisionLog();
            waitUntil(
                    "the stage's layout is in the decision log",
                    () ->
                            log.readLastEntry(0).getChanges().getPosition().getSequence()
                                    >= registration.getResolvedPosition().getSequence());
            Coordinator.recoverGroup(group.getStoreUri());
            // The old leader cannot acknowledge this, so the reply is from the new group.
            laterJobId = group.submitJob(laterRequest);
            assertThat(directory.resolve("store/groups/1/descriptor")).exists();
            waitUntil("the old leader closes the connection", () -> worker.isClosed);
        }
        group.waitUntilAllMembersVote();

        assertThat(group.listJobIds()).containsExactly(jobId, laterJobId);
        try (ScriptedWorker worker = connectToLeader(group, registration)) {
            assertThat(worker.getLeaderEpoch()).isGreaterThan(registration.getLeaderEpoch());
            worker.awaitNextRegistration();
            assertThat(worker.messages).allMatch(message -> message.getEndedJobIdsCount() == 0);
        }
    }

    @ParameterizedTest(name = "usesOutdatedDisks={0}")
    @ValueSource(booleans = {true, false})
    void discardsWorkerDataThatDerivesFromLostRecords(boolean usesOutdatedDisks) throws Exception {
        SubmitRequest.Builder request = group.createRequest("output");
        // Without its source stage's digests, the sink stage is not resolved.
        StageGraph.Builder graph = request.getGraphBuilder();
        Stage sink = graph.getStages(0);
        graph.clearStages()
                .addStages(Stage.newBuilder().setName("read").setSource(sink.getSource()))
                .addStages(
                        sink.toBuilder()
                                .clearSource()
                                .addInputs(
                                        StageInput.newBuilder()
                                                .setKind(InputKind.INPUT_KIND_NARROW)));
        String jobId = group.submitJob(request);
        List.of(0, 1, 2).forEach(group::stopMember);
        for (int index = 0; index < 3; index++) {
            copyDirectory(group.getDataDirectory(index), directory.resolve("backup-" + index));
        }
        group.startAllMembers();
        // The decision log has this leader's first entry, and gets no other.
        group.listJobIds();
        group.store.refusesConditionalWrites = true;
        Registration.Builder registration;
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            waitUntil(
                    "a task of the sink stage is leased",
                    () ->
                            worker.messages.stream()
                                    .flatMap(message -> message.getTasksList().stream())
                                    .anyMatch(task -> task.getKey().getStageIndex() == 1));
            registration = worker.awaitNextRegistration();
        }
        List.of(0, 1, 2).forEach(group::stopMember);
        group.store.refusesConditionalWrites = false;
        if (usesOutdatedDisks) {
            for (int index = 0; index < 3; index++) {
                group.wipeMember(index);
                Files.move(directory.resolve("backup-" + index), group.getDataDirectory(index));
            }
        } else {
            Coordinator.recoverGroup(group.getStoreUri());
        }
        group.startAllMembers();

        try (ScriptedWorker worker = connectToLeader(group, registration)) {
            assertThat(worker.messages.getFirst().getEndedJobIdsList())
                    .containsExactly(Identifiers.parseId(jobId));
        }
    }

    /** The new leader's state contains the decision log, so it has no sign of the loss. */
    @Test
    void discardsWorkerDataOfUnknownPositionWithoutRestoration() throws Exception {
        String jobId = group.submitJob("output");
        Registration.Builder registration;
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            registration = worker.awaitNextRegistration();
        }
        // A record of the same tenure that the surviving members do not have.
        registration.getResolvedPositionBuilder().setSequence(Integer.MAX_VALUE);
        group.stopMember(leader);

        try (ScriptedWorker worker = connectToLeader(group, registration)) {
            assertThat(worker.messages.getFirst().getEndedJobIdsList())
                    .containsExactly(Identifiers.parseId(jobId));
        }
    }

    @Test
    void bringsMemberWithOutdatedDiskUpToDate() throws Exception {
        group.stopMember(follower);
        copyDirectory(group.getDataDirectory(follower), directory.resolve("backup"));
        group.startAllMembers();
        // The commit needs the follower's acknowledgement.
        group.stopMember(otherFollower);
        String jobId = group.submitJob("output");
        group.startAllMembers();

        restoreBackup(follower);
        group.startMember(follower);

        // By catching up or by replacement. Each request adds Raft entries.
        List<String> oldSnapshots = findFiles(follower, "snapshot.");
        waitUntil(
                "the member votes with a newer snapshot",
                () ->
                        group.listJobIds().size() == 1
                                && !oldSnapshots.containsAll(findFiles(follower, "snapshot."))
                                && group.getHealth(follower).getRole().equals("follower"));
        group.waitUntilAllMembersVote();
        group.stopMember(leader);
        assertThat(group.listJobIds()).containsExactly(jobId);
    }

    @Test
    void keepsAcknowledgedJobWhenOutdatedAndLaggingMembersElectLeader() throws Exception {
        String firstJobId = group.submitJob("first");
        group.stopMember(follower);
        copyDirectory(group.getDataDirectory(follower), directory.resolve("backup"));
        group.startAllMembers();
        group.stopMember(otherFollower);
        String secondJobId = group.submitJob("second");
        group.stopMember(leader);
        restoreBackup(follower);

        group.startMember(follower);
        group.startMember(otherFollower);
        assertThat(group.listJobIds()).containsExactly(firstJobId, secondJobId);

        // The former leader has applied entries that the group has overwritten.
        String thirdJobId = group.submitJob("third");
        group.startMember(leader);
        waitUntil(
                "the former leader has taken part in a snapshot",
                () ->
                        group.listJobIds().size() == 3
                                && !findFiles(leader, "snapshot.").isEmpty()
                                && group.getHealth(leader).getRole().equals("follower"));
        group.waitUntilAllMembersVote();
        group.stopMember(group.findLeaderIndex());
        assertThat(group.listJobIds()).containsExactly(firstJobId, secondJobId, thirdJobId);
    }

    @Test
    void recoversByItselfWhenMostMembersCannotOpenTheirStorage() throws Exception {
        String jobId = group.submitJob("output");
        List<Integer> damagedIndexes = List.of(follower, otherFollower);

        // As after a write to a full disk: Ratis stops, and its term and vote are erased.
        for (int index : damagedIndexes) {
            Files.write(findVoteFile(index), new byte[0]);
        }
        for (int index : damagedIndexes) {
            group.createRaftAdmin(index).stopReplica();
        }

        assertRecoveryInNewGroup(jobId);
    }

    @Test
    void recoversByItselfWhenMostMembersRestartWithErasedVotes() throws Exception {
        String jobId = group.submitJob("output");
        List<Integer> damagedIndexes = List.of(follower, otherFollower);

        damagedIndexes.forEach(group::stopMember);
        for (int index : damagedIndexes) {
            Files.write(findVoteFile(index), new byte[0]);
            group.startMember(index);
        }

        assertRecoveryInNewGroup(jobId);
    }

    private void assertRecoveryInNewGroup(String jobId) throws Exception {
        waitUntil("a new group exists", () -> Files.exists(directory.resolve("store/groups/1")));
        group.waitUntilAllMembersVote();
        assertThat(group.listJobIds()).containsExactly(jobId);
    }

    private Path findVoteFile(int index) {
        return listChildren(group.getDataDirectory(index).resolve("raft-storage").toFile())
                .findAny()
                .orElseThrow()
                .toPath()
                .resolve("current/raft-meta");
    }

    @Test
    void restartsWithTornLogEntries() throws Exception {
        String jobId = group.submitJob("output");
        List.of(0, 1, 2).forEach(group::stopMember);
        try (Stream<Path> paths = Files.walk(directory)) {
            List<Path> segments =
                    paths.filter(
                                    path ->
                                            path.getFileName()
                                                    .toString()
                                                    .startsWith("log_inprogress_"))
                            .toList();
            assertThat(segments).hasSize(3);
            for (Path segment : segments) {
                byte[] bytes = Files.readAllBytes(segment);
                int lastIndex = bytes.length - 1;
                while (bytes[lastIndex] == 0) {
                    lastIndex--;
                }
                bytes[lastIndex - 5] ^= 1;
                Files.write(segment, bytes);
            }
        }

        group.startAllMembers();

        assertThat(group.listJobIds()).containsExactly(jobId);
    }

    private void waitUntilReplaced(int index, String oldId) throws Exception {
        waitUntil("member " + oldId + " is replaced", () -> isReplaced(index, oldId));
        group.waitUntilAllMembersVote();
    }

    private boolean isReplaced(int index, String oldId) throws Exception {
        var health = group.getHealth(index);
        return !health.getRole().equals("joining") && !health.getCoordinatorId().equals(oldId);
    }

    private List<String> findFiles(int index, String namePrefix) {
        Path storage = group.getDataDirectory(index).resolve("raft-storage");
        return listChildren(storage.toFile())
                .flatMap(GroupFailureTest::listChildren)
                .flatMap(GroupFailureTest::listChildren)
                .map(File::getName)
                .filter(name -> name.startsWith(namePrefix))
                .toList();
    }

    /** Tolerates concurrent deletion, unlike {@link Files#walk}. */
    private static Stream<File> listChildren(File parent) {
        return Stream.ofNullable(parent.listFiles()).flatMap(Stream::of);
    }

    private void restoreBackup(int index) throws IOException {
        group.wipeMember(index);
        Files.move(directory.resolve("backup"), group.getDataDirectory(index));
    }

    static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
