package io.spotline.scheduler.model;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The order in which the stages of one job use the disks, once they have not fitted together. */
public final class DiskSchedule {
    /** A job that has switched to a later constant never returns to an earlier one. */
    public enum Order implements Comparator<StageRun> {
        /** All stages run as soon as their inputs exist. */
        CONCURRENT,
        /**
         * That of the first completions, in which the stages have fitted. Incomplete ones are last.
         */
        COMPLETION,
        /** That of the plan, which finishes one subgraph before it starts the next. */
        PLAN;

        @Override
        public int compare(StageRun left, StageRun right) {
            return Long.compare(getSortKey(left), getSortKey(right));
        }

        private long getSortKey(StageRun stage) {
            return switch (this) {
                case CONCURRENT -> 0;
                case COMPLETION ->
                        stage.isCompleted() ? stage.progress.completionIndex : Long.MAX_VALUE;
                case PLAN -> stage.sortKey;
            };
        }
    }

    public Order order = Order.CONCURRENT;

    /**
     * The first stage with pending work. Later ones in {@link #order} neither run nor are restored.
     * While that is {@code CONCURRENT}, this is updated only on full disks.
     */
    public @Nullable StageRun firstStage;

    public long firstStageSinceMicros;

    /** When a file of the job last exceeded a disk budget. */
    public long lastFullDiskMicros;
}
