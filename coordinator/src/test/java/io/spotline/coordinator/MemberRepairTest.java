package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.metadata.StoredFormat;
import io.spotline.coordinator.replication.RaftSettings;
import io.spotline.protocol.message.CommandFragment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A group of three in which one member does not receive or cannot store the leader's entries. */
class MemberRepairTest {
    private static final String APPEND_HOOK = "RaftServerImpl.appendEntries";

    @TempDir Path directory;
    private TestGroup group;
    private int leader;
    private int follower;
    private String jobId;

    @BeforeEach
    void startGroup() throws Exception {
        group = new TestGroup(directory, 3);
        group.snapshotInterval = RaftSettings.DEFAULT_SNAPSHOT_INTERVAL;
        group.startAllMembers();
        leader = group.findLeaderIndex();
        follower = (leader + 1) % 3;
        jobId = group.submitJob("output");
    }

    @AfterEach
    void stopGroup() {
        CodeInjectionForTesting.remove(APPEND_HOOK);
        group.close();
    }

    @Test
    void replacesMemberThatTheLeaderCannotReach() throws Exception {
        String oldId = group.getHealth(follower).getCoordinatorId();

        rejectAppends((memberId, _) -> memberId.equals(oldId));

        waitUntil("the member is unhealthy", () -> getRole(follower).equals("unhealthy"));
        assertRejoinsWithoutRecovery();
        assertThat(group.getHealth(follower).getCoordinatorId()).isNotEqualTo(oldId);
    }

    /** A leader that still has a sender for the id would refuse every later change. */
    @Test
    void neverAddsARemovedIdAgain() throws Exception {
        String oldId = group.getHealth(follower).getCoordinatorId();
        group.stopMember(follower);
        group.createRaftAdmin(group.findLeaderIndex()).removeMember(oldId);

        // In an election, the voters would tell the member to shut down.
        group.startMember(
                follower, CoordinatorConfig.DEFAULT_WORKER_TIMEOUT, Duration.ofMinutes(10));

        group.waitUntilAllMembersVote();
        assertThat(group.getHealth(follower).getCoordinatorId()).isNotEqualTo(oldId);
    }

    @Test
    void admitsJoiningMemberWhoseLogHasFailed() throws Exception {
        AtomicBoolean isLinked = new AtomicBoolean();
        rejectAppends(
                (memberId, _) -> {
                    if (isReplacement(memberId) && isLinked.compareAndSet(false, true)) {
                        linkFirstSegmentToAbsentDirectory();
                    }
                    return false;
                });

        group.wipeMember(follower);
        group.startMember(follower);

        waitUntil("the leader has contacted the new member", isLinked::get);
        assertRejoinsWithoutRecovery();
    }

    @Test
    void admitsMemberUnderLoadAfterItsPredecessorDiedWhileJoining() throws Exception {
        AtomicReference<String> firstId = new AtomicReference<>("");
        rejectAppends(
                (memberId, _) ->
                        isReplacement(memberId)
                                && (firstId.compareAndSet("", memberId)
                                        || firstId.get().equals(memberId)));
        group.wipeMember(follower);
        group.startMember(follower);
        waitUntil("the leader has contacted the new member", () -> !firstId.get().isEmpty());

        Thread load = Thread.ofPlatform().start(this::listJobsUntilInterrupted);
        try {
            group.wipeMember(follower);
            group.startMember(follower);
            waitUntil("the member follows", () -> getRole(follower).equals("follower"));
            assertThat(load.isAlive()).isTrue();
        } finally {
            load.interrupt();
            load.join();
        }

        assertRejoinsWithoutRecovery();
    }

    private void listJobsUntilInterrupted() {
        try {
            while (true) {
                group.sendRequest(
                        leader, "GET", "/v1/jobs", new byte[0], group.credentials.getApiToken());
                Thread.sleep(20);
            }
        } catch (InterruptedException _) {
            // The test has ended.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Ratis starts no election timer on a joining member, so it never forgets its leader. */
    @Test
    void recoversGroupWhileMemberIsJoining() throws Exception {
        rejectAppends(
                (memberId, request) ->
                        isReplacement(memberId)
                                && (!request.getInitializing()
                                        || request.getEntriesList().stream()
                                                .anyMatch(
                                                        entry ->
                                                                entry.getConfigurationEntry()
                                                                        .toString()
                                                                        .contains(memberId))));
        group.wipeMember(follower);
        group.startMember(follower);
        waitUntil("the new member knows the leader", () -> group.knowsLeader(follower, leader));

        Coordinator.recoverGroup(group.getStoreUri());

        waitUntil(
                "the member has an initial id of the new group",
                () -> group.getHealth(follower).getCoordinatorId().matches("c\\d"));
        group.waitUntilAllMembersVote();
        assertThat(group.listJobIds()).containsExactly(jobId);
    }

    @Test
    void recoversGroupWhoseFirstLeaderNeverBecomesReady() throws Exception {
        List.of(0, 1, 2).forEach(group::stopMember);
        Coordinator.recoverGroup(group.getStoreUri());
        for (int index = 0; index < 3; index++) {
            group.wipeMember(index);
        }
        AtomicReference<String> firstGroupId = new AtomicReference<>("");
        rejectAppends(
                (_, request) -> {
                    String groupId = request.getServerRequest().getRaftGroupId().toString();
                    firstGroupId.compareAndSet("", groupId);
                    return request.getEntriesCount() > 0 && firstGroupId.get().equals(groupId);
                });
        for (int index = 0; index < 3; index++) {
            group.startMember(index);
        }
        waitUntil("two members know a leader", () -> countMembersWithOtherLeader() == 2);

        Coordinator.recoverGroup(group.getStoreUri());

        assertThat(group.listJobIds()).containsExactly(jobId);
        assertThat(directory.resolve("store/groups").toFile().list())
                .containsExactlyInAnyOrder("0", "1", "2");
    }

    private int countMembersWithOtherLeader() throws Exception {
        int memberCount = 0;
        for (int index = 0; index < 3; index++) {
            if (group.knowsLeader(index, (index + 1) % 3)
                    || group.knowsLeader(index, (index + 2) % 3)) {
                memberCount++;
            }
        }
        return memberCount;
    }

    /** Ratis ignores the vote of a member with an empty log. */
    @Test
    void reportsInitialMemberWithEmptyLogAsJoining() throws Exception {
        String memberId = group.getHealth(follower).getCoordinatorId();
        group.wipeMember(follower);
        Coordinator.recoverGroup(group.getStoreUri());
        waitUntil("a new group exists", () -> Files.exists(directory.resolve("store/groups/1")));
        rejectAppends((id, request) -> id.equals(memberId) && request.getEntriesCount() > 0);
        leader = group.findLeaderIndex();

        group.startMember(follower);

        waitUntil("the member knows the leader", () -> group.knowsLeader(follower, leader));
        assertThat(getRole(follower)).isEqualTo("joining");
        assertThat(group.getClusterStatus().getCoordinatorsList())
                .filteredOn(status -> status.getCoordinatorId().equals(memberId))
                .singleElement()
                .matches(status -> !status.getRole().equals("follower"));
    }

    /** Without entries of its own, an idle group would restart its servers and change leaders. */
    @Test
    void commitsEntriesWithoutRequests() throws Exception {
        AtomicInteger emptyEntryCount = new AtomicInteger();
        rejectAppends(
                (_, request) -> {
                    request.getEntriesList().stream()
                            .filter(MemberRepairTest::isEmptyFragment)
                            .forEach(_ -> emptyEntryCount.incrementAndGet());
                    return false;
                });

        waitUntil("each follower has several empty entries", () -> emptyEntryCount.get() >= 10);

        waitUntil("the member is healthy", () -> !getRole(follower).equals("unhealthy"));
        assertThat(group.listJobIds()).containsExactly(jobId);
    }

    private static boolean isEmptyFragment(LogEntryProto entry) {
        try {
            return entry.hasStateMachineLogEntry()
                    && StoredFormat.decodeMessage(
                                    entry.getStateMachineLogEntry().getLogData().toByteArray(),
                                    CommandFragment.parser(),
                                    "entry")
                            .toBuilder()
                            .clearTimeMicros()
                            .build()
                            .equals(CommandFragment.newBuilder().setTerm(entry.getTerm()).build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void assertRejoinsWithoutRecovery() throws Exception {
        waitUntil("the member follows", () -> getRole(follower).equals("follower"));
        group.waitUntilAllMembersVote();
        group.stopMember(group.findLeaderIndex());
        assertThat(group.listJobIds()).containsExactly(jobId);
        assertThat(directory.resolve("store/groups/1")).doesNotExist();
    }

    private String getRole(int index) throws Exception {
        return group.getHealth(index).getRole();
    }

    private static boolean isReplacement(String memberId) {
        return memberId.contains("-");
    }

    /** Makes the first write to the log fail, as a full disk does. */
    private void linkFirstSegmentToAbsentDirectory() {
        try {
            Files.createSymbolicLink(
                    group.findFile(follower, "raft-meta").resolveSibling("log_inprogress_0"),
                    directory.resolve("absent/file"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** {@code condition} receives the id of the receiving member and the leader's request. */
    private static void rejectAppends(BiPredicate<String, AppendEntriesRequestProto> condition) {
        CodeInjectionForTesting.put(
                APPEND_HOOK,
                (memberId, _, arguments) -> {
                    if (condition.test(
                            memberId.toString(), (AppendEntriesRequestProto) arguments[1])) {
                        throw new IllegalStateException("injected failure");
                    }
                    return true;
                });
    }
}
