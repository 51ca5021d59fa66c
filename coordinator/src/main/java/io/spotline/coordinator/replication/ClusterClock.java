package io.spotline.coordinator.replication;

import com.google.protobuf.Int64Value;
import io.spotline.coordinator.metadata.StoredFormat;
import io.spotline.coordinator.metadata.UnusableStateException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This coordinator's estimate of the latest leader's clock, in microseconds since the Unix epoch.
 *
 * <p>Each Raft entry carries the leader's time, which this class extrapolates on the monotonic
 * clock. Only the time for which this process was down is taken from the system clock, whose offset
 * from the leader's is stored in the data directory. Thread-safe.
 */
public final class ClusterClock {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);
    private static final long OFFSET_TOLERANCE_MICROS = 1_000_000;

    private final InstantSource systemClock;
    private final Path offsetFile;
    private long savedOffsetMicros;

    /** The estimate minus the monotonic clock. */
    private long originMicros;

    /** The tenure of the last entry that arrived while this process ran, or 0. */
    private long observedTenureId;

    /** The lower bound on {@link #originMicros} from the last entry on the disk. */
    private long replayedOriginMicros = Long.MIN_VALUE;

    public ClusterClock(InstantSource systemClock, DataDirectory dataDirectory) throws IOException {
        this.systemClock = systemClock;
        offsetFile = dataDirectory.getClockOffsetFile();
        try {
            if (Files.exists(offsetFile)) {
                savedOffsetMicros =
                        StoredFormat.decodeMessage(
                                        Files.readAllBytes(offsetFile),
                                        Int64Value.parser(),
                                        offsetFile)
                                .getValue();
            }
        } catch (UnusableStateException e) {
            LOG.warn("assuming that the system clock equals the leader's: {}", e.getMessage());
        }
        originMicros = getSystemMicros() + savedOffsetMicros - getMonotonicMicros();
    }

    /** Records an entry that a leader has just committed. A delayed one moves nothing back. */
    synchronized void recordNewEntry(long tenureId, long timeMicros) {
        long entryOriginMicros = timeMicros - getMonotonicMicros();
        originMicros =
                tenureId == observedTenureId
                        ? Math.max(originMicros, entryOriginMicros)
                        : entryOriginMicros;
        observedTenureId = tenureId;
    }

    /** Records an entry from the disk. Its age is unknown, so it is only a lower bound. */
    synchronized void recordReplayedEntry(long timeMicros) {
        replayedOriginMicros = timeMicros - getMonotonicMicros();
    }

    public synchronized long estimateLeaderMicros() {
        return getMonotonicMicros()
                + (observedTenureId == 0
                        ? Math.max(originMicros, replayedOriginMicros)
                        : originMicros);
    }

    public long getSystemMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, systemClock.instant());
    }

    /** Stores the system clock's offset if it has changed. Calls must not overlap. */
    void saveOffset() throws IOException {
        long offsetMicros = estimateLeaderMicros() - getSystemMicros();
        if (Math.abs(offsetMicros - savedOffsetMicros) > OFFSET_TOLERANCE_MICROS) {
            DurableFiles.writeMessage(offsetFile, Int64Value.of(offsetMicros));
            savedOffsetMicros = offsetMicros;
        }
    }

    private static long getMonotonicMicros() {
        return System.nanoTime() / 1000;
    }
}
