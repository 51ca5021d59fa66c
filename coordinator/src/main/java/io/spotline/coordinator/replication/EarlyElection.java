package io.spotline.coordinator.replication;

import java.io.IOException;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an election without waiting for the timeout, once the leader's process is known to have
 * exited. The followers learn of that simultaneously, so only the one with the longest log and then
 * the highest id stands. If it fails, the ordinary timeout applies.
 */
final class EarlyElection {
    private static final Logger LOG = LoggerFactory.getLogger(EarlyElection.class);

    private final RaftServer.Division division;
    private final VoterMonitor voters;

    EarlyElection(RaftServer.Division division, VoterMonitor voters) {
        this.voters = voters;
        this.division = division;
    }

    /** Does nothing unless this member follows the leader at {@code raftEndpoint}. */
    void replaceLeader(String raftEndpoint) throws IOException {
        RaftPeerId leaderId = division.getInfo().getLeaderId();
        RaftPeer leader = leaderId == null ? null : division.getRaftConf().getPeer(leaderId);
        if (leader == null
                || !leader.getAddress().equals(raftEndpoint)
                || division.getRaftConf().getPeer(division.getId()) == null) {
            return;
        }
        int voteCount = 1;
        for (RaftPeerId voterId : voters.listOtherVoters(leader.getId())) {
            Optional<TermIndex> voterEntry = voters.fetchLastEntry(voterId);
            if (voterEntry.isPresent()) {
                int order = voterEntry.get().compareTo(getLastEntry());
                if (order > 0
                        || (order == 0
                                && voterId.toString().compareTo(division.getId().toString()) > 0)) {
                    return;
                }
                voteCount++;
            }
        }
        if (2 * voteCount > division.getRaftConf().getCurrentPeers().size()) {
            LOG.info(
                    "leader {} has exited; member {} starts an election",
                    leaderId,
                    division.getId());
            // Ratis takes this for the leader's own handover, and ignores it in a later term.
            division.getRaftServer()
                    .startLeaderElection(
                            StartLeaderElectionRequestProto.newBuilder()
                                    .setServerRequest(
                                            voters.createHeader(leader.getId(), division.getId()))
                                    .setLeaderLastEntry(getLastEntry().toProto())
                                    .build());
        }
    }

    private TermIndex getLastEntry() {
        TermIndex entry = division.getRaftLog().getLastEntryTermIndex();
        return entry != null ? entry : division.getStateMachine().getLastAppliedTermIndex();
    }
}
