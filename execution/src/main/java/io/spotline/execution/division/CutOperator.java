package io.spotline.execution.division;

import io.spotline.execution.operator.Operator;
import io.spotline.execution.task.RangeEnvironment;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.HeapSizes;
import io.spotline.plan.Positions;
import java.util.function.UnaryOperator;

/**
 * Passes a deep copy of each record across the cut, whether or not the task is divided. No code
 * behind the cut can therefore tell a piece's record from one of its own attempt. A record without
 * an equivalent copy, or beyond the {@link CopyBudget}, passes unchanged, and cannot come from a
 * piece.
 */
public final class CutOperator<T> extends Operator<T> {
    /** A job of an earlier release keeps its bytes, so it gets no copies, and has no pieces. */
    public static final int MIN_PLAN_VERSION = 4;

    private final TaskContext task;
    private final CopyBudget budget;
    private final boolean copiesAllRecords;
    private final HeapSizes.Estimator estimator;
    private final UnaryOperator<T> copier;
    private final Operator<T> output;

    public CutOperator(
            TaskContext task, Class<T> type, UnaryOperator<T> copier, Operator<T> output) {
        this.task = task;
        budget = CopyBudget.createBudget(task);
        copiesAllRecords = CopyBudget.admitsType(type);
        estimator = HeapSizes.getEstimator(type);
        this.copier = copier;
        this.output = output;
    }

    /** Makes the stage indivisible if {@code task} is below {@link #MIN_PLAN_VERSION}. */
    public static void checkPlanVersion(TaskContext task) {
        if (task.getPlanVersion() < MIN_PLAN_VERSION) {
            throw task.recordIndivisibility(
                    "an earlier release submitted the job, whose output could depend on the division");
        }
    }

    @Override
    public void emit(T record) {
        if (copiesAllRecords
                || budget.admitRecord(
                        record, estimator.estimateBytes(record, /* samplesLists= */ true))) {
            output.emit(copier.apply(record));
        } else if (budget.isExhausted() && isDivided()) {
            throw task.recordIndivisibility(budget.describeRefusal());
        } else {
            output.emit(record);
        }
    }

    private boolean isDivided() {
        RangeEnvironment range = task.getEnvironment().getRangeEnvironment();
        return range != null && range.getGate().getEndPosition() != Positions.END;
    }
}
