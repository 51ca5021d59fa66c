package io.spotline.scheduler.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.progress.CatalogFixture;
import org.junit.jupiter.api.Test;

class DiskReclaimerTest {
    @Test
    void spreadsDeletionOfLargeObsoleteStageOverIntervals() {
        CatalogFixture fixture = new CatalogFixture(DiskReclaimer.MAX_DELETIONS_PER_INTERVAL + 10);
        WorkerState worker = fixture.worker;
        StageRun stage = fixture.stage;
        JobRun job = stage.job;
        stage.partitions.forEach(partition -> fixture.catalog.addHolder(partition, worker));

        fixture.reclaimer.deleteObsoleteStages(job);
        fixture.reclaimer.deleteObsoleteStages(job);
        assertThat(stage.copies.holderCount).isEqualTo(10);

        fixture.outbox.setNowMicros(DiskReclaimer.DELETION_INTERVAL_MICROS);
        fixture.reclaimer.deleteObsoleteStages(job);
        assertThat(stage.copies.holderCount).isZero();
        assertThat(job.obsoleteStages).isEmpty();
    }
}
