package io.spotline.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlowHolderDetectorTest {
    private final SlowHolderDetector detector = new SlowHolderDetector();

    @Test
    void reportsOnlyHolderAfterFullTimeout() {
        detector.startRequest(1);
        countTicks(4);
        assertThat(detector.findSlowWorkerIds()).isEmpty();

        countTicks(1);

        assertThat(detector.findSlowWorkerIds()).containsExactly(1L);
    }

    @Test
    void ignoresLongDownloadOfPromptResponses() {
        for (int chunkIndex = 0; chunkIndex < 100; chunkIndex++) {
            detector.startRequest(1);
            countTicks(2);
            assertThat(detector.findSlowWorkerIds()).isEmpty();
            detector.finishRequest(1);
        }
        assertThat(detector.hasPendingRequests()).isFalse();
    }

    @Test
    void reportsNoHolderWhenAllAreEquallySlow() {
        LongStream.range(0, 20).forEach(detector::startRequest);
        countTicks(100);
        assertThat(detector.findSlowWorkerIds()).isEmpty();

        LongStream.range(1, 20).forEach(detector::finishRequest);
        countTicks(100);

        assertThat(detector.findSlowWorkerIds()).isEmpty();
    }

    @Test
    void reportsFewSlowHoldersAmongFastOnes() {
        LongStream.range(0, 40).forEach(detector::startRequest);
        LongStream.range(3, 40).forEach(detector::finishRequest);

        countTicks(6);

        assertThat(detector.findSlowWorkerIds()).containsExactly(0L, 1L, 2L);
    }

    private void countTicks(int tickCount) {
        for (int tickIndex = 0; tickIndex < tickCount; tickIndex++) {
            detector.countTick();
        }
    }
}
