package io.spotline.coordinator.replication;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks whether this member reaches a majority of the voters. */
final class VoterMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(VoterMonitor.class);

    private final RaftServer.Division division;
    private volatile boolean isInMinority;

    /** The term at the previous check, or the maximum if this member was no candidate then. */
    private long previousCandidateTerm = Long.MAX_VALUE;

    VoterMonitor(RaftServer.Division division) {
        this.division = division;
    }

    /** Returns the result of the last probe. Thread-safe. */
    boolean isInMinority() {
        return isInMinority;
    }

    /**
     * Probes the voters, which also opens the connections for an election. Calls must not overlap.
     *
     * <p>After a handover or an early election, Ratis skips the pre-vote in all rounds. A candidate
     * in a minority would thus raise its term forever and depose each leader, so it steps down.
     */
    void checkVoters() throws IOException {
        RaftPeerId leaderId = division.getInfo().getLeaderId();
        long term = division.getInfo().getCurrentTerm();
        boolean isCandidate = division.getInfo().isCandidate();
        boolean hasRaisedTerm = isCandidate && term > previousCandidateTerm;
        previousCandidateTerm = isCandidate ? term : Long.MAX_VALUE;
        if (leaderId != null && division.getInfo().isFollower()) {
            isInMinority = !canReachMajority(leaderId);
        } else if (division.getInfo().isLeader()) {
            isInMinority = false;
        } else if (hasRaisedTerm && !canReachMajority(/* leaderId= */ null)) {
            isInMinority = true;
            stepDown();
        }
    }

    /** A leader counts as reachable without a request. */
    private boolean canReachMajority(@Nullable RaftPeerId leaderId) {
        List<RaftPeerId> voterIds = listOtherVoters(leaderId);
        long unreachableCount =
                voterIds.stream()
                        .gather(
                                Gatherers.mapConcurrent(
                                        Math.max(1, voterIds.size()), this::fetchLastEntry))
                        .filter(Optional::isEmpty)
                        .count();
        return 2 * unreachableCount < division.getRaftConf().getCurrentPeers().size();
    }

    /** A candidate that receives its own vote request becomes a follower, and keeps its vote. */
    private void stepDown() throws IOException {
        long term = division.getInfo().getCurrentTerm();
        if (division.getInfo().isCandidate()) {
            LOG.warn(
                    "candidate {} reaches no majority in term={}; it steps down",
                    division.getId(),
                    term);
            division.getRaftServer().requestVote(createVoteRequest(division.getId(), term).build());
        }
    }

    List<RaftPeerId> listOtherVoters(@Nullable RaftPeerId leaderId) {
        return division.getRaftConf().getCurrentPeers().stream()
                .map(RaftPeer::getId)
                .filter(id -> !id.equals(leaderId) && !id.equals(division.getId()))
                .toList();
    }

    /** A pre-vote for an empty log changes nothing, and its refusal has the voter's last entry. */
    Optional<TermIndex> fetchLastEntry(RaftPeerId voterId) {
        RequestVoteRequestProto request =
                createVoteRequest(voterId, division.getInfo().getCurrentTerm())
                        .setPreVote(true)
                        .build();
        try {
            RequestVoteReplyProto reply =
                    division.getRaftServer().getServerRpc().requestVote(request);
            return Optional.of(TermIndex.valueOf(reply.getLastEntry()));
        } catch (IOException | RuntimeException e) {
            LOG.debug("voter {} did not answer", voterId, e);
            return Optional.empty();
        }
    }

    private RequestVoteRequestProto.Builder createVoteRequest(RaftPeerId voterId, long term) {
        return RequestVoteRequestProto.newBuilder()
                .setServerRequest(createHeader(division.getId(), voterId))
                .setCandidateTerm(term)
                .setCandidateLastEntry(TermIndex.INITIAL_VALUE.toProto());
    }

    RaftRpcRequestProto.Builder createHeader(RaftPeerId senderId, RaftPeerId receiverId) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(senderId.toByteString())
                .setReplyId(receiverId.toByteString())
                .setRaftGroupId(
                        RaftGroupIdProto.newBuilder()
                                .setId(division.getMemberId().getGroupId().toByteString()));
    }
}
