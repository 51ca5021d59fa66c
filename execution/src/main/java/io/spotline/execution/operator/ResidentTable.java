package io.spotline.execution.operator;

import io.spotline.execution.task.BroadcastCache;
import io.spotline.execution.task.TableBudget;
import io.spotline.execution.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** A table on the heap, which the {@link TableBudget} can evict while no task has a view. */
record ResidentTable<V>(TableBudget.Reservation<BroadcastTable<V>> reservation)
        implements BroadcastTable.Shared<V>, BroadcastCache.Releasable {
    @Override
    public @Nullable BroadcastTable<V> openView(TaskContext task) {
        BroadcastTable<V> table = reservation.beginUse();
        if (table != null) {
            task.registerResource(reservation::endUse);
        }
        return table;
    }

    @Override
    public void releaseResources() {
        reservation.releaseTable();
    }

    @Override
    public boolean isReleased() {
        return reservation.isReleased();
    }
}
