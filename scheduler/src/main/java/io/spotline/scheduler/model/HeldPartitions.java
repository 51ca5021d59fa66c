package io.spotline.scheduler.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The partitions of one worker, in the order of their arrival. {@link Partition#holders} decides
 * membership, so an entry takes a tenth of the memory that it would in a linked hash set.
 */
public final class HeldPartitions implements Iterable<Partition> {
    private final WorkerState worker;

    /** Until a compaction, also has removed partitions, and duplicates of those added again. */
    private final List<Partition> entries = new ArrayList<>();

    private int staleEntryCount;

    HeldPartitions(WorkerState worker) {
        this.worker = worker;
    }

    /** Call after the worker has become a holder of {@code partition}. */
    void addPartition(Partition partition) {
        entries.add(partition);
    }

    /** Call after the worker has ceased to hold a partition. Takes amortized constant time. */
    void recordRemoval() {
        // A stale entry keeps the objects of an unloaded stage alive.
        if (8 * ++staleEntryCount > entries.size()) {
            compactEntries();
        }
    }

    void removeJob(JobRun job) {
        compactEntries();
        entries.removeIf(partition -> partition.stage.job == job);
    }

    @Override
    public Iterator<Partition> iterator() {
        compactEntries();
        return entries.iterator();
    }

    public Stream<Partition> stream() {
        compactEntries();
        return entries.stream();
    }

    private void compactEntries() {
        if (staleEntryCount == 0) {
            return;
        }
        int heldCount = entries.size() - staleEntryCount;
        staleEntryCount = 0;
        entries.removeIf(partition -> !partition.holders.contains(worker));
        if (entries.size() > heldCount) {
            Set<Partition> seenPartitions = new HashSet<>();
            entries.removeIf(partition -> !seenPartitions.add(partition));
        }
    }
}
