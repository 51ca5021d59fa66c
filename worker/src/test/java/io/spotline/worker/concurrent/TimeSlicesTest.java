package io.spotline.worker.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TimeSlicesTest {
    private static final Path STATISTICS_FILE = Path.of("/proc/thread-self/sched");

    @Test
    void shortensTheSliceOfALoopButNotOfItsThreads() throws Exception {
        assumeThat(Version.parse(System.getProperty("os.version")))
                .isGreaterThan(Version.parse("6.12"));
        assumeThat(STATISTICS_FILE).exists();
        long defaultNanos = readSliceNanos();
        EventLoop loop = new DefaultEventLoop();
        try {
            TimeSlices.shortenSlices(loop);
            FutureTask<Long> taskSliceNanos = new FutureTask<>(TimeSlicesTest::readSliceNanos);
            loop.execute(() -> new Thread(taskSliceNanos).start());

            assertThat(loop.submit(TimeSlicesTest::readSliceNanos).get())
                    .isEqualTo(TimeSlices.LOOP_SLICE_NANOS);
            assertThat(taskSliceNanos.get()).isEqualTo(defaultNanos);
        } finally {
            loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    private static long readSliceNanos() throws IOException {
        return Files.readAllLines(STATISTICS_FILE).stream()
                .filter(line -> line.startsWith("se.slice"))
                .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(':') + 1).trim()))
                .findFirst()
                .orElseThrow();
    }
}
