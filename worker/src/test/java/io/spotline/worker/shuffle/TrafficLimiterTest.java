package io.spotline.worker.shuffle;

import static io.spotline.protocol.message.ReadPriority.READ_PRIORITY_COPY;
import static io.spotline.protocol.message.ReadPriority.READ_PRIORITY_REBUILD;
import static io.spotline.protocol.message.ReadPriority.READ_PRIORITY_TASK;
import static io.spotline.worker.shuffle.TrafficLimiter.Direction.INBOUND;
import static io.spotline.worker.shuffle.TrafficLimiter.Direction.OUTBOUND;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.spotline.protocol.message.ReadPriority;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.shuffle.TrafficLimiter.Direction;
import io.spotline.worker.shuffle.TrafficLimiter.Permit;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TrafficLimiterTest {
    private long nowNanos;
    private final TrafficLimiter limiter =
            new TrafficLimiter(
                    new WorkerLoop(new EmbeddedChannel().eventLoop(), _ -> {}), () -> nowNanos);

    /** Returns a list to which each of {@code count} new permits is added when it is granted. */
    private List<Permit> requestPermits(Direction direction, ReadPriority priority, int count) {
        List<Permit> granted = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            Permit permit = limiter.createPermit(direction, priority);
            if (permit.acquirePermit(() -> granted.add(permit))) {
                granted.add(permit);
            }
        }
        return granted;
    }

    @Test
    void boundsConcurrentCopyChunksOfAHolder() {
        List<Permit> copies = requestPermits(OUTBOUND, READ_PRIORITY_COPY, 100);
        assertThat(copies).hasSize(4);

        copies.getFirst().releasePermit();
        copies.getFirst().releasePermit();
        assertThat(copies).hasSize(5);
    }

    @Test
    void copiesYieldToAFetchInBothDirectionsWithoutStarving() {
        Permit fetch = requestPermits(INBOUND, READ_PRIORITY_TASK, 1).getFirst();
        List<Permit> sent = requestPermits(OUTBOUND, READ_PRIORITY_COPY, 10);
        List<Permit> received = requestPermits(INBOUND, READ_PRIORITY_COPY, 10);
        assertThat(sent).hasSize(1);
        assertThat(received).hasSize(2);

        sent.getFirst().releasePermit();
        assertThat(sent).hasSize(2);

        fetch.releasePermit();
        assertThat(sent).hasSize(5);
        assertThat(received).hasSize(10);
    }

    @Test
    void eachPriorityYieldsOnlyToMoreUrgentOnes() {
        assertThat(requestPermits(OUTBOUND, READ_PRIORITY_COPY, 4)).hasSize(4);
        assertThat(limiter.hasMoreUrgentRequests(READ_PRIORITY_TASK)).isFalse();
        assertThat(requestPermits(OUTBOUND, READ_PRIORITY_REBUILD, 100)).hasSize(100);
        assertThat(requestPermits(OUTBOUND, READ_PRIORITY_TASK, 100)).hasSize(8);
    }

    @Test
    void grantsSmallResponsesBeforeTheReadersTimeOut() {
        List<Permit> copies = requestPermits(OUTBOUND, READ_PRIORITY_COPY, 10);
        nowNanos += TrafficLimiter.MAX_RESPONSE_DELAY.toNanos();
        limiter.grantPermits();

        assertThat(copies).hasSize(10).filteredOn(Permit::isOverdue).hasSize(6);
    }

    @Test
    void stalledRequestsStopCounting() {
        requestPermits(INBOUND, READ_PRIORITY_TASK, 1);
        List<Permit> copies = requestPermits(INBOUND, READ_PRIORITY_COPY, 18);
        nowNanos += TrafficLimiter.PERMIT_LIFETIME.toNanos() + 1;
        limiter.grantPermits();

        assertThat(copies).hasSize(18);
    }
}
