package io.spotline.execution.shuffle;

import io.spotline.execution.task.SegmentReader;
import io.spotline.execution.task.SpillFile;
import io.spotline.execution.task.TaskContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stable sort that spills runs beyond its share of the memory budget. Add entries, call {@link
 * #sortEntries}, and call {@link #nextGroup} until it returns false; the sorter is then empty.
 */
public final class EntrySorter {
    static final int DEFAULT_SORTER_COUNT = 2;
    private static final int MIN_MERGED_RUN_COUNT = 4;
    private static final int MAX_BATCH_BYTES = 1 << 30;

    private final TaskContext context;
    private final EntryGroup group;
    private final EntryBatch batch;
    private final long budgetBytes;
    private @Nullable SpillFile runFile;
    private @Nullable RunMerger merger;
    private int maxEntryBytes = 1;

    public EntrySorter(TaskContext context, EntryLayout layout) {
        this(context, layout, DEFAULT_SORTER_COUNT);
    }

    /** The task's {@code sorterCount} sorters share half of its memory budget. */
    public EntrySorter(TaskContext context, EntryLayout layout, int sorterCount) {
        this.context = context;
        this.group = new EntryGroup(layout);
        this.batch = new EntryBatch(context, group);
        this.budgetBytes =
                Math.clamp(
                        context.getEnvironment().getMemoryBudgetBytes() / 2 / sorterCount,
                        0,
                        MAX_BATCH_BYTES);
    }

    public EntryGroup getGroup() {
        return group;
    }

    public void addEntry(EntryBuilder entry) {
        spillIfFull();
        batch.addEntry(entry.getBuffer(), entry.getEntryOffset(), entry.getEntryLength());
    }

    void addBlock(SegmentReader segment) {
        spillIfFull();
        batch.addBlock(segment);
    }

    /** Returns whether more entries would fit both in {@code maxBytes} and in half the budget. */
    boolean hasCapacity(long maxBytes) {
        return runFile == null && batch.getUsedBytes() < Math.min(maxBytes, budgetBytes / 2);
    }

    public void sortEntries() {
        if (runFile == null) {
            batch.sortEntries();
        } else {
            spillRun(runFile);
            List<SegmentReader> runs = runFile.openRuns();
            // A merge holds at least one entry of each run.
            int maxRunCount =
                    Math.clamp(
                            budgetBytes / maxEntryBytes, MIN_MERGED_RUN_COUNT, Integer.MAX_VALUE);
            while (runs.size() > maxRunCount) {
                SpillFile mergedFile = new SpillFile(context);
                for (int index = 0; index < runs.size(); index += maxRunCount) {
                    List<SegmentReader> merged =
                            runs.subList(index, Math.min(runs.size(), index + maxRunCount));
                    new RunMerger(context, group, batch, budgetBytes, merged).writeRun(mergedFile);
                }
                runFile.close();
                runFile = mergedFile;
                runs = mergedFile.openRuns();
            }
            merger = new RunMerger(context, group, batch, budgetBytes, runs);
        }
    }

    /** Moves {@link #getGroup} to the next key. */
    public boolean nextGroup() {
        if (merger == null ? batch.nextGroup() : merger.nextGroup()) {
            return true;
        }
        clearEntries();
        return false;
    }

    /** Discards the entries, sorted or not. */
    public void clearEntries() {
        batch.clearEntries();
        if (runFile != null) {
            runFile.close();
            runFile = null;
            if (group.spillFile != null) {
                group.spillFile.close();
                group.spillFile = null;
            }
            merger = null;
        }
    }

    private void spillIfFull() {
        if (batch.getUsedBytes() > budgetBytes) {
            runFile = runFile != null ? runFile : new SpillFile(context);
            spillRun(runFile);
        }
    }

    private void spillRun(SpillFile file) {
        batch.sortEntries();
        while (batch.nextGroup()) {
            for (int index = group.startIndex; index < group.endIndex; index++) {
                int offset = (int) (group.references[index] & group.offsetMask);
                int length = EntryLayout.findEnd(group.data, offset) - offset;
                maxEntryBytes = Math.max(maxEntryBytes, length);
                file.appendRecords(0, group.data, offset, length);
            }
        }
        file.endRun();
        batch.clearEntries();
    }
}
