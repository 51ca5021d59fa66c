package io.spotline.worker.job;

import io.spotline.protocol.HangTimeouts;
import io.spotline.protocol.message.JobStart;
import io.spotline.worker.concurrent.WorkerLoop;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Decides that one attempt hangs: it has neither consumed nor emitted a record for the job's record
 * timeout, or for its idle timeout while it logged no line and the job used no CPU time on this
 * worker. The CPU time is the whole job's, because a task can wait for a table that another builds.
 * Time advances only by calls, so a pause of the process does not count. Confined to the worker
 * loop.
 */
public final class HangDetector {
    private static final int SAMPLES_PER_IDLE_TIMEOUT = 10;

    /** The timers of a blocked program use less than a core divided by this. */
    private static final int IDLE_CPU_DIVISOR = 1000;

    private final WorkerLoop loop;
    private final Duration idleTimeout;
    private final Duration recordTimeout;
    private final Supplier<Duration> cpuMeter;
    private final Consumer<String> hangListener;
    private InactivePeriod period = new InactivePeriod();
    private long lastLogLineCount;

    /** The time since the attempt's last record. Its other times count from that record too. */
    private static final class InactivePeriod {
        Duration length = Duration.ZERO;
        Duration lastSampleTime = Duration.ZERO;
        Duration idleStartTime = Duration.ZERO;
        Duration idleStartCpuTime = Duration.ZERO;
    }

    /**
     * @param cpuMeter returns the CPU time of the job's live threads and processes; it may block
     * @param hangListener gets the cause
     */
    HangDetector(
            WorkerLoop loop,
            JobStart start,
            Supplier<Duration> cpuMeter,
            Consumer<String> hangListener) {
        this.loop = loop;
        this.cpuMeter = cpuMeter;
        this.hangListener = hangListener;
        idleTimeout = HangTimeouts.getIdleTimeout(start.getIdleTimeoutSeconds());
        recordTimeout = HangTimeouts.getRecordTimeout(start.getRecordTimeoutSeconds());
    }

    /** Call when the attempt has made progress, or waits for something other than job code. */
    public void resetTimeouts() {
        period = new InactivePeriod();
    }

    public void addInactiveTime(Duration interval, long logLineCount) {
        InactivePeriod current = period;
        if (logLineCount > lastLogLineCount) {
            lastLogLineCount = logLineCount;
            current.idleStartTime = Duration.ZERO;
        }
        current.length = current.length.plus(interval);
        if (current.length.compareTo(recordTimeout) > 0) {
            hangListener.accept(
                    "it has neither consumed nor emitted a record for %d s; if one record can take that long, increase --record-timeout"
                            .formatted(recordTimeout.toSeconds()));
        } else if (current.length
                        .minus(current.lastSampleTime)
                        .compareTo(idleTimeout.dividedBy(SAMPLES_PER_IDLE_TIMEOUT))
                >= 0) {
            current.lastSampleTime = current.length;
            loop.runBlocking(cpuMeter, cpuTime -> checkCpuTime(current, cpuTime));
        }
    }

    private void checkCpuTime(InactivePeriod sampled, Duration cpuTime) {
        // The sum decreases when a thread or a process ends, which is activity too.
        Duration change = cpuTime.minus(sampled.idleStartCpuTime).abs();
        if (sampled.idleStartTime.isZero()
                || change.compareTo(idleTimeout.dividedBy(IDLE_CPU_DIVISOR)) > 0) {
            sampled.idleStartTime = sampled.length;
            sampled.idleStartCpuTime = cpuTime;
        } else if (sampled.equals(period)
                && sampled.length.minus(sampled.idleStartTime).compareTo(idleTimeout) >= 0) {
            hangListener.accept(
                    "it has neither consumed nor emitted a record nor used CPU time for %d s; if it can wait that long, increase --idle-timeout"
                            .formatted(idleTimeout.toSeconds()));
        }
    }
}
