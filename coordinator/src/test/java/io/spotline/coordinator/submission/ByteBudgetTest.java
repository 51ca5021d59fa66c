package io.spotline.coordinator.submission;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ByteBudgetTest {
    private static final int MIB = 1 << 20;

    private final ByteBudget budget = new ByteBudget("the replies", 4 * MIB, Duration.ZERO);

    @Test
    void refusesBytesBeyondTheLimitUntilOthersAreReleased() throws Exception {
        ByteBudget.Reservation first = reserveBytes(2 * MIB);
        ByteBudget.Reservation second = reserveBytes(MIB);
        reserveBytes(MIB);

        assertThatThrownBy(() -> second.addBytes(MIB))
                .hasMessageContaining("the replies, of which other requests hold 4194304 bytes");
        assertThatThrownBy(() -> reserveBytes(2 * MIB)).isInstanceOf(RequestRefusedException.class);
        first.close();
        assertThatCode(() -> reserveBytes(3 * MIB)).doesNotThrowAnyException();
    }

    @Test
    void neverDelaysTheOldestOrASmallRequest() throws Exception {
        ByteBudget.Reservation oldest = reserveBytes(MIB);
        reserveBytes(3 * MIB);

        assertThatCode(() -> oldest.addBytes(100 * MIB)).doesNotThrowAnyException();
        assertThatCode(() -> reserveBytes(ByteBudget.MAX_UNCOUNTED_BYTES))
                .doesNotThrowAnyException();
    }

    private ByteBudget.Reservation reserveBytes(int byteCount) throws RequestRefusedException {
        ByteBudget.Reservation reservation = budget.openReservation();
        reservation.addBytes(byteCount);
        return reservation;
    }
}
