package io.spotline.execution.task;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The immutable tables that a job's tasks have built from broadcast inputs. Thread-safe. */
public final class BroadcastCache {
    /** A table that holds something which the garbage collector does not free. */
    public interface Releasable {
        void releaseResources();

        /** Returns whether the table has been released or evicted, and must be built again. */
        default boolean isReleased() {
            return false;
        }
    }

    /** A table on disk, whose readers verify it. */
    public interface Verified {
        /** Returns whether a reader has found damage, so that the table must be built again. */
        boolean isDamaged();
    }

    private record TableKey(int stageIndex, Object definition) {}

    private static final class Slot {
        final ReentrantLock lock = new ReentrantLock();
        volatile @Nullable Object table;
    }

    private final Map<TableKey, Slot> slots = new ConcurrentHashMap<>();

    /**
     * Returns the table that {@code definition} derives from the output of {@code stageIndex}. One
     * caller builds it while the others wait; if that caller fails, the next one builds it.
     */
    public <T> T getTable(int stageIndex, Object definition, Supplier<T> buildTable) {
        return getTable(stageIndex, definition, buildTable, buildTable);
    }

    /** Calls {@code rebuildTable} instead if the table has been evicted. */
    @SuppressWarnings("unchecked")
    public <T> T getTable(
            int stageIndex, Object definition, Supplier<T> buildTable, Supplier<T> rebuildTable) {
        Slot slot = slots.computeIfAbsent(new TableKey(stageIndex, definition), _ -> new Slot());
        slot.lock.lock();
        try {
            if (slot.table instanceof Verified table && table.isDamaged()) {
                slot.table = null;
                if (table instanceof Releasable releasable) {
                    releasable.releaseResources();
                }
            }
            if (slot.table == null) {
                slot.table = buildTable.get();
            } else if (slot.table instanceof Releasable table && table.isReleased()) {
                slot.table = rebuildTable.get();
            }
            return (T) slot.table;
        } finally {
            slot.lock.unlock();
        }
    }

    public void releaseTables(int stageIndex) {
        slots.keySet().stream()
                .filter(key -> key.stageIndex() == stageIndex)
                .forEach(this::releaseTable);
    }

    public void releaseTablesOf(Object definition) {
        slots.keySet().stream()
                .filter(key -> key.definition().equals(definition))
                .forEach(this::releaseTable);
    }

    public void releaseAllTables() {
        slots.keySet().forEach(this::releaseTable);
    }

    private void releaseTable(TableKey key) {
        Slot slot = slots.remove(key);
        if (slot != null && slot.table instanceof Releasable table) {
            table.releaseResources();
        }
    }
}
