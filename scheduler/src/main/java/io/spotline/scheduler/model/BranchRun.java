package io.spotline.scheduler.model;

import io.spotline.plan.SourceTasks;
import io.spotline.protocol.message.Branch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The state of one branch, from its start. Only {@link JobBranches} changes its state. */
public final class BranchRun {
    public enum State {
        RUNNING,
        /** Its {@code branch_failed} record has been proposed. */
        FAILING,
        FAILED,
        COMPLETED,
        /**
         * A hit: it has only the stand-ins of its sinks and gathered stages; see {@link CacheHits}.
         */
        CACHED
    }

    public final ScatterRun scatter;

    /** Into {@code StageGraph.branches}. */
    public final int index;

    public final String name;

    /** The number of the job's branches that were started before this one. */
    final int startRank;

    /** The estimated uncompressed size of its sources. */
    final long sourceBytes;

    final List<StageRun> stages = new ArrayList<>();

    /**
     * Whether a new leader has yet to adopt its files. Until then it decides nothing about them.
     */
    public boolean isPostponed;

    State state = State.RUNNING;
    int completedStageCount;
    int rejectedRecordCount;

    /** The largest stored size of the stages that were in use at one time. */
    long peakBytes;

    BranchRun(ScatterRun scatter, int index, Branch plan, int startRank) {
        this.scatter = scatter;
        this.index = index;
        this.startRank = startRank;
        name = plan.getName();
        sourceBytes = estimateSourceBytes(plan);
    }

    static long estimateSourceBytes(Branch plan) {
        return plan.getSourcesList().stream().mapToLong(SourceTasks::sumEstimatedBytes).sum();
    }

    public boolean isExcluded() {
        return state == State.FAILING || state == State.FAILED;
    }

    public State getState() {
        return state;
    }

    /** Returns the stages in topological order. */
    public List<StageRun> getStages() {
        return Collections.unmodifiableList(stages);
    }

    public int getRejectedRecordCount() {
        return rejectedRecordCount;
    }

    public boolean isCached() {
        return state == State.CACHED;
    }
}
