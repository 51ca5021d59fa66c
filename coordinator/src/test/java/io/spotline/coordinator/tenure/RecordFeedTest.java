package io.spotline.coordinator.tenure;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.StateRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordFeedTest {
    private static final class RecordingFlusher implements RecordFeed.DecisionFlusher {
        final List<Long> deferredSequences = new ArrayList<>();

        @Override
        public long getLoggedSequence() {
            return 0;
        }

        @Override
        public void requestFlush() {}

        @Override
        public void requestDeferredFlush(long sequence) {
            deferredSequences.add(sequence);
        }
    }

    @Test
    void logsEachAccountingRecordWithNewComputeOrBilledTime() {
        RecordingFlusher flusher = new RecordingFlusher();

        new RecordFeed(flusher, _ -> {})
                .deliverRecords(
                        List.of(
                                createAccounting(1, 5, 5),
                                createAccounting(2, 5, 5),
                                createAccounting(3, 6, 5),
                                createAccounting(4, 6, 7)));

        assertThat(flusher.deferredSequences).containsExactly(1L, 3L, 4L);
    }

    private static StateRecord createAccounting(
            long sequence, double computeSeconds, double billedSeconds) {
        StateRecord.Builder record = StateRecord.newBuilder().setSequence(sequence);
        record.getRecordBuilder()
                .setJobId(1)
                .getAccountingBuilder()
                .setWallSeconds((double) sequence)
                .setComputeSeconds(computeSeconds)
                .setBilledWorkerSeconds(billedSeconds);
        return record.build();
    }
}
