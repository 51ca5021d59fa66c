package io.spotline.coordinator.replication;

import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import io.spotline.coordinator.metadata.NewerFormatException;
import io.spotline.coordinator.metadata.UnusableStateException;
import io.spotline.coordinator.replication.GroupClient.LeaderView;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.CoordinatorStatus;
import io.spotline.protocol.message.GroupDescriptor;
import io.spotline.protocol.message.MemberIdentity;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.output.MountTable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this coordinator a member of the current group: it resumes the member on its disk, claims
 * an initial member id, or replaces the member at its address under a new id. It repairs an
 * unhealthy member as {@link RepairPolicy} decides. Storage is discarded only once its member id is
 * out of the configuration or its group is fenced. The disk is only a cache of the decision log, so
 * only storage of a newer format stops the coordinator.
 */
public final class MemberSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(MemberSupervisor.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

    @FunctionalInterface
    private interface Step {
        void runStep() throws IOException;
    }

    private final RaftSettings settings;
    private final List<String> addresses;
    private final DataDirectory dataDirectory;
    private final GroupRegistry registry;
    private final LeaderLease lease;
    private final ClusterClock clock;
    private final Runnable roleListener;
    private final RepairPolicy repairPolicy;
    private final PeerHttpClient peerClient;
    private final MountTable mounts;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private volatile @Nullable RaftMember member;
    private volatile boolean isFenceSuspected;
    private @Nullable GroupDescriptor groupToJoin;
    private boolean isGroupVerified;
    private boolean isResumed;
    private @Nullable GroupDescriptor groupWithOwner;

    /** Why the storage cannot be opened or applied. The server stays stopped while this is set. */
    private @Nullable String storageFailure;

    /** The latest group, once this process has held a member id. An empty disk repairs nothing. */
    private @Nullable GroupDescriptor groupToRepair;

    /** This coordinator has an empty disk, and has found no current group in its store. */
    private volatile boolean isAwaitingGroup;

    /** The id of the group that this coordinator has no disk of and would recover, or "". */
    private volatile String recoverableGroupId = "";

    private String lastProblem = "";

    /** {@code roleListener} runs when the member or its role may have changed. */
    public MemberSupervisor(
            RaftSettings settings,
            List<CoordinatorAddress> groupAddresses,
            DataDirectory dataDirectory,
            GroupRegistry registry,
            LeaderLease lease,
            ClusterClock clock,
            PeerHttpClient peerClient,
            MountTable mounts,
            Runnable roleListener) {
        this.clock = clock;
        this.settings = settings;
        this.addresses = groupAddresses.stream().map(Object::toString).sorted().toList();
        this.dataDirectory = dataDirectory;
        this.registry = registry;
        this.lease = lease;
        this.roleListener = roleListener;
        repairPolicy =
                new RepairPolicy(settings.electionTimeout(), addresses.size(), System::nanoTime);
        this.peerClient = peerClient;
        this.mounts = mounts;
    }

    public Optional<RaftMember> findMember() {
        return Optional.ofNullable(member);
    }

    /** Returns false if the member has applied no new entry for several election timeouts. */
    public boolean isHealthy() {
        return repairPolicy.isHealthy();
    }

    /** Returns the part of this coordinator's status by which its peers decide on a recovery. */
    public CoordinatorStatus.Builder createStatus() {
        return CoordinatorStatus.newBuilder()
                .setGroupDigest(isAwaitingGroup ? computeGroupDigest() : "")
                .setRecoverableGroupId(recoverableGroupId);
    }

    /** Runs on a thread of the leader's tenure, until it is interrupted. */
    public void runLeaseRenewals(GroupDescriptor group) throws InterruptedException {
        while (true) {
            try {
                if (isHealthy()) {
                    registry.verifyGroup(group);
                    lease.renewLease(group);
                }
            } catch (IOException e) {
                LOG.debug("cannot renew the lease", e);
            }
            Thread.sleep(lease.getRenewalInterval());
        }
    }

    /** Runs on another thread of the tenure, so that it delays no renewal. */
    public void runLeaseCleanup(GroupDescriptor group) throws InterruptedException {
        lease.runCleanup(group);
    }

    /** Makes the supervisor look for a newer group although this member has a leader. */
    public void reportFencing() {
        isFenceSuspected = true;
    }

    /** Runs until {@link #requestStop}, or throws an error that the operator must correct. */
    public void superviseMember() throws IOException, InterruptedException {
        try {
            do {
                runStep(this::checkMember);
                runStep(this::repairMember);
                runStep(this::recordOwner);
                runStep(clock::saveOffset);
            } while (!stopSignal.await(CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
            runStep(clock::saveOffset);
        } finally {
            stopMember();
        }
    }

    private void runStep(Step step) throws IOException {
        try {
            step.runStep();
        } catch (IOException | RuntimeException e) {
            boolean isStoreMisconfigured =
                    groupToRepair == null
                            && (e instanceof StoreAccessDeniedException
                                    || e instanceof ObjectNotFoundException);
            if (isStoreMisconfigured || e instanceof UnusableStateException) {
                throw e;
            }
            logProblem(e.toString());
        }
    }

    /** A leader proves that most of the group has this member's credentials. */
    private void recordOwner() throws IOException {
        RaftMember current = member;
        if (current != null
                && isGroupVerified
                && !current.getGroup().equals(groupWithOwner)
                && current.findLeaderAddress().isPresent()) {
            registry.recordOwner(current.getGroup(), settings.credentials());
            groupWithOwner = current.getGroup();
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

    private void resumeMember(MemberIdentity identity) throws IOException {
        if (!hasFreeSpace()) {
            groupToRepair = identity.getGroup();
        } else if (storageFailure != null) {
            replaceMember(identity.getGroup(), storageFailure);
        } else {
            try {
                startServer(identity, StartupOption.RECOVER);
            } catch (IOException e) {
                storageFailure = dataDirectory.isFull() ? null : e.getMessage();
                throw e;
            }
        }
    }

    /** A server that starts on a full disk fails, and Ratis then truncates its own files. */
    private boolean hasFreeSpace() throws IOException {
        if (dataDirectory.isFull()) {
            logProblem(
                    "the disk of %s is full; free at least %d bytes"
                            .formatted(
                                    dataDirectory.getRaftDirectory(),
                                    DataDirectory.MIN_FREE_BYTES));
            return false;
        }
        return true;
    }

    private void startNewMember() throws IOException {
        dataDirectory.deleteMember();
        if (!hasFreeSpace()) {
            return;
        }
        GroupDescriptor group = groupToJoin;
        if (group == null || group.getGroupEpoch() != registry.readGroupEpoch()) {
            recoverableGroupId = "";
            if (!canOpenGroup()) {
                return;
            }
            group = registry.openGroup(addresses);
            isAwaitingGroup = false;
            if (!group.getAddressesList().equals(addresses)) {
                throw createAddressMismatch("the store", group);
            }
            Optional<String> initialId = registry.claimInitialMemberId(group, settings.address());
            if (initialId.isPresent()) {
                formatMember(group, initialId.get());
                return;
            }
            groupToJoin = group;
            groupToRepair = groupToRepair == null ? null : group;
        }
        GroupClient client = new GroupClient(settings, group);
        Optional<LeaderView> view = client.findLeader();
        if (view.isEmpty()) {
            recoverEmptyGroup(group);
            return;
        }
        // A new server closes itself if it receives requests for the old id, so remove that first.
        client.setMembers(view.get(), selectOtherMembers(view.get()));
        formatMember(group, GroupRegistry.createReplacementMemberId(group, settings.address()));
        // The next check would do the same, but until then the group tolerates one loss fewer.
        confirmMembership(Objects.requireNonNull(member));
    }

    /** Fences {@code group} once all its members have empty disks and its lease has expired. */
    private void recoverEmptyGroup(GroupDescriptor group) throws IOException {
        boolean isLeaseExpired = lease.observeExpiry(group);
        Optional<String> obstacle = findRecoveryObstacle(group);
        recoverableGroupId = obstacle.isEmpty() ? group.getGroupId() : "";
        String problem = "this coordinator has an empty disk and waits for a leader to admit it";
        if (obstacle.isPresent()) {
            logProblem(
                    "%s; %s, so only 'spotline coordinator recover' forms a new group"
                            .formatted(problem, obstacle.get()));
        } else if (isLeaseExpired
                && readPeerStatuses(addresses).stream()
                                .filter(
                                        peer ->
                                                peer.getRecoverableGroupId()
                                                        .equals(group.getGroupId()))
                                .count()
                        == addresses.size() - 1) {
            LOG.warn(
                    "all coordinators of group epoch {} have lost their disks; recovering from the decision log",
                    group.getGroupEpoch());
            registry.fenceGroup(group);
        } else {
            logProblem(problem + ", or for all other coordinators and the end of the last lease");
        }
    }

    private Optional<String> findRecoveryObstacle(GroupDescriptor group) throws IOException {
        if (!lease.isOriginalStore(group)) {
            return Optional.of("the store does not name its own URI, as in a copy");
        }
        return registry.hasOtherOwner(group, settings.credentials())
                ? Optional.of("the store belongs to a cluster with other credentials")
                : Optional.empty();
    }

    private void formatMember(GroupDescriptor group, String memberId) throws IOException {
        recoverableGroupId = "";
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
        boolean isFirstStart = groupToRepair == null;
        groupToRepair = identity.getGroup();
        try {
            member =
                    new RaftMember(
                            identity,
                            settings,
                            dataDirectory,
                            option,
                            clock,
                            roleListener,
                            repairPolicy::recordProgress);
        } catch (IOException e) {
            // Ratis tries to exit if its port is in use.
            boolean needsOperator =
                    hasCause(e, NewerFormatException.class)
                            || (isFirstStart && hasCause(e, ExitUtils.ExitException.class));
            throw needsOperator
                    ? new UnusableStateException(String.valueOf(e.getMessage()))
                    : new IOException(e.getMessage(), e);
        }
        LOG.info(
                "started member {} of group epoch {} at {}",
                identity.getMemberId(),
                identity.getGroup().getGroupEpoch(),
                settings.address());
        isResumed = option == StartupOption.RECOVER;
        roleListener.run();
    }

    private static boolean hasCause(Throwable failure, Class<? extends Throwable> type) {
        return Throwables.getCausalChain(failure).stream().anyMatch(type::isInstance);
    }

    private void checkMember() throws IOException {
        if (dataDirectory.hasVanished()) {
            stopMember();
            storageFailure = null;
            dataDirectory.recreateDirectory();
        }
        RaftMember current = member;
        if (current == null) {
            startMember();
            return;
        }
        IOException failure = current.getFailure();
        if (failure instanceof NewerFormatException) {
            throw failure;
        }
        if (failure != null) {
            storageFailure = failure.toString();
            stopMember();
            return;
        }
        boolean isUnconfirmed =
                isResumed && !current.hasProgressed() && current.findLeaderTerm().isEmpty();
        if (!current.isRunning()) {
            LOG.warn(
                    "the Raft server of member {} has failed; restarting it",
                    current.getMemberId());
            stopMember();
        }
        // Ratis also closes a server whose member id has been removed or replaced.
        if (isUnconfirmed || !current.isVoter() || member == null) {
            confirmMembership(current);
        }
        if (member != null
                && (!isGroupVerified
                        || isFenceSuspected
                        || current.findLeaderAddress().isEmpty())) {
            checkGroup(current.getGroup());
        }
    }

    private void repairMember() throws IOException {
        GroupDescriptor group = groupToRepair;
        if (group == null || repairPolicy.isHealthy()) {
            return;
        }
        if (hasFreeSpace()) {
            List<String> peerRoles =
                    readPeerStatuses(group.getAddressesList()).stream()
                            .map(CoordinatorStatus::getRole)
                            .toList();
            // An identity on the disk proves that the group is this coordinator's own.
            boolean mayFenceGroup =
                    lease.observeExpiry(group)
                            && (dataDirectory.readIdentity().isPresent()
                                    || findRecoveryObstacle(group).isEmpty());
            switch (repairPolicy.selectRepair(group.getGroupEpoch(), peerRoles, mayFenceGroup)) {
                case NONE -> {}
                case RESTART_SERVER -> {
                    logProblem("this member applies no new entries; restarting its Raft server");
                    storageFailure = null;
                    stopMember();
                }
                case REPLACE_MEMBER ->
                        replaceMember(group, "it applies no new entries after a restart");
                case RECOVER_GROUP -> {
                    LOG.warn(
                            "a quorum of group epoch {} runs but commits nothing; recovering from the decision log",
                            group.getGroupEpoch());
                    registry.fenceGroup(group);
                }
            }
        } else {
            repairPolicy.stopTimers();
        }
        // Only a working leader notices a fence, and Ratis can remember a leader that is gone.
        if (member != null || dataDirectory.readIdentity().isPresent()) {
            checkGroup(group);
        }
    }

    /** Uses the REST API, which also replies while a coordinator has no Raft server. */
    private List<CoordinatorStatus> readPeerStatuses(List<String> groupAddresses)
            throws IOException {
        List<CoordinatorStatus> statuses = new ArrayList<>();
        for (String address : groupAddresses) {
            if (!address.equals(settings.address().toString())) {
                peerClient
                        .readStatus(CoordinatorAddress.parseAddress(address))
                        .ifPresent(statuses::add);
            }
        }
        return statuses;
    }

    /**
     * Returns whether the store has a current group, or a majority of the coordinators has found
     * that it has none. A minority could see an unmounted store, or take the epoch after a fence
     * from a group with another list of addresses, which can include some of the old ones.
     */
    private boolean canOpenGroup() throws IOException {
        if (registry.findCurrentGroup().isPresent()) {
            return true;
        }
        Optional<Path> mountPoint = registry.findBareMountPoint(mounts);
        if (mountPoint.isPresent()) {
            isAwaitingGroup = false;
            logProblem(
                    "the store is under %s, which %s lists but is not mounted"
                            .formatted(mountPoint.get(), mounts.configuredMountsFile()));
            return false;
        }
        List<CoordinatorStatus> peers = readPeerStatuses(addresses);
        // The store is read after the statuses, because a peer may have just created the group.
        isAwaitingGroup =
                !(peers.stream().anyMatch(MemberSupervisor::hasGroup) && registry.isStoreEmpty());
        if (!isAwaitingGroup) {
            logProblem(
                    "the store lacks the group of the other coordinators; mount it or correct its URI");
            return false;
        }
        String digest = computeGroupDigest();
        if (peers.stream().filter(peer -> peer.getGroupDigest().equals(digest)).count()
                < addresses.size() / 2) {
            logProblem(
                    "the store has no current group; one is created once most of %s run with these addresses and credentials"
                            .formatted(addresses));
            return false;
        }
        return true;
    }

    private static boolean hasGroup(CoordinatorStatus peer) {
        return !peer.getCoordinatorId().isEmpty() || !peer.getRecoverableGroupId().isEmpty();
    }

    /** Identifies the configured addresses of the group without listing them. */
    private String computeGroupDigest() {
        return Hashing.sha256().hashUnencodedChars(addresses.toString()).toString();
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

    /** Adds this member to the configuration, or replaces it if its disk is evidently outdated. */
    private void confirmMembership(RaftMember current) throws IOException {
        GroupClient client = new GroupClient(settings, current.getGroup());
        LeaderView view = client.findLeader().orElse(null);
        if (view == null) {
            return;
        }
        RaftPeer self = GroupRegistry.createPeer(current.getMemberId(), settings.address());
        List<RaftPeer> others = selectOtherMembers(view);
        if (others.size() == view.members().size()) {
            // A resumed id may have been removed. Ratis can keep its sender, and a leader that is
            // asked to add that id then refuses every later change.
            if (current.isRunning() && !isResumed) {
                client.setMembers(view, Stream.concat(others.stream(), Stream.of(self)).toList());
                LOG.info("member {} has caught up and joined the group", self.getId());
            } else {
                discardMember("its member id is not in the configuration");
            }
        } else if (!view.members().contains(self)) {
            discardMember("another member id has replaced it");
        } else if (current.isRunning()
                && GroupClient.getCommitIndex(view.commitInfos(), current.getMemberId())
                        > current.getLastIndex()) {
            replaceMember(current.getGroup(), "its disk lacks entries that it had acknowledged");
        }
    }

    /**
     * Has the leader remove this member, which proves a quorum without it, and then discards it.
     */
    private void replaceMember(GroupDescriptor group, String reason) throws IOException {
        GroupClient client = new GroupClient(settings, group);
        LeaderView view = client.findLeader().orElse(null);
        if (view == null) {
            logProblem("this member waits for a leader to replace it: " + reason);
            return;
        }
        List<RaftPeer> others = selectOtherMembers(view);
        // While the leader is adding this member, it refuses every other change.
        if (others.size() < view.members().size()) {
            client.setMembers(view, others);
        }
        discardMember(reason);
    }

    private List<RaftPeer> selectOtherMembers(LeaderView view) {
        String endpoint = settings.address().getRaftEndpoint();
        return view.members().stream().filter(peer -> !peer.getAddress().equals(endpoint)).toList();
    }

    private void discardMember(String reason) throws IOException {
        LOG.warn("discarding the Raft storage of {}: {}", settings.address(), reason);
        stopMember();
        dataDirectory.deleteMember();
        storageFailure = null;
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
                "%s belongs to the coordinators %s, but this is %s of %s; to change the addresses, stop those coordinators and run 'spotline coordinator recover' first"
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
