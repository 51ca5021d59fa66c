package io.spotline.coordinator.replication;

import com.google.protobuf.Int64Value;
import io.spotline.coordinator.metadata.StoredFormat;
import io.spotline.coordinator.metadata.UnusableStateException;
import io.spotline.protocol.message.ClockOffset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This coordinator's estimate of the latest leader's clock, in microseconds since the Unix epoch.
 *
 * <p>Each Raft entry carries the leader's time, which this class extrapolates on the monotonic
 * clock. Only the time for which this process was down is taken from the system clock, whose offset
 * from the leader's is stored in the data directory. Thread-safe.
 *
 * <p>An entry can be arbitrarily late, so by itself it is only a lower bound. The estimate moves
 * back only to two entries that have arrived as far apart as they were created.
 */
public final class ClusterClock {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);
    private static final long OFFSET_TOLERANCE_MICROS = 1_000_000;
    private static final long CALIBRATION_INTERVAL_MICROS = 1_000_000;
    private static final long MAX_DELAY_VARIATION_MICROS = 100_000;

    /** The resolution of modification times on S3. */
    private static final long STORE_RESOLUTION_MICROS = 1_000_000;

    /** {@code originMicros} is {@code timeMicros} minus the monotonic clock at the arrival. */
    private record Entry(long timeMicros, long originMicros) {}

    private final InstantSource systemClock;
    private final LongSupplier monotonicClock;
    private final Path offsetFile;
    private final Path originFile;
    private long savedOffsetMicros;
    private long savedEntryOriginMicros;

    /** The origin of the latest new entry. The monotonic clock continues until a reboot. */
    private volatile long entryOriginMicros;

    /** The estimate minus the monotonic clock. */
    private long originMicros;

    /** The first of the latest consecutive entries that had about the same delay. */
    private Entry referenceEntry = new Entry(0, 0);

    /** The lower bound on {@link #originMicros} from the disk, until the first calibration. */
    private long replayedOriginMicros = Long.MIN_VALUE;

    private boolean isCalibrated;

    public ClusterClock(InstantSource systemClock, DataDirectory dataDirectory) throws IOException {
        this(systemClock, () -> System.nanoTime() / 1000, dataDirectory);
    }

    /** {@code monotonicClock} counts microseconds. */
    ClusterClock(
            InstantSource systemClock, LongSupplier monotonicClock, DataDirectory dataDirectory)
            throws IOException {
        this.systemClock = systemClock;
        this.monotonicClock = monotonicClock;
        offsetFile = dataDirectory.getClockOffsetFile();
        originFile = dataDirectory.getClockOriginFile();
        savedOffsetMicros = readMicros(offsetFile);
        savedEntryOriginMicros = readMicros(originFile);
        entryOriginMicros = savedEntryOriginMicros;
        originMicros = getSystemMicros() + savedOffsetMicros - getMonotonicMicros();
    }

    /** Returns 0 if {@code file} is absent or corrupt. */
    private static long readMicros(Path file) throws IOException {
        try {
            return Files.exists(file)
                    ? StoredFormat.readMessage(file, Int64Value.parser()).getValue()
                    : 0;
        } catch (UnusableStateException e) {
            LOG.warn("ignoring the stored clock difference: {}", e.getMessage());
            return 0;
        }
    }

    /** Records an entry that has arrived from a leader while this process ran. */
    synchronized void recordNewEntry(long timeMicros) {
        Entry entry = new Entry(timeMicros, timeMicros - getMonotonicMicros());
        entryOriginMicros = entry.originMicros();
        originMicros = Math.max(originMicros, entry.originMicros());
        if (Math.abs(entry.originMicros() - referenceEntry.originMicros())
                > MAX_DELAY_VARIATION_MICROS) {
            referenceEntry = entry;
        } else if (timeMicros - referenceEntry.timeMicros() >= CALIBRATION_INTERVAL_MICROS) {
            originMicros = Math.max(referenceEntry.originMicros(), entry.originMicros());
            replayedOriginMicros = Long.MIN_VALUE;
            isCalibrated = true;
            referenceEntry = entry;
        }
    }

    /** Records an entry from the disk. Its age is unknown, so it is only a lower bound. */
    synchronized void recordReplayedEntry(long timeMicros) {
        replayedOriginMicros = timeMicros - getMonotonicMicros();
    }

    /**
     * Corrects an estimate that still depends on the system clock, so that its {@code actual}
     * offset from the store's clock becomes the previous leader's {@code expected} one.
     *
     * <p>The store's clock can step too, so {@code mayAdvance} is true only in a recovered group,
     * whose members may never have seen the previous leader's clock. Nor does the estimate move
     * back if the monotonic clock confirms it.
     */
    public synchronized void correctOffset(
            ClockOffset actual, ClockOffset expected, boolean mayAdvance) {
        long leadMicros = actual.getMinMicros() - expected.getMaxMicros();
        long lagMicros = expected.getMinMicros() - actual.getMaxMicros();
        boolean isConfirmed =
                isCalibrated
                        || Math.abs(originMicros - entryOriginMicros) <= OFFSET_TOLERANCE_MICROS;
        if (leadMicros > STORE_RESOLUTION_MICROS && !isConfirmed) {
            originMicros -= leadMicros;
        } else if (lagMicros > STORE_RESOLUTION_MICROS && mayAdvance) {
            originMicros = Math.max(originMicros, replayedOriginMicros) + lagMicros;
        }
    }

    /** Call it if the decision log is ahead of this member, whose latest entry is then outdated. */
    public void discardLatestEntry() {
        entryOriginMicros = 0;
    }

    public synchronized long estimateLeaderMicros() {
        return getMonotonicMicros() + Math.max(originMicros, replayedOriginMicros);
    }

    public long getSystemMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, systemClock.instant());
    }

    /** Stores the offsets of both clocks if they have changed. Calls must not overlap. */
    void saveOffset() throws IOException {
        long offsetMicros = estimateLeaderMicros() - getSystemMicros();
        if (Math.abs(offsetMicros - savedOffsetMicros) > OFFSET_TOLERANCE_MICROS) {
            StoredFormat.writeMessage(offsetFile, Int64Value.of(offsetMicros));
            savedOffsetMicros = offsetMicros;
        }
        long newOriginMicros = entryOriginMicros;
        if (Math.abs(newOriginMicros - savedEntryOriginMicros) > OFFSET_TOLERANCE_MICROS / 2) {
            StoredFormat.writeMessage(originFile, Int64Value.of(newOriginMicros));
            savedEntryOriginMicros = newOriginMicros;
        }
    }

    private long getMonotonicMicros() {
        return monotonicClock.getAsLong();
    }
}
