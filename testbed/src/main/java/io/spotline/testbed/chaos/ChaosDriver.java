package io.spotline.testbed.chaos;

import io.spotline.testbed.trace.Trace;
import io.spotline.testbed.trace.TraceEvent;
import io.spotline.testbed.trace.TraceEvent.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays one trace against a {@link ChaosTarget} and writes a fault log. Call {@link
 * #setInitialPrices} before the submission and {@link #startReplay} at it.
 */
public final class ChaosDriver implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChaosDriver.class);

    private final ChaosTarget target;
    private final FaultLog faultLog;
    private final List<TraceEvent> initialPrices = new ArrayList<>();
    private final Map<String, List<Step>> stepsByTarget = new LinkedHashMap<>();
    private final Map<Integer, Double> restoreSecondsBySlot = new HashMap<>();
    private final List<Thread> threads = new ArrayList<>();
    private final AtomicInteger failedStepCount = new AtomicInteger();
    private volatile boolean closed;

    private interface Action {
        void runAction() throws IOException, InterruptedException;
    }

    private record Step(double timeSeconds, String name, TraceEvent event, Action action) {}

    public ChaosDriver(Trace trace, ReplayConfig config, ChaosTarget target, Path faultLogPath)
            throws IOException {
        this.target = target;
        for (TraceEvent event : trace.scaleTime(config.timeScale()).events()) {
            boolean isSkipped =
                    event.kind().targetsSlot()
                            ? !config.containsSlot(event.target())
                            : event.kind() == Kind.PRICE && !config.setsPrices();
            if (!isSkipped) {
                addSteps(event);
            }
        }
        faultLog = new FaultLog(faultLogPath);
    }

    /** Sets the prices of time 0, so that they hold from the first billed second. */
    public void setInitialPrices() throws IOException, InterruptedException {
        for (TraceEvent event : initialPrices) {
            Instant now = Instant.now();
            target.setPrice(event.target(), event.value());
            faultLog.appendRow(now, now, "price", event.target(), event.value(), true);
        }
    }

    /** Returns at once. Time 0 of the trace is {@code startTime}; overdue steps run immediately. */
    public void startReplay(Instant startTime) {
        stepsByTarget.forEach(
                (name, steps) ->
                        threads.add(
                                Thread.ofVirtual()
                                        .name("chaos-" + name)
                                        .start(() -> runSteps(steps, startTime))));
    }

    /** Blocks until the trace has ended. */
    public void awaitReplay() throws InterruptedException {
        for (Thread thread : threads) {
            thread.join();
        }
    }

    /** Returns the number of steps that failed; the replay was unfaithful unless it is 0. */
    public int getFailedStepCount() {
        return failedStepCount.get();
    }

    /** Skips the remaining steps. */
    @Override
    public void close() throws IOException {
        closed = true;
        threads.forEach(Thread::interrupt);
        try {
            awaitReplay();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        faultLog.close();
    }

    private void addSteps(TraceEvent event) {
        int index = event.target();
        double timeSeconds = event.timeSeconds();
        switch (event.kind()) {
            case REVOKE -> {
                if (event.value() > 0) {
                    // A notice cannot precede the start of its worker.
                    double noticeSeconds =
                            Math.max(
                                    timeSeconds - event.value(),
                                    restoreSecondsBySlot.getOrDefault(index, 0.0));
                    addSlotStep(noticeSeconds, "notice", event, () -> target.sendNotice(index));
                }
                addSlotStep(timeSeconds, "revoke", event, () -> target.killWorker(index));
            }
            case RESTORE -> {
                restoreSecondsBySlot.put(index, timeSeconds);
                addSlotStep(timeSeconds, "restore", event, () -> target.startWorker(index));
            }
            case PAUSE -> {
                addSlotStep(timeSeconds, "pause", event, () -> target.pauseWorker(index));
                addSlotStep(
                        timeSeconds + event.value(),
                        "resume",
                        event,
                        () -> target.resumeWorker(index));
            }
            case PRICE -> addPriceStep(event);
            case KILL_LEADER -> addLeaderSteps(event);
        }
    }

    private void addPriceStep(TraceEvent event) {
        if (event.timeSeconds() == 0) {
            initialPrices.add(event);
            return;
        }
        Action setPrice = () -> target.setPrice(event.target(), event.value());
        addStep("pool-" + event.target(), new Step(event.timeSeconds(), "price", event, setPrice));
    }

    private void addLeaderSteps(TraceEvent event) {
        String name = "coordinators";
        List<Integer> killedIndexes = new ArrayList<>();
        Action killLeader =
                () -> {
                    OptionalInt coordinatorIndex = target.killLeader();
                    coordinatorIndex.ifPresent(killedIndexes::add);
                };
        Action startReplacement =
                () -> {
                    for (int coordinatorIndex : killedIndexes) {
                        target.startCoordinator(coordinatorIndex);
                    }
                };
        double restoreSeconds = event.timeSeconds() + event.value();
        addStep(name, new Step(event.timeSeconds(), "kill_leader", event, killLeader));
        addStep(name, new Step(restoreSeconds, "restore_coordinator", event, startReplacement));
    }

    private void addSlotStep(double timeSeconds, String name, TraceEvent event, Action action) {
        addStep("slot-" + event.target(), new Step(timeSeconds, name, event, action));
    }

    private void addStep(String targetName, Step step) {
        stepsByTarget.computeIfAbsent(targetName, _ -> new ArrayList<>()).add(step);
    }

    private void runSteps(List<Step> steps, Instant startTime) {
        steps.sort(Comparator.comparingDouble(Step::timeSeconds));
        try {
            for (Step step : steps) {
                Instant scheduledTime = startTime.plusNanos((long) (step.timeSeconds() * 1e9));
                Thread.sleep(Duration.between(Instant.now(), scheduledTime));
                if (closed) {
                    return;
                }
                runStep(step, scheduledTime);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (IOException e) {
            failedStepCount.incrementAndGet();
            LOGGER.error("Cannot write the fault log", e);
        }
    }

    private void runStep(Step step, Instant scheduledTime)
            throws IOException, InterruptedException {
        Instant startTime = Instant.now();
        TraceEvent event = step.event();
        boolean succeeded = true;
        try {
            step.action().runAction();
        } catch (IOException | RuntimeException e) {
            if (closed) {
                return;
            }
            succeeded = false;
            failedStepCount.incrementAndGet();
            LOGGER.warn("Step {} of {} failed: {}", step.name(), event, e.toString());
        }
        faultLog.appendRow(
                scheduledTime, startTime, step.name(), event.target(), event.value(), succeeded);
    }
}
