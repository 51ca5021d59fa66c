package io.spotline.scheduler;

import io.spotline.protocol.StageLayouts;
import io.spotline.protocol.message.HeavyBucket;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.SourceTask;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageLayout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The state of one stage of a running job. */
final class StageRun {
    final JobRun job;
    final int index;
    final Stage plan;

    /** The size of the input that a source stage reads from the object store. */
    final long sourceBytes;

    /** Parallel to {@code plan.getInputsList()}. */
    final List<StageRun> inputs = new ArrayList<>();

    /** Has one element per edge, in stage order. */
    final List<StageRun> consumers = new ArrayList<>();

    /** The number of stages on the longest path to a sink. */
    int depth;

    // Progress. The layout and the partitions are empty until the stage is resolved.
    StageLayout layout = StageLayout.getDefaultInstance();
    List<StageLayouts.InputShape> inputShapes = List.of();
    List<Partition> partitions = List.of();
    List<Partition> partitionsByRank = List.of();
    boolean isResolutionProposed;
    boolean isCompletionProposed;
    boolean isCompleted;
    long startMicros;
    long endMicros;

    // Sums over the partitions that have a result.
    int resultCount;
    long rawBytes;
    long storedBytes;
    long computeMicros;
    long maxTaskMicros;
    long spilledBytes;
    final SortedMap<Integer, Long> heavyBytesByBucket = new TreeMap<>();
    int rebuiltCount;
    int restoredCount;

    /** The share of its slot time in which the mean task waited for the store. */
    double storeWaitShare;

    // Lineage.
    /** The number of consumers that wait for every partition. */
    int wideDemandCount;

    /** The number of partitions for which {@link Partition#demandsInputs} holds. */
    int demandingTaskCount;

    final BitSet missingIndexes = new BitSet();
    final BitSet runnableRanks = new BitSet();
    final BitSet restorableIndexes = new BitSet();
    final Set<Attempt> attempts = new LinkedHashSet<>();
    final LocalityDelay localityDelay = new LocalityDelay(this);

    // Protection.
    /** The number of consumer edges over which a rebuild could still read this stage. */
    int retentionCount;

    /** Whether this stage counts in the {@link #retentionCount} of its inputs. */
    boolean retainsInputs = true;

    int incompleteConsumerCount;

    /** The number of workers without a notice that should hold each partition; 0 to only keep. */
    int copyCount;

    /** The sum of the partitions' holder counts. */
    int holderCount;

    CheckpointState checkpointState = CheckpointState.NONE;
    boolean wasCheckpointSaved;
    long uploadedBytes;
    final StageRisk risk = new StageRisk();

    StageRun(JobRun job, int index, Stage plan) {
        this.job = job;
        this.index = index;
        this.plan = plan;
        sourceBytes =
                plan.getSource().getTasksList().stream().mapToLong(StageRun::sumSplitBytes).sum();
    }

    static long sumSplitBytes(SourceTask task) {
        return task.getSplitsList().stream()
                .mapToLong(split -> split.getEndOffset() - split.getStartOffset())
                .sum();
    }

    /** Returns the share of the tasks that have a result. */
    double getFinishedShare() {
        return resultCount == 0 ? 0 : (double) resultCount / partitions.size();
    }

    boolean isResolved() {
        return !partitions.isEmpty();
    }

    boolean isSink() {
        return plan.getOutputKind() == OutputKind.OUTPUT_KIND_SINK;
    }

    /** Returns whether the stage's tasks read or write the object store. */
    boolean usesStore() {
        return isSink() || !plan.getSource().getGlob().isEmpty();
    }

    boolean isNarrowInput(int inputIndex) {
        return plan.getInputs(inputIndex).getKind() == InputKind.INPUT_KIND_NARROW;
    }

    boolean hasNarrowInput() {
        for (int inputIndex = 0; inputIndex < inputs.size(); inputIndex++) {
            if (isNarrowInput(inputIndex)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether first runs of tasks still have to read this stage. */
    boolean isFrontier() {
        return incompleteConsumerCount > 0;
    }

    /** Returns whether a first run or a rebuild could still read this stage. */
    boolean isRetained() {
        return retentionCount > 0;
    }

    /** Returns whether a task of a consumer is running or waits to be leased. */
    boolean hasActiveReader() {
        for (StageRun consumer : consumers) {
            if (consumer.demandingTaskCount > 0 || !consumer.attempts.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    double sumNarrowInputBytes() {
        return IntStream.range(0, inputs.size())
                .filter(this::isNarrowInput)
                .mapToDouble(inputIndex -> inputs.get(inputIndex).estimateStoredBytes())
                .sum();
    }

    double getMeanTaskMicros() {
        return resultCount == 0 ? 0 : (double) computeMicros / resultCount;
    }

    /** Returns the stage's size, extrapolated from the partitions that have a result. */
    double estimateStoredBytes() {
        return resultCount == 0 ? 0 : (double) storedBytes / resultCount * partitions.size();
    }

    void addHeavyBuckets(List<HeavyBucket> buckets) {
        for (HeavyBucket bucket : buckets) {
            heavyBytesByBucket.merge(bucket.getBucketIndex(), bucket.getRawBytes(), Long::sum);
        }
    }

    List<HeavyBucket> listHeavyBuckets() {
        return heavyBytesByBucket.entrySet().stream()
                .map(
                        entry ->
                                HeavyBucket.newBuilder()
                                        .setBucketIndex(entry.getKey())
                                        .setRawBytes(entry.getValue())
                                        .build())
                .toList();
    }

    List<StageLayouts.InputShape> createInputShapes() {
        return inputs.stream()
                .map(
                        input ->
                                new StageLayouts.InputShape(
                                        input.layout, input.rawBytes, input.listHeavyBuckets()))
                .toList();
    }

    List<InputRange> computeInputRanges(Partition task) {
        return StageLayouts.computeInputRanges(plan, inputShapes, layout, task.index);
    }

    /** Returns the partitions that {@code task} reads over narrow edges. */
    List<Partition> findNarrowInputs(Partition task) {
        if (!hasNarrowInput()) {
            return List.of();
        }
        List<Partition> narrowInputs = new ArrayList<>(1);
        List<InputRange> ranges = computeInputRanges(task);
        for (int inputIndex = 0; inputIndex < inputs.size(); inputIndex++) {
            if (isNarrowInput(inputIndex)) {
                InputRange range = ranges.get(inputIndex);
                narrowInputs.addAll(
                        inputs.get(inputIndex)
                                .partitions
                                .subList(range.getFirstPartition(), range.getEndPartition()));
            }
        }
        return narrowInputs;
    }

    boolean isWideInputMissing() {
        for (int inputIndex = 0; inputIndex < inputs.size(); inputIndex++) {
            if (!isNarrowInput(inputIndex) && !inputs.get(inputIndex).missingIndexes.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    boolean isInputMissing(Partition task) {
        for (Partition input : findNarrowInputs(task)) {
            if (!input.isAvailable()) {
                return true;
            }
        }
        return isWideInputMissing();
    }

    @Override
    public String toString() {
        return "stage " + index + " (" + plan.getName() + ")";
    }
}
