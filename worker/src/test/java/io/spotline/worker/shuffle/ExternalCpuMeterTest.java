package io.spotline.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExternalCpuMeterTest {
    @TempDir Path directory;
    private long machineTicks;

    private Duration measureInterval(ExternalCpuMeter meter, long ticks, boolean hasTraffic)
            throws IOException {
        machineTicks += ticks;
        Files.writeString(
                directory.resolve("stat"),
                "cpu  %d 0 0 0 0 0 0\ncpu0 0 0 0 0 0 0 0\n".formatted(machineTicks));
        return Duration.ofNanos(meter.takeNanos(hasTraffic));
    }

    @Test
    void subtractsWhatTheMachineUsesWithoutTraffic() throws IOException {
        Files.writeString(
                Files.createDirectory(directory.resolve("self")).resolve("stat"),
                "1 (java) S" + " 0".repeat(20));
        ExternalCpuMeter meter = new ExternalCpuMeter(1, directory);
        measureInterval(meter, 0, false);
        measureInterval(meter, 100, false);

        assertThat(measureInterval(meter, 130, true)).isEqualTo(Duration.ofMillis(300));
    }
}
