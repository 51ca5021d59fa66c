package io.spotline.execution.jvm;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses C2's inlining limits from the length of one job. A worker starts with the low limits of
 * {@code bin/spotline}, which save two thirds of the compile time. They are raised to HotSpot's
 * defaults, which give faster code, while the JVM has a long job. See journal/jit-warm-up.md.
 */
public final class InliningLimits implements AutoCloseable {
    /** The higher limits cost about 10 s of compilation per job, and save 5% of the task time. */
    private static final Duration LONG_JOB_TASK_TIME = Duration.ofMinutes(5);

    private static final Map<String, Long> HIGH_LIMITS =
            Map.of("FreqInlineSize", 325L, "InlineSmallCode", 2500L);
    private static final Logger LOG = LoggerFactory.getLogger(InliningLimits.class);

    // Guarded by the class.
    private static final Set<InliningLimits> LONG_JOBS = new HashSet<>();
    private static final List<Runnable> RESTORE_ACTIONS = new ArrayList<>();
    private Duration taskTime = Duration.ZERO;
    private boolean isClosed;

    /** Call after each of the job's tasks in this JVM. */
    public void addTaskTime(Duration duration) {
        synchronized (InliningLimits.class) {
            taskTime = taskTime.plus(duration);
            if (!isClosed
                    && taskTime.compareTo(LONG_JOB_TASK_TIME) >= 0
                    && LONG_JOBS.add(this)
                    && LONG_JOBS.size() == 1) {
                raiseLimits();
            }
        }
    }

    /** Call at the job's end. */
    @Override
    public void close() {
        synchronized (InliningLimits.class) {
            isClosed = true;
            if (LONG_JOBS.remove(this) && LONG_JOBS.isEmpty()) {
                RESTORE_ACTIONS.forEach(Runnable::run);
                RESTORE_ACTIONS.clear();
            }
        }
    }

    private static void raiseLimits() {
        try {
            HIGH_LIMITS.forEach(InliningLimits::raiseLimit);
        } catch (RuntimeException exception) {
            // The limits affect only the speed, so another JVM than HotSpot must not fail a task.
            LOG.warn("cannot raise the JIT compiler's inlining limits: {}", exception.toString());
        }
    }

    private static void raiseLimit(String flagName, long highLimit) {
        HotSpotDiagnosticMXBean diagnostics =
                ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        long limit = Long.parseLong(diagnostics.getVMOption(flagName).getValue());
        if (limit >= highLimit) {
            return;
        }
        MemorySegment variable = new HotSpotFlags().findVariable(flagName);
        if (variable.get(JAVA_LONG, 0) != limit) {
            throw new IllegalStateException(
                    "The variable of flagName=" + flagName + " is not a long");
        }
        variable.set(JAVA_LONG, 0, highLimit);
        RESTORE_ACTIONS.add(() -> variable.set(JAVA_LONG, 0, limit));
    }
}
