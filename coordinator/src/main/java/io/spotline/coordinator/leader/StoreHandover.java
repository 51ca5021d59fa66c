package io.spotline.coordinator.leader;

import io.spotline.coordinator.replication.PeerHttpClient;
import io.spotline.coordinator.replication.RaftMember;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.CoordinatorStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Transfers the leadership to a follower that can reach the store while the leader cannot. */
public final class StoreHandover {
    private static final Logger LOG = LoggerFactory.getLogger(StoreHandover.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
    // After an outage of the store itself, the leader's retry backoff can outlast a follower's.
    private static final int REQUIRED_CHECK_COUNT = 4;
    // A transfer can fail, or this member can win the next election. The backoff bounds the rate of
    // failovers if the store fails only requests that the probe does not send.
    private static final Duration MIN_BACKOFF = Duration.ofSeconds(1);
    private static final Duration MAX_BACKOFF = Duration.ofMinutes(1);

    private final PeerHttpClient peerClient;
    private volatile long nextHandoverNanos = System.nanoTime();
    private volatile long backoffNanos;

    public StoreHandover(PeerHttpClient peerClient) {
        this.peerClient = peerClient;
    }

    /** Runs until the thread is interrupted. */
    void monitorStore(RaftMember member, StoreProbe probe) throws InterruptedException {
        int checkCount = 0;
        while (true) {
            Thread.sleep(CHECK_INTERVAL);
            Optional<String> successorId =
                    probe.isReachable() || System.nanoTime() - nextHandoverNanos < 0
                            ? Optional.empty()
                            : findSuccessorId(member);
            checkCount = successorId.isPresent() ? checkCount + 1 : 0;
            if (checkCount >= REQUIRED_CHECK_COUNT && !probe.isReachable()) {
                transferLeadership(member, successorId.orElseThrow());
            }
        }
    }

    private Optional<String> findSuccessorId(RaftMember member) {
        return member.createMemberStatuses().stream()
                .filter(status -> status.getRole().equals("follower"))
                .filter(
                        status ->
                                peerClient.canReachStore(
                                        CoordinatorAddress.parseAddress(status.getApiAddress())))
                .map(CoordinatorStatus::getCoordinatorId)
                .findFirst();
    }

    private void transferLeadership(RaftMember member, String successorId) {
        LOG.warn("member {} can reach the store; transferring the leadership to it", successorId);
        boolean isRepetition = System.nanoTime() - nextHandoverNanos < MAX_BACKOFF.toNanos();
        backoffNanos =
                Math.clamp(
                        isRepetition ? 2 * backoffNanos : 0,
                        MIN_BACKOFF.toNanos(),
                        MAX_BACKOFF.toNanos());
        nextHandoverNanos = System.nanoTime() + backoffNanos;
        try {
            member.transferLeadership(successorId);
        } catch (IOException e) {
            // A successful transfer can interrupt this thread before it has the reply.
            if (member.findLeaderTerm().isPresent()) {
                LOG.warn("cannot transfer the leadership: {}", e.toString());
            }
        }
    }
}
