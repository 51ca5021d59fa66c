package io.spotline.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.spotline.protocol.message.Peer;
import io.spotline.worker.disk.PartitionId;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BroadcastRelayTest {
    private static final BroadcastRelay.SliceKey KEY =
            new BroadcastRelay.SliceKey(new PartitionId(1, 2, 3), 4, 0, 1);

    private final BroadcastRelay relay = new BroadcastRelay();

    /** Returns 0 for the holder. */
    private long assignParentId(long readerId, Duration time) {
        Peer reader = Peer.newBuilder().setWorkerId(readerId).build();
        Peer parent = relay.assignParent(KEY, reader, time.toNanos());
        return parent == null ? 0 : parent.getWorkerId();
    }

    @Test
    void assignsAnEarlierReaderWithBoundedFanOut() {
        Map<Long, Integer> childCountsByParentId = new HashMap<>();
        for (long readerId = 1; readerId <= 1000; readerId++) {
            long parentId = assignParentId(readerId, Duration.ZERO);
            assertThat(parentId)
                    .isLessThan(readerId)
                    .isEqualTo(assignParentId(readerId, Duration.ZERO));
            childCountsByParentId.merge(parentId, 1, Integer::sum);
        }
        assertThat(childCountsByParentId.values()).containsOnly(BroadcastRelay.FAN_OUT);
    }

    @Test
    void startsANewTreeAfterTheIdleTimeout() {
        for (long readerId = 1; readerId <= 10; readerId++) {
            assignParentId(readerId, Duration.ZERO);
        }
        assertThat(assignParentId(11, Duration.ofSeconds(1))).isPositive();
        assertThat(assignParentId(12, Duration.ofMinutes(1))).isZero();
    }

    @Test
    void servesContentOnlyUntilTheOfferIsWithdrawn() throws IOException {
        BroadcastRelay.Offer offer = relay.createOffer(KEY);
        assertThat(offer.isPending()).isTrue();
        offer.setContent(MemorySegment.ofArray(new byte[] {1, 2, 3}));
        ByteBuffer target = ByteBuffer.allocate(2);
        offer.readFully(1, target);
        assertThat(target.array()).containsExactly(2, 3);

        offer.withdrawOffer();
        assertThat(relay.findOffer(KEY)).isNull();
        assertThatIOException().isThrownBy(() -> offer.readFully(0, target.clear()));
    }
}
