package io.spotline.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.Stage;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeldPartitionsTest {
    @Test
    void matchesSetAfterRandomAdditionsAndRemovals() {
        SchedulerParts parts = new SchedulerParts(1, List.of());
        WorkerState worker = parts.fleet.addWorker(Registration.getDefaultInstance(), 0);
        StageRun stage =
                new StageRun(
                        new JobRun(1, JobSubmitted.getDefaultInstance(), 0),
                        0,
                        Stage.getDefaultInstance());
        List<Partition> partitions =
                IntStream.range(0, 20).mapToObj(index -> new Partition(stage, index)).toList();
        Set<Partition> expectedPartitions = new HashSet<>();
        Random random = new Random(1);
        for (int step = 0; step < 10_000; step++) {
            Partition partition = partitions.get(random.nextInt(partitions.size()));
            if (random.nextBoolean()) {
                parts.catalog.addHolder(partition, worker);
                expectedPartitions.add(partition);
            } else {
                parts.catalog.removeHolder(partition, worker);
                expectedPartitions.remove(partition);
            }
            if (random.nextInt(30) == 0) {
                assertThat(worker.partitions)
                        .containsExactlyInAnyOrderElementsOf(expectedPartitions);
            }
        }
    }
}
