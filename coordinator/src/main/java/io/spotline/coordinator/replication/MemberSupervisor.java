package io.spotline.coordinator.replication;

import io.spotline.coordinator.metadata.UnusableStateException;
import io.spotline.coordinator.replication.GroupClient.LeaderView;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.GroupDescriptor;
import io.spotline.protocol.message.MemberIdentity;
import io.spotline.storage.ObjectNotFoundException;
import io.spotline.storage.StoreAccessDeniedException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this coordinator a member of the current group: it resumes the member on its disk, claims
 * an initial member id, or replaces the member at its address under a new id.
 */
public final class MemberSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(MemberSupervisor.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);
    private static final int MAX_STUCK_CHECK_COUNT = 50;
    private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(15);

    private final RaftSettings settings;
    private final List<String> addresses;
    private final DataDirectory dataDirectory;
    private final GroupRegistry registry;
    private final Runnable roleListener;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private volatile @Nullable RaftMember member;
    private volatile boolean isFenceSuspected;
    private @Nullable GroupDescriptor groupToJoin;
    private boolean isGroupVerified;
    private boolean isConfirmedByLeader;
    private boolean hasStartedMember;
    private long previousLastIndex;
    private long checkedTerm;

    /** Present while this process has discarded its storage and has not found a working quorum. */
    private OptionalLong discardNanos = OptionalLong.empty();

    private int stuckCheckCount;
    private String lastProblem = "";

    /** {@code roleListener} runs when the member or its role may have changed. */
    public MemberSupervisor(
            RaftSettings settings,
            List<CoordinatorAddress> groupAddresses,
            DataDirectory dataDirectory,
            GroupRegistry registry,
            Runnable roleListener) {
        this.settings = settings;
        this.addresses = groupAddresses.stream().map(Object::toString).sorted().toList();
        this.dataDirectory = dataDirectory;
        this.registry = registry;
        this.roleListener = roleListener;
    }

    public Optional<RaftMember> findMember() {
        return Optional.ofNullable(member);
    }

    /** Makes the supervisor look for a newer group although this member has a leader. */
    public void reportFencing() {
        isFenceSuspected = true;
    }

    /** Runs until {@link #requestStop}, or throws an error that the operator must correct. */
    public void superviseMember() throws IOException, InterruptedException {
        try {
            do {
                runCheck();
            } while (!stopSignal.await(CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
        } finally {
            stopMember();
        }
    }

    private void runCheck() throws IOException {
        try {
            RaftMember current = member;
            if (current == null) {
                startMember();
            } else {
                checkMember(current);
            }
        } catch (IOException | RuntimeException e) {
            boolean isStoreMisconfigured =
                    !hasStartedMember
                            && (e instanceof StoreAccessDeniedException
                                    || e instanceof ObjectNotFoundException);
            if (isStoreMisconfigured || e instanceof UnusableStateException) {
                throw e;
            }
            logProblem(e.toString());
        }
    }

    private void startMember() throws IOException {
        Optional<MemberIdentity> stored = dataDirectory.readIdentity();
        if (stored.isEmpty()) {
            startNewMember();
            return;
        }
        MemberIdentity identity = stored.get();
        GroupDescriptor group = identity.getGroup();
        if (group.getAddressesList().equals(addresses)
                && identity.getAddress().equals(settings.address().toString())) {
            resumeMember(identity);
            return;
        }
        registry.verifyGroup(group);
        if (registry.readGroupEpoch() == group.getGroupEpoch()) {
            throw createAddressMismatch("the data directory of " + identity.getAddress(), group);
        }
        dataDirectory.deleteMember();
    }

    /** A write to a full disk can leave storage that Ratis cannot open again. */
    private void resumeMember(MemberIdentity identity) throws IOException {
        try {
            startServer(identity, StartupOption.RECOVER);
        } catch (IOException e) {
            if (e instanceof UnusableStateException) {
                throw e;
            }
            discardMember(e.toString());
        }
    }

    private void startNewMember() throws IOException {
        dataDirectory.deleteMember();
        GroupDescriptor group = groupToJoin;
        if (group == null || group.getGroupEpoch() != registry.readGroupEpoch()) {
            group = registry.openGroup(addresses);
            if (!group.getAddressesList().equals(addresses)) {
                throw createAddressMismatch("the store", group);
            }
            Optional<String> initialId = registry.claimInitialMemberId(group, settings.address());
            if (initialId.isPresent()) {
                formatMember(group, initialId.get());
                isConfirmedByLeader = true;
                return;
            }
            groupToJoin = group;
        }
        if (addresses.size() == 1) {
            LOG.warn("the only coordinator has lost its disk; recovering from the decision log");
            registry.recoverGroup();
            return;
        }
        if (discardNanos.isPresent()
                && System.nanoTime() - discardNanos.getAsLong() > REJOIN_TIMEOUT.toNanos()) {
            // Outdated or damaged disks can leave a group without a quorum that agrees on the log.
            LOG.warn("no leader has readmitted this coordinator; recovering from the decision log");
            registry.recoverGroup();
            discardNanos = OptionalLong.empty();
            return;
        }
        GroupClient client = new GroupClient(settings, group);
        Optional<LeaderView> view = client.findLeader();
        if (view.isEmpty()) {
            logProblem(
                    "this coordinator has an empty disk and waits for a leader to admit it; if most"
                            + " coordinators have lost their disks, run 'spotline coordinator recover'");
            return;
        }
        // A new server closes itself if it receives requests for the old id, so remove that first.
        client.setMembers(view.get(), selectOtherMembers(view.get()));
        discardNanos = OptionalLong.empty();
        formatMember(group, GroupRegistry.createReplacementMemberId(group, settings.address()));
        // The next check would do the same, but until then the group tolerates one loss fewer.
        confirmMembership(Objects.requireNonNull(member));
    }

    private void formatMember(GroupDescriptor group, String memberId) throws IOException {
        MemberIdentity identity =
                MemberIdentity.newBuilder()
                        .setGroup(group)
                        .setAddress(settings.address().toString())
                        .setMemberId(memberId)
                        .build();
        startServer(identity, StartupOption.FORMAT);
        dataDirectory.writeIdentity(identity);
        isGroupVerified = true;
    }

    private void startServer(MemberIdentity identity, StartupOption option) throws IOException {
        try {
            member =
                    new RaftMember(
                            identity,
                            settings,
                            dataDirectory.getRaftDirectory(),
                            option,
                            roleListener);
        } catch (IOException e) {
            throw hasStartedMember
                    ? e
                    : new UnusableStateException(
                            e.getMessage()
                                    + "; if the directory is corrupt, delete it to replace this member");
        }
        LOG.info(
                "started member {} of group epoch {} at {}",
                identity.getMemberId(),
                identity.getGroup().getGroupEpoch(),
                settings.address());
        hasStartedMember = true;
        discardNanos = OptionalLong.empty();
        stuckCheckCount = 0;
        isConfirmedByLeader = false;
        roleListener.run();
    }

    private void checkMember(RaftMember current) throws IOException {
        IOException failure = current.getFailure();
        if (failure instanceof UnusableStateException) {
            throw failure;
        }
        if (failure != null) {
            discardMember(failure.toString());
            return;
        }
        // A leader that outdated disks have elected can contradict entries that this member has
        // applied.
        isConfirmedByLeader &= current.getTerm() == checkedTerm || current.getTerm() <= 1;
        checkedTerm = current.getTerm();
        if (current.findLeaderTerm().isPresent()) {
            isConfirmedByLeader = true;
        } else if (!isConfirmedByLeader || !current.isVoter() || !current.isRunning()) {
            confirmMembership(current);
        }
        if (member == null) {
            return;
        }
        if (!current.isRunning()) {
            LOG.warn(
                    "the Raft server of member {} has stopped; restarting it",
                    current.getMemberId());
            stopMember();
        } else if (!isGroupVerified || isFenceSuspected || current.findLeaderAddress().isEmpty()) {
            checkGroup(current.getGroup());
        }
    }

    private void checkGroup(GroupDescriptor group) throws IOException {
        if (!isGroupVerified) {
            registry.verifyGroup(group);
            isGroupVerified = true;
        }
        int groupEpoch = registry.readGroupEpoch();
        isFenceSuspected = false;
        if (groupEpoch > group.getGroupEpoch()) {
            discardMember("its group was fenced by group epoch " + groupEpoch);
        }
    }

    /** Adds this member to the configuration, or discards it if its disk is outdated. */
    private void confirmMembership(RaftMember current) throws IOException {
        GroupClient client = new GroupClient(settings, current.getGroup());
        LeaderView view = client.findLeader().orElse(null);
        if (view == null || view.term() < current.getTerm()) {
            return;
        }
        RaftPeer self = GroupRegistry.createPeer(current.getMemberId(), settings.address());
        List<RaftPeer> others = selectOtherMembers(view);
        if (others.size() == view.members().size()) {
            if (current.isRunning()) {
                client.setMembers(view, Stream.concat(others.stream(), Stream.of(self)).toList());
                LOG.info("member {} has caught up and joined the group", self.getId());
            }
        } else if (!view.members().contains(self)) {
            discardMember("another member id has replaced it");
        } else if (view.getCommitIndex(current.getMemberId()) > current.getLastIndex()) {
            discardMember("its disk lacks entries that it had acknowledged");
        } else {
            checkCatchUp(current, view);
        }
    }

    /** A leader never resends entries that a member has acknowledged and then lost. */
    private void checkCatchUp(RaftMember current, LeaderView view) throws IOException {
        long lastIndex = current.getLastIndex();
        boolean isCaughtUp =
                lastIndex >= view.getCommitIndex(view.leaderId())
                        && current.getAppliedTerm() == view.term();
        isConfirmedByLeader = isCaughtUp && current.hasMembers(view.members());
        boolean isStuck =
                !isConfirmedByLeader
                        && (isCaughtUp || lastIndex == previousLastIndex)
                        && current.findLeaderAddress().isPresent();
        previousLastIndex = lastIndex;
        stuckCheckCount = isStuck ? stuckCheckCount + 1 : 0;
        if (stuckCheckCount > MAX_STUCK_CHECK_COUNT) {
            discardMember(
                    "its log or its members still differ from the leader's at index " + lastIndex);
        }
    }

    private List<RaftPeer> selectOtherMembers(LeaderView view) {
        String endpoint = settings.address().getRaftEndpoint();
        return view.members().stream().filter(peer -> !peer.getAddress().equals(endpoint)).toList();
    }

    private void discardMember(String reason) throws IOException {
        LOG.warn("discarding the Raft storage of {}: {}", settings.address(), reason);
        discardNanos = OptionalLong.of(System.nanoTime());
        stopMember();
        dataDirectory.deleteMember();
    }

    private void stopMember() throws IOException {
        RaftMember stopped = member;
        member = null;
        roleListener.run();
        if (stopped != null) {
            stopped.close();
        }
    }

    private UnusableStateException createAddressMismatch(String owner, GroupDescriptor group) {
        return new UnusableStateException(
                "%s belongs to the coordinators %s, but this is %s of %s; to change the addresses, run 'spotline coordinator recover' first"
                        .formatted(owner, group.getAddressesList(), settings.address(), addresses));
    }

    private void logProblem(String problem) {
        if (!problem.equals(lastProblem)) {
            LOG.warn("{}: {}", settings.address(), problem);
            lastProblem = problem;
        }
    }

    public void requestStop() {
        stopSignal.countDown();
    }
}
