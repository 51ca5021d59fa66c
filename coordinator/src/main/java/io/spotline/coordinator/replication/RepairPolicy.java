package io.spotline.coordinator.replication;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Chooses the repair of an unhealthy member from one symptom, whatever its cause: it applies no new
 * Raft entry, although a leader commits at least one per two election timeouts. Every repair is
 * safe at any time; the timeouts only avoid needless ones.
 *
 * <p>{@link #recordProgress} and {@link #isHealthy} may be called from any thread.
 */
final class RepairPolicy {
    // In election timeouts.
    private static final int HEALTH_TIMEOUT = 6;
    private static final int REPAIR_TIMEOUT = 10;
    private static final int RECOVERY_TIMEOUT = 40;

    // The timeouts double, so that a slow start or snapshot transfer can finish eventually.
    private static final int MAX_DOUBLING_COUNT = 3;

    enum Repair {
        NONE,
        RESTART_SERVER,
        REPLACE_MEMBER,
        RECOVER_GROUP
    }

    private final long electionTimeoutNanos;
    private final int groupSize;
    private final LongSupplier nanoClock;
    private volatile long progressNanos;
    private long observedProgressNanos;
    private int observedGroupEpoch;
    private boolean areTimersRunning;
    private long repairTimerNanos;
    private long recoveryTimerNanos;
    private int repairCount;
    private int recoveryCount;

    RepairPolicy(Duration electionTimeout, int groupSize, LongSupplier nanoClock) {
        electionTimeoutNanos = electionTimeout.toNanos();
        this.groupSize = groupSize;
        this.nanoClock = nanoClock;
        progressNanos = nanoClock.getAsLong();
    }

    /** Call when the member has applied a new entry as a voter. */
    void recordProgress() {
        progressNanos = nanoClock.getAsLong();
    }

    boolean isHealthy() {
        return !hasExpired(progressNanos, HEALTH_TIMEOUT, 0);
    }

    /** Call while no repair can succeed. The timers start again at {@link #selectRepair}. */
    void stopTimers() {
        areTimersRunning = false;
    }

    /**
     * {@code peerRoles} has the role of each other coordinator that replies. The group is recovered
     * only if {@code mayFenceGroup}.
     */
    Repair selectRepair(int groupEpoch, List<String> peerRoles, boolean mayFenceGroup) {
        long lastProgressNanos = progressNanos;
        if (lastProgressNanos != observedProgressNanos) {
            observedProgressNanos = lastProgressNanos;
            recoveryCount = 0;
            stopTimers();
        }
        boolean isQuorumReachable = 2 * (peerRoles.size() + 1) > groupSize;
        if (!isQuorumReachable || isHealthy()) {
            stopTimers();
            return Repair.NONE;
        }
        long nowNanos = nanoClock.getAsLong();
        if (!areTimersRunning || groupEpoch != observedGroupEpoch) {
            areTimersRunning = true;
            observedGroupEpoch = groupEpoch;
            repairTimerNanos = nowNanos;
            recoveryTimerNanos = nowNanos;
            repairCount = 0;
        }
        boolean hasHealthyLeader = peerRoles.contains("leader");
        if (hasHealthyLeader || peerRoles.contains("follower")) {
            recoveryTimerNanos = nowNanos;
        }
        if (mayFenceGroup && hasExpired(recoveryTimerNanos, RECOVERY_TIMEOUT, recoveryCount)) {
            recoveryCount++;
            stopTimers();
            return Repair.RECOVER_GROUP;
        }
        if (!hasExpired(repairTimerNanos, REPAIR_TIMEOUT, repairCount)) {
            return Repair.NONE;
        }
        repairTimerNanos = nowNanos;
        return ++repairCount > 1 && hasHealthyLeader
                ? Repair.REPLACE_MEMBER
                : Repair.RESTART_SERVER;
    }

    private boolean hasExpired(long startNanos, int electionTimeoutCount, int doublingCount) {
        long timeoutNanos = electionTimeoutCount * electionTimeoutNanos;
        return nanoClock.getAsLong() - startNanos
                > timeoutNanos << Math.min(doublingCount, MAX_DOUBLING_COUNT);
    }
}
