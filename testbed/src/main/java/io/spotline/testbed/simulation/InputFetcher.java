package io.spotline.testbed.simulation;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.testbed.simulation.TaskAttempt.Phase;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Fetches the inputs of one worker's attempts, and waits for unavailable partitions. */
final class InputFetcher {
    private static final double SUMMARY_BYTES = 1024;
    static final double FETCH_RETRY_SECONDS = 0.5;

    private final SimulatedCluster cluster;
    private final SimulatedWorker worker;
    private final Consumer<TaskAttempt> onInputsFetched;

    InputFetcher(
            SimulatedCluster cluster,
            SimulatedWorker worker,
            Consumer<TaskAttempt> onInputsFetched) {
        this.cluster = cluster;
        this.worker = worker;
        this.onInputsFetched = onInputsFetched;
    }

    /** Fetches the ranges in {@code attempt.spec} concurrently. */
    void startFetches(TaskAttempt attempt) {
        Runnable onCompletion =
                () -> {
                    if (--attempt.pendingFetchCount == 0) {
                        attempt.fetchEndMicros = cluster.clock.getNowMicros();
                        completeInputs(attempt);
                    }
                };
        attempt.pendingFetchCount = 1;
        for (int inputIndex = 0; inputIndex < attempt.spec.getInputsCount(); inputIndex++) {
            if (needsHolders(attempt, inputIndex)) {
                attempt.pendingFetchCount++;
                startFetch(attempt, inputIndex, onCompletion);
            }
        }
        for (LocationUpdate extract : attempt.spec.getExtractsList()) {
            attempt.pendingFetchCount++;
            attempt.pieceFetches.add(new PieceFetch(cluster, worker, extract, onCompletion));
            attempt.pieceFetches.getLast().requestPieces();
        }
        worker.scheduleAfter(0, onCompletion);
    }

    /** Throws {@link InvariantViolationException} if an unfinished fetch has no location table. */
    void checkLocationTables(TaskAttempt attempt) {
        for (int index = attempt.inputIndex; index < attempt.spec.getInputsCount(); index++) {
            if (attempt.needsInputs() && needsHolders(attempt, index)) {
                worker.inputs.getTable(attempt.partition.stage.getInputStage(attempt.spec, index));
            }
        }
    }

    private static InputKind getInputKind(TaskAttempt attempt, int inputIndex) {
        return attempt.partition.stage.profile.inputs().get(inputIndex).getKind();
    }

    private boolean needsHolders(TaskAttempt attempt, int inputIndex) {
        if (inputIndex < attempt.spec.getExtractsCount()) {
            return false;
        }
        InputRange range = attempt.spec.getInputs(inputIndex);
        return getInputKind(attempt, inputIndex) == InputKind.INPUT_KIND_BROADCAST
                ? !worker.inputs.isBroadcastCached(
                        attempt.partition.stage.getInputStage(attempt.spec, inputIndex))
                : range.getFirstPartition() < range.getEndPartition();
    }

    private void startFetch(TaskAttempt attempt, int inputIndex, Runnable onCompletion) {
        SimulatedStage inputStage = attempt.partition.stage.getInputStage(attempt.spec, inputIndex);
        LocationTable table = worker.inputs.getTable(inputStage);
        StripeTable stripes = table.stripes;
        if (stripes != null && getInputKind(attempt, inputIndex) == InputKind.INPUT_KIND_SHUFFLE) {
            attempt.stripedInputs.set(inputIndex);
            new StripedFetch(cluster, worker, attempt, inputIndex, stripes, onCompletion)
                    .runRound();
            return;
        }
        InputRange range = attempt.spec.getInputs(inputIndex);
        switch (getInputKind(attempt, inputIndex)) {
            case INPUT_KIND_SHUFFLE, INPUT_KIND_ADDRESSED ->
                    table.shuffleHolders.startFetch(
                            worker,
                            inputStage.profile.storedBytes() * inputStage.computeFraction(range),
                            onCompletion);
            case INPUT_KIND_SUMMARY ->
                    table.shuffleHolders.startFetch(
                            worker, SUMMARY_BYTES * inputStage.partitions.length, onCompletion);
            case INPUT_KIND_BROADCAST ->
                    worker.scheduleAfter(fetchBroadcast(inputStage, table), onCompletion);
            case INPUT_KIND_NARROW, INPUT_KIND_CONDITION, UNRECOGNIZED ->
                    worker.scheduleAfter(
                            fetchPartitions(attempt, inputStage, table, range), onCompletion);
        }
    }

    /** Returns the fetch's seconds. Readers serve each other, so each sends what it receives. */
    private double fetchBroadcast(SimulatedStage inputStage, LocationTable table) {
        if (!worker.inputs.requestBroadcast(inputStage)) {
            // The attempt waits for the fetch that an earlier attempt has queued.
            return worker.machine.receiveFetch(0, 0);
        }
        double byteCount = inputStage.profile.storedBytes();
        List<SimulatedWorker> relays = worker.inputs.getBroadcastRelays(inputStage);
        Set<SimulatedWorker> sources = new LinkedHashSet<>();
        for (int row = 0; row < inputStage.partitions.length; row++) {
            SimulatedWorker relay = relays.isEmpty() ? worker : relays.get(row % relays.size());
            SimulatedWorker source = relay == worker ? table.getPrimaryHolder(row) : relay;
            if (source != null && source != worker && source.isResponsive()) {
                sources.add(source);
            }
        }
        double seconds = 0;
        for (SimulatedWorker source : sources) {
            seconds = Math.max(seconds, worker.machine.fetchFromPeer(source, 0));
        }
        return Math.max(
                seconds,
                Math.max(
                        worker.machine.serveFetch(byteCount, 0),
                        worker.machine.receiveFetch(byteCount, 0)));
    }

    /** Returns the seconds to fetch the partitions in {@code range} that are not local. */
    private double fetchPartitions(
            TaskAttempt attempt, SimulatedStage inputStage, LocationTable table, InputRange range) {
        double maxSeconds = 0;
        for (int index = inputStage.findFirstRow(range.getFirstPartition());
                index < inputStage.findFirstRow(range.getEndPartition());
                index++) {
            SimulatedPartition partition = inputStage.files[index];
            if (worker.disk.findReplica(partition) != null) {
                continue;
            }
            double byteCount =
                    attempt.spec.hasRange()
                            ? cluster.sampling.scaleRangeBytes((double) partition.storedBytes)
                            : (double) partition.storedBytes;
            SimulatedWorker holder = table.getPrimaryHolder(index);
            maxSeconds =
                    Math.max(
                            maxSeconds,
                            holder != null && holder.isResponsive()
                                    ? worker.machine.fetchFromPeer(holder, byteCount)
                                    : worker.machine.receiveFetch(byteCount, 1));
        }
        return maxSeconds;
    }

    private void completeInputs(TaskAttempt attempt) {
        if (!attempt.needsInputs()) {
            return;
        }
        for (; attempt.inputIndex < attempt.spec.getInputsCount(); attempt.inputIndex++) {
            if (!needsHolders(attempt, attempt.inputIndex)
                    || attempt.stripedInputs.get(attempt.inputIndex)) {
                continue;
            }
            SimulatedStage inputStage =
                    attempt.partition.stage.getInputStage(attempt.spec, attempt.inputIndex);
            InputRange range = attempt.spec.getInputs(attempt.inputIndex);
            LocationTable table = worker.inputs.getTable(inputStage);
            if (cluster.hasPrivateTables) {
                worker.inputs.probeHolders(inputStage, range);
            }
            if (table.isBlocked(range, attempt.fetchEndMicros)) {
                attempt.phase = Phase.BLOCKED;
                Runnable retry = () -> completeInputs(attempt);
                if (cluster.hasPrivateTables) {
                    worker.scheduleAfter(FETCH_RETRY_SECONDS, retry);
                } else {
                    table.addWaiter(
                            range, attempt.fetchEndMicros, () -> worker.runWhenResponsive(retry));
                }
                return;
            }
            if (getInputKind(attempt, attempt.inputIndex) == InputKind.INPUT_KIND_BROADCAST) {
                worker.inputs.cacheBroadcast(inputStage);
            }
        }
        onInputsFetched.accept(attempt);
    }
}
