package io.spotline.scheduler.progress;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.WorkerState;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HeldPartitionsTest {
    @Test
    void matchesSetAfterRandomAdditionsAndRemovals() {
        CatalogFixture fixture = new CatalogFixture(20);
        WorkerState worker = fixture.worker;
        List<Partition> partitions = fixture.stage.partitions;
        Set<Partition> expectedPartitions = new HashSet<>();
        Random random = new Random(1);
        for (int step = 0; step < 10_000; step++) {
            Partition partition = partitions.get(random.nextInt(partitions.size()));
            if (random.nextBoolean()) {
                fixture.catalog.addHolder(partition, worker);
                expectedPartitions.add(partition);
            } else {
                fixture.catalog.removeHolder(partition, worker);
                expectedPartitions.remove(partition);
            }
            if (random.nextInt(30) == 0) {
                assertThat(worker.partitions)
                        .containsExactlyInAnyOrderElementsOf(expectedPartitions);
            }
        }
    }
}
