package io.spotline.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.Stage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiskReclaimerTest {
    @Test
    void spreadsDeletionOfLargeObsoleteStageOverIntervals() {
        SchedulerParts parts = new SchedulerParts(1, List.of());
        WorkerState worker = parts.fleet.addWorker(Registration.getDefaultInstance(), 0);
        JobRun job = new JobRun(1, JobSubmitted.getDefaultInstance(), 0);
        StageRun stage = new StageRun(job, 0, Stage.getDefaultInstance());
        stage.partitions =
                IntStream.range(0, DiskReclaimer.MAX_DELETIONS_PER_INTERVAL + 10)
                        .mapToObj(index -> new Partition(stage, index))
                        .toList();
        stage.partitions.forEach(partition -> parts.catalog.addHolder(partition, worker));

        parts.reclaimer.deleteObsoleteStages(job);
        parts.reclaimer.deleteObsoleteStages(job);
        assertThat(stage.holderCount).isEqualTo(10);

        parts.outbox.setNowMicros(DiskReclaimer.DELETION_INTERVAL_MICROS);
        parts.reclaimer.deleteObsoleteStages(job);
        assertThat(stage.holderCount).isZero();
        assertThat(job.obsoleteStages).isEmpty();
    }
}
