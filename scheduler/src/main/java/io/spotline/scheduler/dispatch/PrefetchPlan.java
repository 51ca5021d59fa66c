package io.spotline.scheduler.dispatch;

import io.spotline.protocol.StageLayouts;
import io.spotline.protocol.StageLayouts.InputShape;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.Prefetch;
import io.spotline.protocol.message.StageLayout;
import io.spotline.scheduler.lineage.LocationPublisher;
import io.spotline.scheduler.state.Outbox;
import io.spotline.scheduler.state.Partition;
import io.spotline.scheduler.state.StageRun;
import io.spotline.scheduler.state.WorkerState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The predicted layout of one unresolved stage, and its hints. The hinted workers learn of the
 * producers' results in a few rounds, because each round can cost a request per holder.
 */
final class PrefetchPlan {
    private static final int MAX_INPUT_COUNT = 8;

    /** A round must move this much per task for each request that it adds. */
    private static final double MIN_BYTES_PER_EXTRA_REQUEST = 256 << 10;

    /** The layout must be the same if the missing results are this much smaller or larger. */
    private static final double SIZE_TOLERANCE = 0.15;

    /** More table rows take the leader longer to send than the commit that the last round hides. */
    private static final long MAX_LAST_ROUND_ROW_COUNT = 200_000;

    final StageRun stage;
    private final LocationPublisher locations;
    private final Outbox outbox;
    private final Map<StageRun, Input> shuffleInputs = new LinkedHashMap<>();
    private final Map<WorkerState, List<Integer>> taskIndexesByWorker = new LinkedHashMap<>();

    /** Null until the first round. */
    private @Nullable StageLayout layout;

    private List<InputShape> shapes = List.of();
    private int hintCount;
    private int nextReviewMissingCount = Integer.MAX_VALUE;

    private static final class Input {
        final BitSet announcedIndexes = new BitSet();

        /** All announced rows, for a worker that gets its first hint; null if outdated. */
        @Nullable LocationUpdate table;
    }

    PrefetchPlan(StageRun stage, LocationPublisher locations, Outbox outbox) {
        this.stage = stage;
        this.locations = locations;
        this.outbox = outbox;
        for (int index = 0; index < stage.plan.getInputsCount(); index++) {
            if (isShuffle(index)) {
                shuffleInputs.put(getProducer(index), new Input());
            }
        }
    }

    /** A task with a narrow input belongs on its holder, and a conditional stage may never run. */
    static boolean canPrefetch(StageRun stage) {
        return !stage.isResolved()
                && !stage.isUnused()
                && stage.inputs.size() <= MAX_INPUT_COUNT
                && !stage.inputEdges.hasNarrowEdge()
                && !stage.job.submission.getDefinition().getVerifyDeterminism()
                && stage.inputs.stream().allMatch(StageRun::isResolved)
                && stage.plan.getInputsList().stream()
                        .anyMatch(input -> input.getKind() == InputKind.INPUT_KIND_SHUFFLE);
    }

    private StageRun getProducer(int inputIndex) {
        return stage.job.stages.get(stage.plan.getInputs(inputIndex).getStageIndex());
    }

    private boolean isShuffle(int inputIndex) {
        return stage.plan.getInputs(inputIndex).getKind() == InputKind.INPUT_KIND_SHUFFLE;
    }

    /** Announces the new results if that is worth its requests, and returns whether it did. */
    boolean startRoundIfDue(int workerCount) {
        int missingCount = 0;
        int newCount = 0;
        for (Map.Entry<StageRun, Input> entry : shuffleInputs.entrySet()) {
            StageRun input = entry.getKey();
            if (input.results.getFinishedFraction() < 0.5) {
                return false;
            }
            missingCount += input.partitions.size() - input.results.count;
            newCount += input.results.count - entry.getValue().announcedIndexes.cardinality();
        }
        // Each round at least halves what is unannounced.
        if (missingCount > nextReviewMissingCount || newCount < Math.max(1, missingCount)) {
            return false;
        }
        nextReviewMissingCount = missingCount - 1 - missingCount / 8;
        StageLayout prediction = predictLayout();
        if (prediction == null
                || (layout != null && !layout.equals(prediction))
                || (missingCount == 0
                        ? (long) newCount * workerCount > MAX_LAST_ROUND_ROW_COUNT
                        : !isRoundWorthItsRequests(prediction, missingCount))) {
            return false;
        }
        layout = prediction;
        shapes = extrapolateShapes(1);
        shuffleInputs.forEach(this::announceResults);
        return true;
    }

    private @Nullable StageLayout predictLayout() {
        StageLayout smallest =
                StageLayouts.chooseLayout(stage.plan, extrapolateShapes(1 - SIZE_TOLERANCE));
        StageLayout largest =
                StageLayouts.chooseLayout(stage.plan, extrapolateShapes(1 + SIZE_TOLERANCE));
        return smallest.equals(largest) ? smallest : null;
    }

    /** Takes each missing result to have {@code factor} times the mean size. */
    private List<InputShape> extrapolateShapes(double factor) {
        List<InputShape> extrapolated = new ArrayList<>();
        for (int index = 0; index < stage.plan.getInputsCount(); index++) {
            StageRun input = getProducer(index);
            double missingCount = input.partitions.size() - input.results.count;
            double growth = factor * missingCount / Math.max(1, input.results.count);
            extrapolated.add(
                    new InputShape(
                            input.layout,
                            input.results.rawBytes + (long) (growth * input.results.rawBytes),
                            input.results.listHeavyBuckets()));
        }
        return extrapolated;
    }

    /** A holder is asked again only if it gets one of the missing results. */
    private boolean isRoundWorthItsRequests(StageLayout prediction, int missingCount) {
        Set<WorkerState> holders = new HashSet<>();
        double byteCount = 0;
        for (StageRun input : shuffleInputs.keySet()) {
            for (Partition partition : listNewResults(input)) {
                byteCount += partition.storedBytes;
                if (!partition.holders.isEmpty()) {
                    holders.add(partition.holders.getFirst());
                }
            }
        }
        return byteCount / prediction.getTaskCount()
                >= MIN_BYTES_PER_EXTRA_REQUEST * Math.min(holders.size(), missingCount);
    }

    private List<Partition> listNewResults(StageRun input) {
        BitSet announcedIndexes = shuffleInputs.getOrDefault(input, new Input()).announcedIndexes;
        return input.partitions.stream()
                .filter(partition -> partition.hasResult && !announcedIndexes.get(partition.index))
                .toList();
    }

    private void announceResults(StageRun producer, Input input) {
        List<Partition> results = listNewResults(producer);
        if (results.isEmpty()) {
            return;
        }
        results.forEach(partition -> input.announcedIndexes.set(partition.index));
        input.table = null;
        if (!taskIndexesByWorker.isEmpty()) {
            LocationUpdate update = LocationPublisher.describeResults(producer, results);
            taskIndexesByWorker.keySet().forEach(worker -> sendRows(worker, producer, update));
        }
    }

    private void sendRows(WorkerState worker, StageRun producer, LocationUpdate update) {
        if (!worker.isRegistered) {
            return;
        }
        if (producer.isCompleted()) {
            locations.subscribeToStage(worker, producer);
        } else {
            outbox.getMessage(worker).addPartialLocations(update);
        }
    }

    boolean isPredicted(StageLayout resolvedLayout) {
        return resolvedLayout.equals(layout);
    }

    int getTaskCount() {
        return layout == null ? 0 : layout.getTaskCount();
    }

    boolean hasUnhintedTask() {
        return hintCount < getTaskCount();
    }

    int countHints(WorkerState worker) {
        return taskIndexesByWorker.getOrDefault(worker, List.of()).size();
    }

    /** Hints at most {@code maxCount} more tasks to {@code worker}. */
    void addHints(WorkerState worker, int maxCount) {
        for (int count = 0; count < maxCount && layout != null && hasUnhintedTask(); count++) {
            if (countHints(worker) == 0) {
                shuffleInputs.forEach((producer, input) -> sendTable(worker, producer, input));
            }
            taskIndexesByWorker.computeIfAbsent(worker, _ -> new ArrayList<>()).add(hintCount);
            List<InputRange> ranges =
                    StageLayouts.computeInputRanges(stage.plan, shapes, layout, hintCount++);
            for (int index = 0; index < ranges.size(); index++) {
                if (isShuffle(index)) {
                    StageRun producer = getProducer(index);
                    outbox.getMessage(worker)
                            .addPrefetches(
                                    Prefetch.newBuilder()
                                            .setConsumer(LocationPublisher.createKey(stage))
                                            .setInputIndex(index)
                                            .setRange(ranges.get(index))
                                            .setEstimatedBytes(
                                                    (long) producer.results.estimateStoredBytes()
                                                            / getTaskCount()));
                }
            }
        }
    }

    private void sendTable(WorkerState worker, StageRun producer, Input input) {
        if (input.table == null) {
            input.table =
                    LocationPublisher.describeResults(
                            producer,
                            input.announcedIndexes.stream()
                                    .mapToObj(producer.partitions::get)
                                    .toList());
        }
        sendRows(worker, producer, input.table);
    }

    void visitHints(ObjIntConsumer<WorkerState> visitor) {
        taskIndexesByWorker.forEach(
                (worker, taskIndexes) ->
                        taskIndexes.forEach(taskIndex -> visitor.accept(worker, taskIndex)));
    }

    /** Workers apply this after the leases of the same pass, which adopt their prefetches. */
    void dropHints() {
        for (WorkerState worker : taskIndexesByWorker.keySet()) {
            if (worker.isRegistered) {
                outbox.getMessage(worker).addDroppedPrefetches(LocationPublisher.createKey(stage));
            }
        }
    }
}
