package io.spotline.coordinator.tenure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.coordinator.replication.PeerHttpClient;
import io.spotline.protocol.security.Credentials;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The schedule of leadership transfers, on a simulated clock. */
class LeaderHandoverTest {
    private static final Duration MAX_TERM_DURATION = Duration.ofMinutes(2);

    enum TransferOutcome {
        SUCCESS,
        /** The leadership moves, and the end of the term interrupts the wait for the reply. */
        INTERRUPTION,
        /** The member remains the leader. */
        FAILURE
    }

    /** The simulated time before each transfer, since the previous one or the start. */
    private final List<Long> transferIntervalSeconds = new ArrayList<>();

    private Duration clockTime = Duration.ZERO;
    private Duration lastTransferTime = Duration.ZERO;
    private LeaderHandover handover;

    @BeforeEach
    void createHandover(@TempDir Path directory) throws IOException {
        Credentials credentials = Credentials.createBundle(directory.resolve("credentials"));
        handover = new LeaderHandover(new PeerHttpClient(credentials), () -> clockTime.toNanos());
    }

    @ParameterizedTest
    @EnumSource(names = {"SUCCESS", "INTERRUPTION"})
    void repeatsTransferWithBackoffWhenLeaderWithoutStoreIsElectedAgain(TransferOutcome outcome) {
        for (int termIndex = 0; termIndex < 9; termIndex++) {
            runTerm(outcome);
        }

        // The first of the four checks is at the end of a backoff of 1, 2, 4, ... 60 s.
        assertThat(transferIntervalSeconds)
                .containsExactly(4L, 4L, 5L, 7L, 11L, 19L, 35L, 63L, 63L);
    }

    @Test
    void repeatsFailedTransferWithBackoff() {
        runTerm(TransferOutcome.FAILURE);

        assertThat(transferIntervalSeconds).containsExactly(4L, 1L, 5L, 7L, 11L, 19L, 35L);
    }

    @Test
    void resetsBackoffAfterLongIntervalWithoutTransfer() {
        for (int termIndex = 0; termIndex < 5; termIndex++) {
            runTerm(TransferOutcome.SUCCESS);
        }
        clockTime = clockTime.plusMinutes(10);

        runTerm(TransferOutcome.SUCCESS);
        runTerm(TransferOutcome.SUCCESS);

        assertThat(transferIntervalSeconds).endsWith(604L, 4L);
    }

    private void runTerm(TransferOutcome outcome) {
        assertThatThrownBy(() -> handover.monitorAccess(new TermWithoutStore(outcome)))
                .isInstanceOf(InterruptedException.class);
    }

    /** Ends when the leadership has moved, or after {@link #MAX_TERM_DURATION}. */
    private final class TermWithoutStore implements LeaderHandover.LeaderTerm {
        private final TransferOutcome outcome;
        private final Duration endTime = clockTime.plus(MAX_TERM_DURATION);
        private boolean isLeading = true;

        TermWithoutStore(TransferOutcome outcome) {
            this.outcome = outcome;
        }

        @Override
        public void sleep(Duration duration) throws InterruptedException {
            if (!isLeading || clockTime.compareTo(endTime) >= 0) {
                throw new InterruptedException();
            }
            clockTime = clockTime.plus(duration);
        }

        @Override
        public Optional<String> findSuccessorId() {
            return Optional.of("follower");
        }

        @Override
        public void transferLeadership(String successorId) throws IOException {
            transferIntervalSeconds.add(clockTime.minus(lastTransferTime).toSeconds());
            lastTransferTime = clockTime;
            if (outcome == TransferOutcome.FAILURE) {
                throw new IOException("member " + successorId + " did not take over");
            }
            isLeading = false;
            if (outcome == TransferOutcome.INTERRUPTION) {
                throw new InterruptedIOException();
            }
        }

        @Override
        public boolean isLeading() {
            return isLeading;
        }
    }
}
