package io.spotline.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
    private static final long SECOND = 1_000_000;
    private static final long START_MICROS = 1_800_000_000 * SECOND;

    private DataDirectory dataDirectory;
    private long leaderMicros = START_MICROS;

    @BeforeEach
    void createDataDirectory(@TempDir Path directory) throws IOException {
        dataDirectory = new DataDirectory(directory);
    }

    @AfterEach
    void closeDataDirectory() throws IOException {
        dataDirectory.close();
    }

    @Test
    void ignoresEntriesThatPausedLeaderDeliversLate() throws IOException {
        ClusterClock clock = startClock(0);

        for (int ageSeconds = 20; ageSeconds >= 9; ageSeconds--) {
            clock.recordNewEntry(leaderMicros - ageSeconds * SECOND);
            leaderMicros += SECOND / 2;
        }

        assertThat(clock.estimateLeaderMicros()).isEqualTo(leaderMicros);
    }

    @ParameterizedTest
    @ValueSource(longs = {-600, 600})
    void correctsSkewFromCurrentEntriesAndKeepsItOverRestart(long skewSeconds) throws IOException {
        ClusterClock clock = startClock(skewSeconds * SECOND);
        deliverCurrentEntries(clock);
        assertThat(clock.estimateLeaderMicros()).isEqualTo(leaderMicros);

        clock.saveOffset();
        leaderMicros += 30 * SECOND;
        ClusterClock restarted = startClock(skewSeconds * SECOND);
        restarted.recordReplayedEntry(START_MICROS);
        restarted.recordNewEntry(START_MICROS + 2 * SECOND);

        assertThat(restarted.estimateLeaderMicros()).isEqualTo(leaderMicros);
    }

    @Test
    void followsLeaderThatHasReturnedToItsSystemClock() throws IOException {
        ClusterClock clock = startClock(0);
        clock.recordReplayedEntry(leaderMicros + 600 * SECOND);
        clock.recordNewEntry(leaderMicros + 601 * SECOND);

        deliverCurrentEntries(clock);

        assertThat(clock.estimateLeaderMicros()).isEqualTo(leaderMicros);
    }

    private void deliverCurrentEntries(ClusterClock clock) {
        for (long delayMicros : new long[] {0, 80_000, 20_000}) {
            leaderMicros += 600_000;
            clock.recordNewEntry(leaderMicros - delayMicros);
        }
    }

    private ClusterClock startClock(long skewMicros) throws IOException {
        return new ClusterClock(
                () -> Instant.EPOCH.plus(leaderMicros + skewMicros, ChronoUnit.MICROS),
                () -> leaderMicros - START_MICROS,
                dataDirectory);
    }
}
