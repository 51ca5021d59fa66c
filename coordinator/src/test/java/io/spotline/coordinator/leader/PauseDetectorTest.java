package io.spotline.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PauseDetectorTest {
    @ParameterizedTest
    @CsvSource({"50, 0", "499, 0", "1000, 250", "60000, 500"})
    void delaysOnePassAfterAPause(long idleMillis, long expectedMillis) {
        AtomicLong idleNanos = new AtomicLong(-7);
        PauseDetector detector = new PauseDetector(idleNanos::get);

        idleNanos.addAndGet(Duration.ofMillis(idleMillis).toNanos());

        assertThat(detector.computeReadDelay()).hasMillis(expectedMillis);
        detector.restartMeasurement();
        assertThat(detector.computeReadDelay()).isZero();
    }

    @Test
    void detectsAThreadThatUsesNoCpuTime() throws InterruptedException {
        PauseDetector detector = new PauseDetector();

        Thread.sleep(700);

        assertThat(detector.computeReadDelay()).isPositive();
    }
}
