package io.spotline.worker.shuffle;

import io.spotline.plan.GridColumns;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.ReadPriority;
import io.spotline.protocol.message.SlowFetch;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Collects and verifies one range of buckets from a range of partitions. It keeps what it has,
 * tries another holder after any error, and waits without limit for a partition that has none. Only
 * a local disk error or a table with other digests fails it. While it waits it holds only memory,
 * which other fetches replace with spill files. Confined to the worker loop, and reference-counted.
 *
 * <p>This class owns the lifetime. {@link SliceAssigner} chooses holders, {@link RequestScheduler}
 * paces the requests, and {@link SliceLoader} stores and verifies the bytes.
 */
public final class InputFetch {
    private final LocationTable table;
    private final InputRange range;
    private final Mode mode;
    private final int firstAssignedIndex;
    private final RelaySelector relays;
    private final Progress progress = new Progress();
    private final SliceLoader loader;
    private final RequestScheduler requests;
    private final SliceAssigner assigner;
    private final List<InputSlice> slices = new ArrayList<>();
    private final List<Runnable> completionListeners = new ArrayList<>();
    private List<MemorySegment> segments = List.of();
    private @Nullable IOException failure;
    private ReadPriority priority;
    private int verifiedSliceCount;
    private int referenceCount = 1;
    private boolean isFinished;

    private enum Mode {
        DIRECT,
        SHUFFLE,
        BROADCAST
    }

    /** The stage has been computed again, and its files cannot be mixed with the earlier ones. */
    public static final class OutdatedTableException extends IOException {
        private static final long serialVersionUID = 1L;

        OutdatedTableException() {
            super("the digests of the input changed during its fetch");
        }
    }

    /** Starts the fetch. The caller owns the first reference. */
    public static InputFetch startFetch(
            FetchContext context, LocationTable table, InputRange range, ReadPriority priority) {
        return new InputFetch(context, table, range, priority, Mode.DIRECT).startRequests();
    }

    /** Starts the fetch of a SHUFFLE input, which reads stripes if the table has any. */
    public static InputFetch startShuffleFetch(
            FetchContext context, LocationTable table, InputRange range, ReadPriority priority) {
        return new InputFetch(context, table, range, priority, Mode.SHUFFLE).startRequests();
    }

    /** Starts the fetch of a range that many workers read; see {@link BroadcastRelay}. */
    public static InputFetch startBroadcastFetch(
            FetchContext context, LocationTable table, InputRange range, ReadPriority priority) {
        return new InputFetch(context, table, range, priority, Mode.BROADCAST).startRequests();
    }

    private InputFetch startRequests() {
        table.addFetch(this);
        resumeFetch();
        return this;
    }

    private InputFetch(
            FetchContext context,
            LocationTable table,
            InputRange range,
            ReadPriority priority,
            Mode mode) {
        this.mode = mode;
        boolean isBroadcast = mode == Mode.BROADCAST;
        this.priority = priority;
        this.table = table;
        this.range = range;
        // Each worker starts elsewhere, so that readers do not all prefer the same holders.
        firstAssignedIndex = isBroadcast ? 0 : (int) (context.workerId() >>> 33);
        loader =
                new SliceLoader(
                        context, progress, range.getEndPartition() - range.getFirstPartition());
        requests = new RequestScheduler(context, progress, loader, isBroadcast);
        relays = new RelaySelector(context, table);
        assigner = new SliceAssigner(context, table, relays, progress, loader, requests);
    }

    private boolean isAwaitingTable() {
        return slices.isEmpty() && range.getFirstPartition() < range.getEndPartition();
    }

    private void createSlices() {
        int columnCount =
                mode == Mode.SHUFFLE && range.getFirstBucket() < range.getEndBucket()
                        ? table.getColumnCount()
                        : 0;
        Map<InputSlice.Column, InputRange> rangesByColumn = cutRange(columnCount);
        int endRow = table.findFirstRow(range.getEndPartition());
        for (int row = table.findFirstRow(range.getFirstPartition()); row < endRow; row++) {
            for (Map.Entry<InputSlice.Column, InputRange> part : rangesByColumn.entrySet()) {
                slices.add(new InputSlice(table, part.getValue(), part.getKey(), row));
            }
        }
        relays.setSliceCount(slices.size());
        for (int index = 0; index < slices.size(); index++) {
            assigner.addSlice(
                    slices.get(Math.floorMod((long) firstAssignedIndex + index, slices.size())));
        }
    }

    private Map<InputSlice.Column, InputRange> cutRange(int columnCount) {
        if (columnCount == 0) {
            return Map.of(new InputSlice.Column(0, 0), range);
        }
        Map<InputSlice.Column, InputRange> rangesByColumn = new LinkedHashMap<>();
        for (int bucket = range.getFirstBucket(); bucket < range.getEndBucket(); ) {
            int column = GridColumns.findColumn(range.getBucketCount(), columnCount, bucket);
            int endBucket =
                    Math.min(
                            range.getEndBucket(),
                            GridColumns.computeFirstBucket(
                                    range.getBucketCount(), columnCount, column + 1));
            rangesByColumn.put(
                    new InputSlice.Column(column, columnCount),
                    range.toBuilder().setFirstBucket(bucket).setEndBucket(endBucket).build());
            bucket = endBucket;
        }
        return rangesByColumn;
    }

    /** Runs {@code listener} once the fetch has succeeded or failed, at once if it already has. */
    public void addCompletionListener(Runnable listener) {
        if (isFinished) {
            listener.run();
        } else {
            completionListeners.add(listener);
        }
    }

    public LocationTable getTable() {
        return table;
    }

    public @Nullable IOException getFailure() {
        return failure;
    }

    /** Returns the holder and the time of the longest finished request, without an attempt id. */
    public SlowFetch getLongestRequest() {
        return requests.getLongestRequest();
    }

    /** Returns one segment per slice, after success and while a reference remains. */
    public List<MemorySegment> getSegments() {
        return segments;
    }

    /** Returns the task of each segment, or null if each task has one segment. */
    public int @Nullable [] getSegmentTaskIndexes() {
        return slices.size() == range.getEndPartition() - range.getFirstPartition()
                ? null
                : slices.stream().mapToInt(slice -> slice.getId().partitionIndex()).toArray();
    }

    /**
     * Returns one attempt's share of the spill file. A shared fetch also has the job's reference.
     */
    public long getSpillBytesPerAttempt() {
        return loader.getSpillBytes() / Math.max(1, referenceCount - 1);
    }

    /** Gives the remaining requests {@code newPriority}, if that is more urgent. */
    public void raisePriority(ReadPriority newPriority) {
        if (newPriority.getNumber() < priority.getNumber()) {
            priority = newPriority;
            progress.continueFetch();
        }
    }

    public InputFetch retainFetch() {
        referenceCount++;
        return this;
    }

    /** Drops a reference. The last one cancels the fetch and frees its memory and spill file. */
    public void releaseFetch() {
        if (--referenceCount == 0) {
            isFinished = true;
            table.removeFetch(this);
            slices.forEach(InputSlice::withdrawOffer);
            loader.releaseBuffer();
        }
    }

    /** Assigns the slices that have no holder, sends requests, and detects completion. */
    void resumeFetch() {
        if (isAwaitingTable() && table.hasTask(range.getEndPartition() - 1)) {
            createSlices();
        }
        assigner.markAssignmentDue();
        progress.continueFetch();
    }

    void failAsOutdated() {
        if (!isAwaitingTable()) {
            finishFetch(new OutdatedTableException());
        }
    }

    private void finishFetch(@Nullable IOException cause) {
        if (!isFinished) {
            isFinished = true;
            failure = cause;
            if (cause != null) {
                slices.forEach(InputSlice::withdrawOffer);
            }
            table.removeFetch(this);
            completionListeners.forEach(Runnable::run);
            completionListeners.clear();
        }
    }

    private final class Progress implements FetchProgress {
        @Override
        public boolean isFinished() {
            return isFinished;
        }

        @Override
        public ReadPriority getPriority() {
            return priority;
        }

        @Override
        public void addVerifiedSlices(int sliceCount) {
            verifiedSliceCount += sliceCount;
        }

        @Override
        public void unassignSlice(InputSlice slice) {
            assigner.addSlice(slice);
        }

        @Override
        public boolean hasBetterHolder(InputSlice slice) {
            return assigner.hasBetterHolder(slice);
        }

        @Override
        public void setStripeMissing(InputSlice slice, boolean isMissing) {
            if (slice.readsStripe) {
                relays.setStripeMissing(slice, isMissing);
            }
        }

        @Override
        public void failFetch(IOException cause) {
            finishFetch(cause);
        }

        @Override
        public void continueFetch() {
            if (isFinished || isAwaitingTable()) {
                return;
            }
            assigner.assignSlicesIfDue();
            requests.sendRequests();
            if (verifiedSliceCount == slices.size()) {
                try {
                    segments = loader.getSegments(slices);
                    finishFetch(null);
                } catch (IOException e) {
                    finishFetch(e);
                }
            }
        }
    }
}
