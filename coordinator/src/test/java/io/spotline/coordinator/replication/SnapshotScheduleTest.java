package io.spotline.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SnapshotScheduleTest {
    private final SnapshotSchedule schedule = new SnapshotSchedule();

    @Test
    void postponesNoSmallSnapshot() {
        schedule.recordSnapshot(1 << 20);

        assertThat(schedule.isSnapshotDue()).isTrue();
    }

    @Test
    void postponesALargeSnapshotUntilTheLogHasHalfOfItsSize() {
        schedule.recordSnapshot(100 << 20);
        schedule.recordEntry(49 << 20);
        assertThat(schedule.isSnapshotDue()).isFalse();

        schedule.recordEntry(1 << 20);
        assertThat(schedule.isSnapshotDue()).isTrue();
    }
}
