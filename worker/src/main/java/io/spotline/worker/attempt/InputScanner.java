package io.spotline.worker.attempt;

import io.spotline.execution.TaskFailedException;
import io.spotline.execution.division.AttemptDivider;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.ReleasedRange;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.concurrent.Cancellation;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.job.Outcome;
import io.spotline.worker.job.TaskFailures;
import io.spotline.worker.job.TaskServices;
import io.spotline.worker.job.WorkerJob;
import io.spotline.worker.shuffle.InputFetch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the input of an attempt a second time, beside its slot: to find its access points, or to
 * prepare a split. Confined to the worker loop.
 */
final class InputScanner implements AttemptDivider.Host {
    private static final Logger LOG = LoggerFactory.getLogger(InputScanner.class);

    private final TaskServices services;
    private final PartitionStore partitions;
    private final WorkerJob job;
    private final int initialAbortCount;
    private final TaskSpec spec;
    private final LoadedJob code;
    private final List<InputFetch> fetches;
    private final SourceInput source;
    private @Nullable AttemptEnvironment lastEnvironment;
    private volatile @Nullable Thread sourceThread;

    @FunctionalInterface
    private interface Scan<T> {
        Outcome.Step<T> createStep(AttemptEnvironment environment);
    }

    /** {@code fetches} is a live view, which is complete until the attempt has left its range. */
    InputScanner(
            TaskServices services,
            WorkerJob job,
            TaskSpec spec,
            LoadedJob code,
            List<InputFetch> fetches,
            SourceInput source) {
        this.source = source;
        this.services = services;
        this.job = job;
        initialAbortCount = job.getAbortCount();
        this.spec = spec;
        this.code = code;
        this.fetches = fetches;
        partitions = services.fetchContext().partitions();
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public void scheduleAction(Duration delay, Runnable action) {
        services.getLoop().scheduleAction(delay, action);
    }

    @Override
    public void reportEvent(WorkerEvent.Builder event) {
        services.events().reportEvent(event);
    }

    @Override
    public void countPositions(Duration timeout, LongConsumer listener) {
        Cancellation cancellation = new Cancellation();
        scheduleAction(timeout, cancellation::requestCancellation);
        this.<Long>runScan(
                cancellation,
                environment ->
                        () -> environment.runStep(() -> code.countPositions(spec, environment)),
                outcome ->
                        listener.accept(
                                outcome instanceof Outcome.Succeeded<Long>(Long count)
                                        ? count
                                        : 0));
    }

    /**
     * Finds the access points of the attempt's sequential split. The fetches must be complete, and
     * be those of the attempt's extracts.
     */
    void scanSource(Cancellation cancellation, Consumer<Outcome<Boolean>> listener) {
        int extractCount = fetches.size();
        runScan(
                cancellation,
                environment ->
                        () -> environment.runStep(() -> scanSource(environment, extractCount)),
                listener);
    }

    private boolean scanSource(AttemptEnvironment environment, int extractCount)
            throws TaskFailedException, IOException {
        sourceThread = Thread.currentThread();
        for (int index = 0; index < extractCount; index++) {
            Objects.requireNonNull(source.getSpool())
                    .addExtracts(environment.getInputSegments(index));
        }
        code.scanSource(spec, environment);
        return true;
    }

    /** Returns the thread of {@link #scanSource}, unless it waits for another scan. */
    @Nullable Thread findSourceThread() {
        LeaderScanRelay relay = source.getScanRelay();
        return relay != null && relay.isWaiting() ? null : sourceThread;
    }

    boolean pollActivity() {
        return lastEnvironment != null && lastEnvironment.pollActivity();
    }

    @Override
    public void extractInputs(List<ReleasedRange> ranges, Consumer<List<ReleasedRange>> listener) {
        List<PositionRange> positions = ranges.stream().map(ReleasedRange::getRange).toList();
        List<Path> files = new ArrayList<>();
        SourceSpool spool = source.getSpool();
        int inputCount = spool != null ? 1 : Positions.countExtractedInputs(job.getStage(spec));
        for (int count = inputCount * ranges.size(); count > 0; count--) {
            files.add(partitions.allocateFile(PartitionId.fromKey(spec.getKey())));
        }
        this.<List<PartitionInfo>>runScan(
                new Cancellation(),
                environment ->
                        () ->
                                spool != null
                                        ? spool.writeExtracts(files)
                                        : environment.runStep(
                                                () ->
                                                        code.extractInputs(
                                                                spec,
                                                                environment,
                                                                positions,
                                                                files)),
                outcome -> {
                    List<ReleasedRange> result = ranges;
                    if (outcome instanceof Outcome.Succeeded<List<PartitionInfo>>(var extracts)
                            && !job.isEnded()) {
                        result = storeExtracts(ranges, extracts, files);
                    } else {
                        deleteFiles(files);
                    }
                    listener.accept(result);
                });
    }

    private List<ReleasedRange> storeExtracts(
            List<ReleasedRange> ranges, List<PartitionInfo> extracts, List<Path> files) {
        List<ReleasedRange.Builder> results =
                ranges.stream().map(ReleasedRange::toBuilder).toList();
        List<PartitionId> storedIds = new ArrayList<>();
        try {
            for (int index = 0; index < extracts.size(); index++) {
                PartitionInfo extract =
                        partitions.addPiece(spec.getKey(), extracts.get(index), files.get(index));
                storedIds.add(PartitionId.fromKey(extract.getKey()));
                results.get(index % ranges.size()).addExtracts(extract);
            }
            return results.stream().map(ReleasedRange.Builder::build).toList();
        } catch (IOException e) {
            LOG.info(
                    "Cannot store the extracts of {}: {}",
                    PartitionId.fromKey(spec.getKey()),
                    e.getMessage());
            partitions.deletePartitions(storedIds);
            deleteFiles(files.subList(storedIds.size(), files.size()));
            return ranges;
        }
    }

    private void deleteFiles(List<Path> files) {
        services.getLoop().runBlocking(() -> files.forEach(DataDirectory::deleteTree));
    }

    private <T> void runScan(
            Cancellation cancellation, Scan<T> scan, Consumer<Outcome<T>> listener) {
        List<InputFetch> retained = fetches.stream().map(InputFetch::retainFetch).toList();
        job.addAttempt();
        SourceInput scanSource = new SourceInput(source);
        AttemptEnvironment environment =
                new AttemptEnvironment(
                        services,
                        job,
                        retained,
                        new AttemptSideFiles(services, job, spec),
                        scanSource,
                        partitions.allocateFile(PartitionId.fromKey(spec.getKey())),
                        cancellation,
                        null,
                        null);
        lastEnvironment = environment;
        job.getThreads()
                .startAction(
                        () -> {
                            Outcome<T> outcome =
                                    cancellation.runInterruptibly(
                                            () ->
                                                    Outcome.captureOutcome(
                                                            scan.createStep(environment)));
                            job.postResult(
                                    () -> {
                                        retained.forEach(InputFetch::releaseFetch);
                                        scanSource.releaseContent();
                                        listener.accept(
                                                job.getAbortCount() == initialAbortCount
                                                        ? outcome
                                                        : new Outcome.Failed<>(
                                                                TaskFailures.createFailure(
                                                                        FailureKind
                                                                                .FAILURE_KIND_CANCELLED,
                                                                        "the attempt was aborted")));
                                        job.removeAttempt();
                                    });
                        });
    }
}
