package io.spotline.execution.shuffle;

import io.spotline.execution.task.SegmentReader;
import io.spotline.execution.task.SpillFile;
import io.spotline.execution.task.TaskContext;
import java.util.List;
import java.util.PriorityQueue;

/** Merges sorted runs into groups. Ties go to the earlier run, which keeps the sort stable. */
final class RunMerger {
    private static final class Run {
        final BlockCursor cursor;
        final int runIndex;
        long prefix;

        Run(BlockCursor cursor, int runIndex) {
            this.cursor = cursor;
            this.runIndex = runIndex;
        }
    }

    private final TaskContext context;
    private final EntryGroup group;
    private final EntryBatch batch;
    private final long budgetBytes;
    private final PriorityQueue<Run> runs = new PriorityQueue<>(this::compareRuns);

    /** Each group is copied to {@code batch}, up to {@code budgetBytes}. */
    RunMerger(
            TaskContext context,
            EntryGroup group,
            EntryBatch batch,
            long budgetBytes,
            List<SegmentReader> segments) {
        this.context = context;
        this.group = group;
        this.batch = batch;
        this.budgetBytes = budgetBytes;
        for (int runIndex = 0; runIndex < segments.size(); runIndex++) {
            advanceRun(new Run(new BlockCursor(segments.get(runIndex)), runIndex));
        }
    }

    boolean nextGroup() {
        if (group.spillFile != null) {
            group.spillFile.close();
        }
        batch.clearEntries();
        if (runs.isEmpty()) {
            return false;
        }
        SpillFile spillFile = null;
        do {
            Run run = runs.remove();
            BlockCursor entry = run.cursor;
            if (batch.getUsedBytes() <= budgetBytes) {
                batch.addEntry(entry.getData(), entry.getEntryOffset(), entry.getEntryLength());
                batch.exposeAsGroup();
            } else {
                spillFile = spillFile != null ? spillFile : new SpillFile(context);
                spillFile.appendRecords(
                        0, entry.getData(), entry.getEntryOffset(), entry.getEntryLength());
            }
            advanceRun(run);
        } while (!runs.isEmpty() && hasGroupKey(runs.element().cursor));
        if (spillFile != null) {
            spillFile.endRun();
            group.spillFile = spillFile;
        }
        return true;
    }

    /** Appends all entries to {@code file} as one run. */
    void writeRun(SpillFile file) {
        for (Run run; (run = runs.poll()) != null; advanceRun(run)) {
            BlockCursor entry = run.cursor;
            file.appendRecords(0, entry.getData(), entry.getEntryOffset(), entry.getEntryLength());
        }
        file.endRun();
    }

    private boolean hasGroupKey(BlockCursor entry) {
        return group.layout.hasEqualKeys(group.data, 0, entry.getData(), entry.getEntryOffset());
    }

    private void advanceRun(Run run) {
        if (run.cursor.nextEntry()) {
            run.prefix = group.layout.readPrefix(run.cursor.getData(), run.cursor.getEntryOffset());
            runs.add(run);
        }
    }

    private int compareRuns(Run left, Run right) {
        if (left.prefix != right.prefix) {
            return Long.compare(left.prefix, right.prefix);
        }
        int comparison =
                group.layout.compareAfterPrefix(
                        left.cursor.getData(),
                        left.cursor.getEntryOffset(),
                        right.cursor.getData(),
                        right.cursor.getEntryOffset());
        return comparison != 0 ? comparison : Integer.compare(left.runIndex, right.runIndex);
    }
}
