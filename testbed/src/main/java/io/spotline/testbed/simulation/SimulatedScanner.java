package io.spotline.testbed.simulation;

import io.spotline.execution.division.AttemptDivider;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.ReleasedRange;
import io.spotline.protocol.message.WorkerEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Counts and extracts an attempt's input beside its slot, for the production divider. */
final class SimulatedScanner implements AttemptDivider.Host {
    private final SimulatedCluster cluster;
    private final SimulatedWorker worker;
    private final TaskAttempt attempt;
    private final SimulatedPartition task;
    private final TaskItems items;
    private final double inputBytes;

    SimulatedScanner(
            SimulatedCluster cluster,
            SimulatedWorker worker,
            TaskAttempt attempt,
            SimulatedGate gate) {
        this.cluster = cluster;
        this.worker = worker;
        this.attempt = attempt;
        task = attempt.partition;
        items = gate.items;
        inputBytes = task.inputBytes * items.computeSizeFraction(gate.getOpenRange());
    }

    @Override
    public long getNanos() {
        return cluster.clock.getNowNanos();
    }

    @Override
    public void scheduleAction(Duration delay, Runnable action) {
        worker.scheduleAfter(delay.toNanos() / 1e9, action);
    }

    @Override
    public void reportEvent(WorkerEvent.Builder event) {
        worker.reportEvent(event);
    }

    @Override
    public void countPositions(Duration timeout, LongConsumer listener) {
        new Count(listener).startCount(timeout.toNanos() / 1e9);
    }

    @Override
    public void extractInputs(List<ReleasedRange> ranges, Consumer<List<ReleasedRange>> listener) {
        double releasedFraction =
                ranges.stream()
                        .mapToDouble(range -> items.computeSizeFraction(range.getRange()))
                        .sum();
        double cpuSeconds =
                inputBytes * DivisionProfile.SCAN_CPU_SECONDS_PER_BYTE
                        + task.inputBytes
                                * releasedFraction
                                * DivisionProfile.CODEC_CPU_SECONDS_PER_BYTE;
        worker.scheduleAfter(
                worker.machine.addThreadWork(cpuSeconds),
                () ->
                        listener.accept(
                                worker.getJobs().contains(task.stage.job)
                                        ? storeExtracts(ranges)
                                        : ranges));
    }

    private List<ReleasedRange> storeExtracts(List<ReleasedRange> ranges) {
        List<ReleasedRange> results = new ArrayList<>();
        List<SimulatedPiece> extracts = new ArrayList<>();
        for (ReleasedRange range : ranges) {
            ReleasedRange.Builder result = range.toBuilder();
            for (int count = Positions.countExtractedInputs(task.stage.plan); count > 0; count--) {
                SimulatedPiece extract =
                        cluster.createPiece(
                                attempt,
                                range.getRange(),
                                true,
                                items.computeSizeFraction(range.getRange()),
                                0);
                if (!worker.disk.addReplica(extract.content, 0)) {
                    extracts.forEach(worker.disk::removeReplica);
                    return ranges;
                }
                extracts.add(extract);
                result.addExtracts(extract.content.createInfo(0));
            }
            results.add(result.build());
        }
        return results;
    }

    /** One scan of the input, which for a source includes a second read from the store. */
    private final class Count {
        private final LongConsumer listener;
        private SimulatedStore.@Nullable Request storeRequest;
        private int pendingStepCount = 1;

        Count(LongConsumer listener) {
            this.listener = listener;
        }

        void startCount(double timeoutSeconds) {
            double scanSeconds = task.computeScanSeconds();
            double elapsedSeconds =
                    worker.machine.addThreadWork(Math.min(scanSeconds, timeoutSeconds));
            worker.scheduleAfter(timeoutSeconds, () -> finishStep(false));
            worker.scheduleAfter(elapsedSeconds, () -> finishStep(scanSeconds < timeoutSeconds));
            if (task.stage.profile.sourceBytes() > 0) {
                pendingStepCount++;
                storeRequest =
                        cluster.store.startRequest(
                                worker,
                                cluster.store.inputCap.getShard(task.partitionIndex),
                                task.inputBytes,
                                isSuccess -> {
                                    storeRequest = null;
                                    finishStep(isSuccess);
                                });
            }
        }

        private void finishStep(boolean isSuccess) {
            if (pendingStepCount == 0) {
                return;
            }
            pendingStepCount = isSuccess ? pendingStepCount - 1 : 0;
            if (pendingStepCount == 0) {
                if (storeRequest != null) {
                    storeRequest.cancelRequest();
                }
                listener.accept(isSuccess ? items.itemCount : 0);
            }
        }
    }
}
