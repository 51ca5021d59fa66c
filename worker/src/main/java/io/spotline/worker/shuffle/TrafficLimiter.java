package io.spotline.worker.shuffle;

import io.spotline.protocol.message.ReadPriority;
import io.spotline.worker.concurrent.WorkerLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Shares this worker's link among the priorities. Each request holds a permit until its response
 * has been written or received. A priority has fewer permits while a more urgent request is pending
 * in either direction, but never none. Thread-safe. See journal/transport-priorities.md.
 */
public final class TrafficLimiter {
    /** An older permit is not counted, so a stalled peer delays nothing else for longer. */
    static final Duration PERMIT_LIFETIME = Duration.ofSeconds(1);

    /** A response is delayed for about this long at most, far less than a peer timeout. */
    static final Duration MAX_RESPONSE_DELAY = Duration.ofMillis(400);

    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    private static final int UNLIMITED = Integer.MAX_VALUE;

    /** Lanes of both directions, the most urgent first. */
    private final List<Lane> lanes = new ArrayList<>();

    private final WorkerLoop loop;
    private final LongSupplier clockNanos;
    private int waitingCount;
    private boolean isTickScheduled;

    enum Direction {
        /** Requests of this worker. */
        INBOUND,
        /** Requests of its peers. */
        OUTBOUND
    }

    /** The permits of one priority and direction, each set in order of {@code sinceNanos}. */
    private record Lane(
            ReadPriority priority,
            Direction direction,
            int limit,
            int yieldingLimit,
            SequencedSet<Permit> granted,
            SequencedSet<Permit> waiting) {}

    public TrafficLimiter(WorkerLoop loop, LongSupplier clockNanos) {
        this.loop = loop;
        this.clockNanos = clockNanos;
        // A fetch limits its own requests.
        addLane(ReadPriority.READ_PRIORITY_REBUILD, Direction.INBOUND, UNLIMITED, UNLIMITED);
        addLane(ReadPriority.READ_PRIORITY_REBUILD, Direction.OUTBOUND, UNLIMITED, UNLIMITED);
        addLane(ReadPriority.READ_PRIORITY_TASK, Direction.INBOUND, UNLIMITED, UNLIMITED);
        addLane(ReadPriority.READ_PRIORITY_TASK, Direction.OUTBOUND, UNLIMITED, 8);
        addLane(ReadPriority.READ_PRIORITY_COPY, Direction.INBOUND, 16, 2);
        addLane(ReadPriority.READ_PRIORITY_COPY, Direction.OUTBOUND, 4, 1);
    }

    private void addLane(ReadPriority priority, Direction direction, int limit, int yieldingLimit) {
        lanes.add(
                new Lane(
                        priority,
                        direction,
                        limit,
                        yieldingLimit,
                        new LinkedHashSet<>(),
                        new LinkedHashSet<>()));
    }

    /** The right to one response. */
    final class Permit {
        private final Lane lane;
        private Runnable grantListener = () -> {};
        private long sinceNanos;
        private volatile boolean isOverdue;

        private Permit(Lane lane) {
            this.lane = lane;
        }

        /**
         * Returns true if the permit is granted at once. Otherwise {@code listener}, which must not
         * block, runs on any thread when it is.
         */
        boolean acquirePermit(Runnable listener) {
            synchronized (TrafficLimiter.this) {
                sinceNanos = clockNanos.getAsLong();
                if (lane.waiting().isEmpty() && hasRoom(lane, sinceNanos)) {
                    lane.granted().add(this);
                    return true;
                }
                grantListener = listener;
                lane.waiting().add(this);
                waitingCount++;
                scheduleTick();
                return false;
            }
        }

        /** Returns whether it was granted beyond the limit, so that the response must be small. */
        boolean isOverdue() {
            return isOverdue;
        }

        /** Ends the wait or the use. Idempotent. */
        void releasePermit() {
            synchronized (TrafficLimiter.this) {
                if (lane.waiting().remove(this)) {
                    waitingCount--;
                }
                lane.granted().remove(this);
                grantPermits();
            }
        }
    }

    Permit createPermit(Direction direction, ReadPriority priority) {
        return new Permit(
                lanes.get(2 * priority.getNumber() + (direction == Direction.INBOUND ? 0 : 1)));
    }

    synchronized boolean hasMoreUrgentRequests(ReadPriority priority) {
        long nowNanos = clockNanos.getAsLong();
        for (int index = 0; lanes.get(index).priority() != priority; index++) {
            if (countPermits(lanes.get(index), nowNanos) > 0) {
                return true;
            }
        }
        return false;
    }

    private static int countPermits(Lane lane, long nowNanos) {
        SequencedSet<Permit> permits = lane.granted();
        while (!permits.isEmpty()
                && nowNanos - permits.getFirst().sinceNanos > PERMIT_LIFETIME.toNanos()) {
            permits.removeFirst();
        }
        return permits.size();
    }

    private boolean hasRoom(Lane lane, long nowNanos) {
        int permitCount = countPermits(lane, nowNanos);
        return permitCount < lane.yieldingLimit()
                || (permitCount < lane.limit() && !hasMoreUrgentRequests(lane.priority()));
    }

    synchronized void grantPermits() {
        if (waitingCount == 0) {
            return;
        }
        long nowNanos = clockNanos.getAsLong();
        for (Lane lane : lanes) {
            while (!lane.waiting().isEmpty()) {
                Permit permit = lane.waiting().getFirst();
                if (hasRoom(lane, nowNanos)) {
                    permit.sinceNanos = nowNanos;
                    lane.granted().add(permit);
                } else if (lane.direction() == Direction.OUTBOUND
                        && nowNanos - permit.sinceNanos >= MAX_RESPONSE_DELAY.toNanos()) {
                    permit.isOverdue = true;
                } else {
                    break;
                }
                lane.waiting().removeFirst();
                waitingCount--;
                permit.grantListener.run();
            }
        }
    }

    private void scheduleTick() {
        if (!isTickScheduled && waitingCount > 0) {
            isTickScheduled = true;
            loop.scheduleAction(TICK_INTERVAL, this::handleTick);
        }
    }

    private synchronized void handleTick() {
        isTickScheduled = false;
        grantPermits();
        scheduleTick();
    }
}
