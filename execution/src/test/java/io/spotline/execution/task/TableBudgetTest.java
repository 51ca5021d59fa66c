package io.spotline.execution.task;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TableBudgetTest {
    /** Has 100 bytes for tables. */
    private final TableBudget budget = new TableBudget(3, 50);

    @Test
    void evictsOnlyTheLeastRecentlyUsedTablesThatMakeRoom() {
        TableBudget.Reservation<String> used = addTable(40);
        TableBudget.Reservation<String> newer = addTable(30);
        TableBudget.Reservation<String> older = addTable(30);
        older.endUse();
        newer.endUse();
        TableBudget.Reservation<String> added = budget.openReservation();

        assertThat(added.tryResize(61, /* mayEvict= */ true)).isFalse();
        assertThat(added.tryResize(30, /* mayEvict= */ false)).isFalse();
        assertThat(older.isReleased()).isFalse();
        assertThat(added.tryResize(30, /* mayEvict= */ true)).isTrue();

        assertThat(older.beginUse()).isNull();
        assertThat(newer.beginUse()).isEqualTo("table");
        assertThat(used.beginUse()).isEqualTo("table");
    }

    @Test
    void evictsAllUnusedTablesForAFilterThatExceedsTheLimit() {
        TableBudget.Reservation<String> used = addTable(60);
        TableBudget.Reservation<String> unused = addTable(30);
        unused.endUse();

        budget.openReservation().forceResize(10);
        assertThat(unused.isReleased()).isFalse();
        budget.openReservation().forceResize(50);

        assertThat(unused.isReleased()).isTrue();
        assertThat(used.beginUse()).isEqualTo("table");
        assertThat(budget.openReservation().tryResize(1, /* mayEvict= */ true)).isFalse();
    }

    @Test
    void countsAReleasedTableUntilItsLastUseEnds() {
        TableBudget.Reservation<String> table = addTable(100);
        TableBudget.Reservation<String> added = budget.openReservation();

        table.releaseTable();
        assertThat(added.tryResize(1, /* mayEvict= */ true)).isFalse();
        table.endUse();

        assertThat(added.tryResize(100, /* mayEvict= */ false)).isTrue();
    }

    @Test
    void buildsAnEvictedTableWithTheFunctionForRebuilds() {
        BroadcastCache cache = new BroadcastCache();
        BroadcastCache.Releasable evicted =
                new BroadcastCache.Releasable() {
                    @Override
                    public void releaseResources() {}

                    @Override
                    public boolean isReleased() {
                        return true;
                    }
                };

        assertThat(cache.<Object>getTable(0, "key", () -> evicted, () -> "rebuilt"))
                .isSameAs(evicted);
        assertThat(cache.<Object>getTable(0, "key", () -> evicted, () -> "rebuilt"))
                .isEqualTo("rebuilt");
    }

    private TableBudget.Reservation<String> addTable(long byteCount) {
        TableBudget.Reservation<String> reservation = budget.openReservation();
        assertThat(reservation.tryResize(byteCount, /* mayEvict= */ false)).isTrue();
        reservation.setTable("table");
        return reservation;
    }
}
