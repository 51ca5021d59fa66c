package io.spotline.coordinator.leader;

import io.spotline.coordinator.replication.PeerHttpClient;
import io.spotline.coordinator.replication.RaftMember;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.CoordinatorStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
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

    /** What the monitor reads and does during one term as the leader. */
    interface LeaderTerm {
        void sleep(Duration duration) throws InterruptedException;

        boolean isStoreReachable();

        /** Returns a follower that can reach the store. */
        Optional<String> findSuccessorId();

        void transferLeadership(String successorId) throws IOException;

        boolean isLeading();
    }

    private final PeerHttpClient peerClient;
    private final LongSupplier nanoClock;
    private volatile long nextHandoverNanos;
    private volatile long backoffNanos;

    public StoreHandover(PeerHttpClient peerClient) {
        this(peerClient, System::nanoTime);
    }

    StoreHandover(PeerHttpClient peerClient, LongSupplier nanoClock) {
        this.peerClient = peerClient;
        this.nanoClock = nanoClock;
        nextHandoverNanos = nanoClock.getAsLong();
    }

    /** Runs until the thread is interrupted. */
    void monitorStore(RaftMember member, StoreProbe probe) throws InterruptedException {
        monitorStore(new RaftLeaderTerm(member, probe, peerClient));
    }

    void monitorStore(LeaderTerm term) throws InterruptedException {
        int checkCount = 0;
        while (true) {
            term.sleep(CHECK_INTERVAL);
            Optional<String> successorId =
                    term.isStoreReachable() || nanoClock.getAsLong() - nextHandoverNanos < 0
                            ? Optional.empty()
                            : term.findSuccessorId();
            checkCount = successorId.isPresent() ? checkCount + 1 : 0;
            if (checkCount >= REQUIRED_CHECK_COUNT && !term.isStoreReachable()) {
                transferLeadership(term, successorId.orElseThrow());
            }
        }
    }

    private void transferLeadership(LeaderTerm term, String successorId) {
        LOG.warn("member {} can reach the store; transferring the leadership to it", successorId);
        boolean isRepetition = nanoClock.getAsLong() - nextHandoverNanos < MAX_BACKOFF.toNanos();
        backoffNanos =
                Math.clamp(
                        isRepetition ? 2 * backoffNanos : 0,
                        MIN_BACKOFF.toNanos(),
                        MAX_BACKOFF.toNanos());
        nextHandoverNanos = nanoClock.getAsLong() + backoffNanos;
        try {
            term.transferLeadership(successorId);
        } catch (IOException e) {
            // A successful transfer can interrupt this thread before it has the reply.
            if (term.isLeading()) {
                LOG.warn("cannot transfer the leadership: {}", e.toString());
            }
        }
    }

    private record RaftLeaderTerm(RaftMember member, StoreProbe probe, PeerHttpClient peerClient)
            implements LeaderTerm {
        @Override
        public void sleep(Duration duration) throws InterruptedException {
            Thread.sleep(duration);
        }

        @Override
        public boolean isStoreReachable() {
            return probe.isReachable();
        }

        @Override
        public Optional<String> findSuccessorId() {
            return member.createMemberStatuses().stream()
                    .filter(status -> status.getRole().equals("follower"))
                    .filter(
                            status ->
                                    peerClient.canReachStore(
                                            CoordinatorAddress.parseAddress(
                                                    status.getApiAddress())))
                    .map(CoordinatorStatus::getCoordinatorId)
                    .findFirst();
        }

        @Override
        public void transferLeadership(String successorId) throws IOException {
            member.transferLeadership(successorId);
        }

        @Override
        public boolean isLeading() {
            return member.findLeaderTerm().isPresent();
        }
    }
}
