package io.spotline.scheduler.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.Registration;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.WorkerState;
import org.junit.jupiter.api.Test;

class CopyBatcherTest {
    private static final long START_MICROS = 1_000_000;

    private final Fleet fleet = new Fleet();
    private final Outbox outbox = new Outbox(1);
    private final CopyBatcher batcher = new CopyBatcher(fleet, outbox);
    private final WorkerState destination = addWorker(1);

    @Test
    void startsCopiesAtOnceAtLowCompletionRate() {
        planCopy(1000);

        assertThat(batcher.takeDueDestinations()).containsExactly(destination);
    }

    @Test
    void startsCopiesWithNextMessageAtHighCompletionRate() {
        planCopy(10_000);
        assertThat(batcher.takeDueDestinations()).isEmpty();

        outbox.getMessage(destination).addTasksBuilder();

        assertThat(batcher.takeDueDestinations()).containsExactly(destination);
        assertThat(batcher.takeDueDestinations()).isEmpty();
    }

    @Test
    void startsCopiesAtDeadlineOfFirstOne() {
        planCopy(10_000);
        outbox.setNowMicros(START_MICROS + CopyBatcher.MAX_DELAY_MICROS);
        batcher.addDestination(destination);

        assertThat(batcher.takeDueDestinations()).containsExactly(destination);
    }

    @Test
    void startsCopiesAtOnceDuringDrain() {
        planCopy(10_000);
        fleet.markDraining(addWorker(2), Long.MAX_VALUE);

        assertThat(batcher.takeDueDestinations()).containsExactly(destination);
    }

    private WorkerState addWorker(long workerId) {
        return fleet.addWorker(
                Registration.newBuilder().setPeer(Peer.newBuilder().setWorkerId(workerId)).build(),
                0);
    }

    private void planCopy(int completionsPerSecond) {
        for (int count = 0; count < completionsPerSecond; count++) {
            batcher.recordCompletion();
        }
        outbox.setNowMicros(START_MICROS);
        batcher.addDestination(destination);
    }
}
