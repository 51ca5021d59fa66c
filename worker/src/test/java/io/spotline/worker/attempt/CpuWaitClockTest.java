package io.spotline.worker.attempt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CpuWaitClockTest {
    private static final Duration SPIN_TIME = Duration.ofMillis(300);

    @Test
    void countsTheWaitsOfThreadsThatOutnumberTheCpus() throws InterruptedException {
        assumeTrue(Files.exists(Path.of("/proc/thread-self/schedstat")));
        List<CpuWaitClock> clocks = new ArrayList<>();
        List<Thread> threads = new ArrayList<>();
        long endNanos = System.nanoTime() + SPIN_TIME.toNanos();
        for (int count = 4 * Runtime.getRuntime().availableProcessors(); count > 0; count--) {
            CpuWaitClock clock = new CpuWaitClock();
            clocks.add(clock);
            threads.add(Thread.ofPlatform().start(() -> spinUntil(endNanos, clock)));
        }
        for (Thread thread : threads) {
            thread.join();
        }

        // The threads have ended, so each clock has kept its last value.
        assertThat(clocks.stream().mapToLong(CpuWaitClock::readNanos).sum())
                .isGreaterThan(SPIN_TIME.toNanos() / 2);
    }

    private static void spinUntil(long endNanos, CpuWaitClock clock) {
        clock.attachThread();
        while (System.nanoTime() < endNanos) {
            Thread.onSpinWait();
        }
        clock.readNanos();
    }
}
