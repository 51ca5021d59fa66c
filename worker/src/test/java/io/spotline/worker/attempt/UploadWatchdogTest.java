package io.spotline.worker.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class UploadWatchdogTest {
    private static final int INTERVAL_SECONDS = 5;
    private static final int MAX_SECONDS = 10_000;
    private static final long PART_BYTES = 100_000_000;

    private static int measureSecondsUntilBlocked(UploadWatchdog watchdog) {
        int seconds = INTERVAL_SECONDS;
        while (seconds < MAX_SECONDS
                && !watchdog.checkProgress(Duration.ofSeconds(INTERVAL_SECONDS))) {
            seconds += INTERVAL_SECONDS;
        }
        return seconds;
    }

    @Test
    void endsAnUploadWhoseVolumeAnswersNoLookup() {
        assertThat(measureSecondsUntilBlocked(new UploadWatchdog(PART_BYTES, () -> 0, _ -> {})))
                .isEqualTo(25);
    }

    @Test
    void allowsALongSyncOnAVolumeThatAnswers() {
        assertThat(
                        measureSecondsUntilBlocked(
                                new UploadWatchdog(PART_BYTES, () -> 0, Runnable::run)))
                .isEqualTo(1020);
    }

    @Test
    void keepsAnUploadWhoseCounterAdvances() {
        AtomicLong counter = new AtomicLong();

        assertThat(
                        measureSecondsUntilBlocked(
                                new UploadWatchdog(1, counter::incrementAndGet, _ -> {})))
                .isEqualTo(MAX_SECONDS);
    }
}
