package io.spotline.coordinator.tenure;

import io.spotline.coordinator.replication.PeerHttpClient;
import io.spotline.coordinator.replication.RaftMember;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.CoordinatorStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transfers the leadership to a follower that reaches the store or workers that the leader lacks.
 */
public final class LeaderHandover {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderHandover.class);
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

        /**
         * Returns a follower that reaches the store and a majority, and has what this member lacks.
         */
        Optional<String> findSuccessorId();

        void transferLeadership(String successorId) throws IOException;

        boolean isLeading();
    }

    private final PeerHttpClient peerClient;
    private final LongSupplier nanoClock;
    private volatile long nextHandoverNanos;
    private volatile long backoffNanos;

    public LeaderHandover(PeerHttpClient peerClient) {
        this(peerClient, System::nanoTime);
    }

    LeaderHandover(PeerHttpClient peerClient, LongSupplier nanoClock) {
        this.peerClient = peerClient;
        this.nanoClock = nanoClock;
        nextHandoverNanos = nanoClock.getAsLong();
    }

    /**
     * Runs until the thread is interrupted. {@code needsWorkers} tests a follower's worker count.
     */
    public void monitorAccess(
            RaftMember member, StoreProbe probe, Predicate<IntSupplier> needsWorkers)
            throws InterruptedException {
        monitorAccess(
                new RaftLeaderTerm(
                        member,
                        new SuccessorSelector(probe::isReachable, needsWorkers, peerClient)));
    }

    void monitorAccess(LeaderTerm term) throws InterruptedException {
        int checkCount = 0;
        while (true) {
            term.sleep(CHECK_INTERVAL);
            Optional<String> successorId =
                    nanoClock.getAsLong() - nextHandoverNanos < 0
                            ? Optional.empty()
                            : term.findSuccessorId();
            checkCount = successorId.isPresent() ? checkCount + 1 : 0;
            if (checkCount >= REQUIRED_CHECK_COUNT) {
                transferLeadership(term, successorId.orElseThrow());
            }
        }
    }

    private void transferLeadership(LeaderTerm term, String successorId) {
        LOG.warn(
                "member {} reaches the store or workers that this member lacks; transferring the leadership to it",
                successorId);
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

    /** Compares the followers' access to the store and the workers with the leader's. */
    record SuccessorSelector(
            BooleanSupplier isStoreReachable,
            Predicate<IntSupplier> needsWorkers,
            PeerHttpClient peerClient) {
        Optional<String> findSuccessorId(List<CoordinatorStatus> members) {
            return members.stream()
                    .filter(status -> status.getRole().equals("follower"))
                    .filter(
                            status ->
                                    isSuccessor(
                                            CoordinatorAddress.parseAddress(
                                                    status.getApiAddress())))
                    .map(CoordinatorStatus::getCoordinatorId)
                    .findFirst();
        }

        private boolean isSuccessor(CoordinatorAddress address) {
            return hasBetterAccess(address)
                    && !peerClient.countConnections(address).getIsInMinority();
        }

        private boolean hasBetterAccess(CoordinatorAddress address) {
            if (needsWorkers.test(() -> peerClient.countConnections(address).getWorkerCount())) {
                return peerClient.canReachStore(address);
            }
            // An outage of the store itself can end during the request.
            return !isStoreReachable.getAsBoolean()
                    && peerClient.canReachStore(address)
                    && !isStoreReachable.getAsBoolean();
        }
    }

    private record RaftLeaderTerm(RaftMember member, SuccessorSelector selector)
            implements LeaderTerm {
        @Override
        public void sleep(Duration duration) throws InterruptedException {
            Thread.sleep(duration);
        }

        @Override
        public Optional<String> findSuccessorId() {
            return selector.findSuccessorId(member.createMemberStatuses());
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
