package io.spotline.execution.task;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Limits the heap of all lookup tables and join filters of a worker, over its tasks, stages and
 * jobs. A table that does not fit is mapped from disk, which affects no result. Thread-safe.
 */
public final class TableBudget {
    private final long limitBytes;

    /** Weak, so that a table that nobody releases cannot keep its job's classes loaded. */
    private final Set<Reservation<?>> reservations = Collections.newSetFromMap(new WeakHashMap<>());

    private long useCount;

    /**
     * On a worker, the slots' budgets add up to half of the heap, so tables get a further third.
     */
    public TableBudget(int slotCount, long slotBudgetBytes) {
        limitBytes = (long) (2.0 / 3 * slotCount * slotBudgetBytes);
    }

    /** Returns a reservation of 0 bytes. The caller must call {@link Reservation#endUse}. */
    public synchronized <T> Reservation<T> openReservation() {
        Reservation<T> reservation = new Reservation<>();
        reservations.add(reservation);
        return reservation;
    }

    /** The heap of one table, which counts until it is released and no task uses it. */
    public final class Reservation<T> implements BroadcastCache.Releasable {
        private @Nullable T table;
        private long reservedBytes;
        private int userCount = 1;
        private long lastUseIndex;
        private boolean hasOwner = true;

        private Reservation() {}

        /**
         * Sets the reserved size, and returns whether it fits. If {@code mayEvict}, unused tables
         * make room, the least recently used first.
         */
        public boolean tryResize(long byteCount, boolean mayEvict) {
            synchronized (TableBudget.this) {
                long excessBytes = sumBytes(reservations) - reservedBytes + byteCount - limitBytes;
                if (excessBytes > 0 && !(mayEvict && evictTables(excessBytes))) {
                    return false;
                }
                reservedBytes = byteCount;
                return true;
            }
        }

        /**
         * Sets the reserved size even above the limit, and evicts unused tables to approach that.
         */
        public void forceResize(long byteCount) {
            synchronized (TableBudget.this) {
                reservedBytes = byteCount;
                evictTables(
                        Math.min(
                                sumBytes(reservations) - limitBytes, sumBytes(listUnusedTables())));
            }
        }

        public void setTable(T table) {
            synchronized (TableBudget.this) {
                this.table = table;
            }
        }

        /** Returns null after the release. Otherwise the caller must call {@link #endUse}. */
        public @Nullable T beginUse() {
            synchronized (TableBudget.this) {
                if (table != null) {
                    userCount++;
                }
                return table;
            }
        }

        public void endUse() {
            synchronized (TableBudget.this) {
                userCount--;
                lastUseIndex = ++useCount;
                removeIfReleased();
            }
        }

        public void releaseTable() {
            synchronized (TableBudget.this) {
                hasOwner = false;
                removeIfReleased();
            }
        }

        @Override
        public void releaseResources() {
            releaseTable();
        }

        @Override
        public boolean isReleased() {
            synchronized (TableBudget.this) {
                return !hasOwner && userCount == 0;
            }
        }

        private void removeIfReleased() {
            if (isReleased()) {
                table = null;
                reservations.remove(this);
            }
        }
    }

    /** Evicts nothing if the unused tables have fewer than {@code byteCount} bytes. */
    private boolean evictTables(long byteCount) {
        List<Reservation<?>> unused = listUnusedTables();
        if (sumBytes(unused) < byteCount) {
            return false;
        }
        long evictedBytes = 0;
        for (int index = 0; evictedBytes < byteCount; index++) {
            evictedBytes += unused.get(index).reservedBytes;
            unused.get(index).releaseTable();
        }
        return true;
    }

    /** The least recently used one is first. */
    private List<Reservation<?>> listUnusedTables() {
        return reservations.stream()
                .filter(reservation -> reservation.userCount == 0)
                .sorted(Comparator.comparingLong(reservation -> reservation.lastUseIndex))
                .toList();
    }

    private static long sumBytes(Collection<Reservation<?>> reservations) {
        return reservations.stream().mapToLong(reservation -> reservation.reservedBytes).sum();
    }
}
