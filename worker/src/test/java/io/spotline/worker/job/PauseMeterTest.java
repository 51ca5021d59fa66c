package io.spotline.worker.job;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PauseMeterTest {
    @Test
    void reportsEachLongGapOnce() {
        PauseMeter meter = new PauseMeter(0);
        meter.recordTick(SECONDS.toNanos(1));
        meter.recordTick(SECONDS.toNanos(11));

        assertThat(meter.takePausedMicros(SECONDS.toNanos(16))).isEqualTo(SECONDS.toMicros(15));
        assertThat(meter.takePausedMicros(SECONDS.toNanos(17))).isZero();
    }
}
