package io.spotline.coordinator.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.spotline.coordinator.metadata.ClusterStore;
import io.spotline.coordinator.metadata.DecisionLog;
import io.spotline.coordinator.metadata.DecisionLog.NumberedEntry;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.metadata.StoredFormat;
import io.spotline.coordinator.metadata.UnusableStateException;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.GroupDescriptor;
import io.spotline.protocol.message.MemberIdentity;
import io.spotline.protocol.message.StoreIdentity;
import io.spotline.protocol.security.Credentials;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.output.MountTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;

/**
 * The objects in the store that make the first start of a group safe. Each group epoch has one
 * descriptor, and one initial member id per address that only one disk can ever claim.
 */
public final class GroupRegistry {
    // The leader repeats its request, and each probe keeps a thread while the mount blocks.

    private final ProbePermits probePermits = new ProbePermits(System::nanoTime);
    private final ClusterStore store;
    private final StoreLayout layout;
    private final DecisionLog decisionLog;
    private byte[] claimToken = createClaimToken();
    private long lastEntryNumber;
    private int groupEpoch;
    private volatile boolean hasConditionalWrites;

    public GroupRegistry(ClusterStore store, StoreLayout layout) {
        this.store = store;
        this.layout = layout;
        decisionLog = new DecisionLog(store, layout);
    }

    /** Fences the current group and returns the epoch of the next one. */
    public int recoverGroup() throws IOException {
        refuseErasedStore();
        verifyGroup(
                findGroup(0)
                        .orElseThrow(
                                () ->
                                        new UnusableStateException(
                                                "no coordinator has ever used storeUri="
                                                        + layout.storeUri())));
        verifyLog();
        return decisionLog.fenceGroup(Integer.MAX_VALUE);
    }

    /** Throws {@link UnusableStateException} unless the decision log has the whole state. */
    private void verifyLog() throws IOException {
        try {
            decisionLog.replayEntries(decisionLog.readLastEntry(0));
        } catch (ObjectNotFoundException e) {
            throw new UnusableStateException(
                    "the decision log is incomplete, so nothing was recovered: " + e.getMessage());
        }
    }

    /** Fences {@code group} unless it is fenced, so that concurrent calls create one new epoch. */
    void fenceGroup(GroupDescriptor group) throws IOException {
        verifyGroup(group);
        verifyLog();
        decisionLog.fenceGroup(group.getGroupEpoch());
    }

    /**
     * Throws {@link UnusableStateException} unless {@code group} was created in this store, and the
     * store can fence it. After the first success, a store without the group is unavailable
     * instead.
     */
    public void verifyGroup(GroupDescriptor group) throws IOException {
        refuseErasedStore();
        if (!findGroup(group.getGroupEpoch()).equals(Optional.of(group))) {
            store.verifyIdentity();
            throw new UnusableStateException(
                    "the data directory belongs to group %s, which storeUri=%s does not know; mount the store, correct its URI or use an empty data directory"
                            .formatted(group.getGroupId(), layout.storeUri()));
        }
        store.setIdentity(group);
        requireConditionalWrites();
    }

    /** An erasure starts only after all coordinators have exited. */
    private void refuseErasedStore() throws IOException {
        if (!store.hasIdentity() && store.findObject(layout.getErasureUri()).isPresent()) {
            throw new UnusableStateException(
                    "storeUri=%s is partly deleted; repeat 'spotline cluster down --delete', or delete %s"
                            .formatted(layout.storeUri(), layout.listDirectoryUris()));
        }
    }

    /** Records that {@code group} runs with {@code credentials}, which an operator can replace. */
    void recordOwner(GroupDescriptor group, Credentials credentials) throws IOException {
        if (!Arrays.equals(findOwner(group).orElse(null), computeOwner(group, credentials))) {
            store.putBytes(
                    layout.getOwnerUri(group.getGroupEpoch()), computeOwner(group, credentials));
        }
    }

    /**
     * Returns whether {@code group} last ran with other credentials. Releases before 0.6.0 recorded
     * none.
     */
    boolean hasOtherOwner(GroupDescriptor group, Credentials credentials) throws IOException {
        return findOwner(group)
                .filter(owner -> !Arrays.equals(owner, computeOwner(group, credentials)))
                .isPresent();
    }

    private Optional<byte[]> findOwner(GroupDescriptor group) throws IOException {
        try {
            return Optional.of(store.readBytes(layout.getOwnerUri(group.getGroupEpoch())));
        } catch (ObjectNotFoundException _) {
            return Optional.empty();
        }
    }

    private static byte[] computeOwner(GroupDescriptor group, Credentials credentials) {
        return credentials.computeProof(("owner of group " + group.getGroupId()).getBytes(UTF_8));
    }

    /** Returns the object by which workers recognize the store of {@code group}. */
    public StoreIdentity readIdentity(GroupDescriptor group) throws IOException {
        String uri = layout.getDescriptorUri(group.getGroupEpoch());
        return StoreIdentity.newBuilder()
                .setUri(uri)
                .setContent(ByteString.copyFrom(store.readBytes(uri)))
                .build();
    }

    /** Throws unless the store replies and has the identity of this coordinator's cluster. */
    public void verifyIdentity() throws IOException {
        store.verifyIdentity();
    }

    /** Throws unless this coordinator can read from and write to its cluster's store. */
    public void probeStore() throws IOException {
        try (ProbePermits.Permit permit = probePermits.tryAcquirePermit()) {
            if (permit == null || !store.hasIdentity()) {
                throw new StoreUnavailableException(layout.storeUri(), null);
            }
            store.putIfAbsent(layout.getProbeUri(), createClaimToken());
        }
    }

    /** Of two conditional writes of one object with different content, one at most may succeed. */
    private void requireConditionalWrites() throws IOException {
        if (hasConditionalWrites) {
            return;
        }
        String uri = layout.getProbeUri();
        String problem;
        try {
            boolean isFirstWriteApplied = store.putIfAbsent(uri, createClaimToken());
            hasConditionalWrites =
                    !isFirstWriteApplied || !store.putIfAbsent(uri, createClaimToken());
            problem = "it overwrote " + uri;
        } catch (StoreUnavailableException
                | StoreAccessDeniedException
                | ObjectNotFoundException e) {
            throw e;
        } catch (StorageException e) {
            problem = String.valueOf(e.getMessage());
        }
        if (!hasConditionalWrites) {
            throw new UnusableStateException(
                    "storeUri=%s does not support PUT with If-None-Match, which protects acknowledged jobs and outputs from a former leader: %s"
                            .formatted(layout.storeUri(), problem));
        }
    }

    /** Returns whether no group has ever been created in the store. */
    boolean isStoreEmpty() throws IOException {
        return findGroup(0).isEmpty();
    }

    /** Returns the mount point of a directory store whose volume is configured but not mounted. */
    Optional<Path> findBareMountPoint(MountTable mounts) throws IOException {
        return StorageUris.isS3Uri(layout.storeUri())
                ? Optional.empty()
                : mounts.findBareMountPoint(StorageUris.getPath(layout.storeUri()));
    }

    /** Returns the group epoch of the last decision. */
    synchronized int readGroupEpoch() throws IOException {
        // An operator can have deleted entry lastEntryNumber together with its successor.
        if (lastEntryNumber == 0
                || decisionLog.containsEntry(lastEntryNumber + 1)
                || !decisionLog.containsEntry(lastEntryNumber)) {
            NumberedEntry last = decisionLog.readLastEntry(lastEntryNumber);
            if (last.number() > lastEntryNumber) {
                lastEntryNumber = last.number();
                groupEpoch = last.entry().getGroupEpoch();
            }
        }
        return groupEpoch;
    }

    /** Returns nothing in a new store, and after a recovery until the next group is created. */
    public Optional<GroupDescriptor> findCurrentGroup() throws IOException {
        return findGroup(readGroupEpoch());
    }

    /** Returns the current group, which is created with {@code addresses} if there is none. */
    GroupDescriptor openGroup(List<String> addresses) throws IOException {
        refuseErasedStore();
        GroupDescriptor proposal =
                GroupDescriptor.newBuilder()
                        .setGroupEpoch(readGroupEpoch())
                        .setGroupId(UUID.randomUUID().toString())
                        .addAllAddresses(addresses)
                        .setStoreUri(layout.storeUri())
                        .build();
        requireConditionalWrites();
        String uri = layout.getDescriptorUri(proposal.getGroupEpoch());
        GroupDescriptor group =
                store.putIfAbsent(uri, StoredFormat.encodeMessage(proposal))
                        ? proposal
                        : readGroup(uri);
        store.setIdentity(group);
        return group;
    }

    /** Returns the initial member id of {@code address}, unless it was returned before. */
    Optional<String> claimInitialMemberId(GroupDescriptor group, CoordinatorAddress address)
            throws IOException {
        String memberId = getInitialMemberId(group, address);
        boolean isClaimed =
                store.putIfAbsent(
                        layout.getGroupObjectUri(group.getGroupEpoch(), memberId), claimToken);
        // The token stays the same after an exception, because that PUT may have been applied.
        claimToken = createClaimToken();
        return isClaimed ? Optional.of(memberId) : Optional.empty();
    }

    private static byte[] createClaimToken() {
        return UUID.randomUUID().toString().getBytes(UTF_8);
    }

    private Optional<GroupDescriptor> findGroup(int epoch) throws IOException {
        try {
            return Optional.of(readGroup(layout.getDescriptorUri(epoch)));
        } catch (ObjectNotFoundException e) {
            return Optional.empty();
        }
    }

    private GroupDescriptor readGroup(String uri) throws IOException {
        return StoredFormat.decodeMessage(store.readBytes(uri), GroupDescriptor.parser(), uri);
    }

    private static String formatInitialMemberId(int addressIndex) {
        return "c" + addressIndex;
    }

    private static String getInitialMemberId(GroupDescriptor group, CoordinatorAddress address) {
        return formatInitialMemberId(group.getAddressesList().indexOf(address.toString()));
    }

    static String createReplacementMemberId(GroupDescriptor group, CoordinatorAddress address) {
        return getInitialMemberId(group, address)
                + "-"
                + UUID.randomUUID().toString().substring(0, 8);
    }

    /** Returns the initial configuration for an initial member, and no peers for a replacement. */
    static RaftGroup createRaftGroup(MemberIdentity identity) {
        List<String> addresses = identity.getGroup().getAddressesList();
        List<RaftPeer> initialPeers =
                IntStream.range(0, addresses.size())
                        .mapToObj(
                                index ->
                                        createPeer(
                                                formatInitialMemberId(index),
                                                CoordinatorAddress.parseAddress(
                                                        addresses.get(index))))
                        .toList();
        boolean isInitialMember =
                identity.getMemberId()
                        .equals(formatInitialMemberId(addresses.indexOf(identity.getAddress())));
        return RaftGroup.valueOf(
                getRaftGroupId(identity.getGroup()), isInitialMember ? initialPeers : List.of());
    }

    static List<CoordinatorAddress> parseAddresses(GroupDescriptor group) {
        return group.getAddressesList().stream().map(CoordinatorAddress::parseAddress).toList();
    }

    static RaftGroupId getRaftGroupId(GroupDescriptor group) {
        return RaftGroupId.valueOf(UUID.fromString(group.getGroupId()));
    }

    static RaftPeer createPeer(String memberId, CoordinatorAddress address) {
        return RaftPeer.newBuilder().setId(memberId).setAddress(address.getRaftEndpoint()).build();
    }
}
