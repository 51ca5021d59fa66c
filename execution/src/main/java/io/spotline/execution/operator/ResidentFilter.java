package io.spotline.execution.operator;

import io.spotline.execution.task.TableBudget;
import io.spotline.execution.task.TaskContext;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * A filter of keys that counts in the {@link TableBudget}, which can evict it while no task uses
 * it. It decides the bytes of partitions and has no form on disk, so it is built even without room.
 */
final class ResidentFilter {
    private ResidentFilter() {}

    /** Returns the filter of the step's side input, which the task uses until its end. */
    static <T> T getFilter(
            OperatorContext context,
            Object definition,
            Supplier<T> buildFilter,
            ToLongFunction<T> countBytes) {
        TaskContext task = context.task();
        Supplier<TableBudget.Reservation<T>> buildResident =
                () -> {
                    T filter = buildFilter.get();
                    TableBudget.Reservation<T> reservation =
                            task.getEnvironment().getTableBudget().openReservation();
                    task.registerResource(reservation::endUse);
                    reservation.forceResize(countBytes.applyAsLong(filter));
                    reservation.setTable(filter);
                    return reservation;
                };
        while (true) {
            TableBudget.Reservation<T> reservation =
                    context.getSharedTable(definition, buildResident);
            T filter = reservation.beginUse();
            if (filter != null) {
                task.registerResource(reservation::endUse);
                return filter;
            }
        }
    }
}
