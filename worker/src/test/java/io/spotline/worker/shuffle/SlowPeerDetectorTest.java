package io.spotline.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.worker.shuffle.SlowPeerDetector.Wait;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A tick is 50 ms with the default timeout. */
class SlowPeerDetectorTest {
    private final SlowPeerDetector detector = new SlowPeerDetector();

    private static List<Wait> createWaits(int peerCount) {
        return Stream.generate(Wait::new).limit(peerCount).toList();
    }

    private void countTicks(List<Wait> waits, int tickCount) {
        for (int tickIndex = 0; tickIndex < tickCount; tickIndex++) {
            detector.countTick(waits);
        }
    }

    @Test
    void findsOnlyPeerSlowAfterOneTimeoutAndStalledAfterTwo() {
        List<Wait> waits = createWaits(1);
        countTicks(waits, 4);
        assertThat(waits).noneMatch(Wait::isSlow);
        countTicks(waits, 1);
        assertThat(waits).allMatch(wait -> wait.isSlow() && !wait.isStalled(0));
        countTicks(waits, 4);
        assertThat(waits).allMatch(wait -> wait.isStalled(0) && !wait.isStalled(1));
    }

    @Test
    void ignoresLongDownloadOfPromptResponses() {
        List<Wait> waits = createWaits(1);
        for (int chunkIndex = 0; chunkIndex < 100; chunkIndex++) {
            countTicks(waits, 2);
            assertThat(waits).noneMatch(Wait::isSlow);
            detector.recordResponse(waits.getFirst());
        }
    }

    @Test
    void findsNoPeerSlowWhileAllResponsesArriveSlowly() {
        List<Wait> waits = createWaits(20);
        waits.forEach(wait -> wait.isReceiving = true);
        countTicks(waits, 100);
        assertThat(waits).noneMatch(Wait::isSlow);
    }

    @Test
    void findsPeersSlowThatStopInTheMiddleOfAResponse() {
        List<Wait> waits = createWaits(2);
        waits.forEach(wait -> wait.isReceiving = true);
        countTicks(waits, 1);
        waits.forEach(wait -> wait.isReceiving = false);
        countTicks(waits, 8);
        assertThat(waits).allMatch(Wait::isSlow);
    }

    @Test
    void findsManySilentPeersStalledAtOnce() {
        List<Wait> waits = createWaits(64);
        countTicks(waits, 11);
        assertThat(waits).allMatch(wait -> wait.isStalled(0));
    }

    @Test
    void findsFewSlowPeersAmongFastOnes() {
        createWaits(60).forEach(detector::recordResponse);
        List<Wait> waits = createWaits(3);
        waits.forEach(wait -> wait.isReceiving = true);
        countTicks(waits, 6);
        assertThat(waits).allMatch(Wait::isSlow);
    }

    @Test
    void adaptsToAFleetThatAnswersSlowly() {
        List<Wait> waits = createWaits(64);
        countTicks(waits, 40);
        waits.forEach(detector::recordResponse);

        countTicks(waits, 40);

        assertThat(waits).noneMatch(Wait::isSlow);
    }

    @Test
    void allowsForTheDelayOfCopies() {
        List<Wait> waits = createWaits(1);
        waits.getFirst().hasOnlyCopies = true;
        countTicks(waits, 10);
        assertThat(waits).noneMatch(Wait::isSlow);
    }
}
