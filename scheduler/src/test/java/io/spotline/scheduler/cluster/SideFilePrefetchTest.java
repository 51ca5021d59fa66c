package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.SideFileOptions;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.SourceTask;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SideFilePrefetchTest {
    private static final int WORKER_COUNT = 4;
    private static final long LARGE_BYTES = 1 << 30;

    private final ScriptedCluster cluster = new ScriptedCluster();

    private Lease startSideFileSource(long byteCount, int readerCount) {
        for (long workerId = 1; workerId <= WORKER_COUNT; workerId++) {
            cluster.addWorker(workerId, 1);
        }
        cluster.graphEditor =
                graph -> {
                    Source.Builder source = graph.getStagesBuilder(0).getSourceBuilder();
                    source.setSideFiles(SideFileOptions.getDefaultInstance());
                    source.getTasksBuilder(0).addSplitsBuilder().setEndOffset(byteCount);
                    graph.getStagesBuilder(1)
                            .setFixedTaskCount(readerCount)
                            .getSourceBuilder()
                            .addAllTasks(
                                    Collections.nCopies(
                                            readerCount, SourceTask.getDefaultInstance()));
                };
        cluster.submitChain(2, 1, InputKind.INPUT_KIND_BROADCAST, PolicyKind.LINEAGE);
        Lease lease = cluster.leases.getFirst();
        cluster.startTask(lease);
        return lease;
    }

    private List<Long> listPrefetchersOfNextSecond() {
        cluster.messagesByWorkerId.clear();
        cluster.advanceTime(1_000_000);
        return cluster.messagesByWorkerId.entrySet().stream()
                .filter(
                        entry ->
                                entry.getValue().stream()
                                        .anyMatch(
                                                message ->
                                                        message.getPrefetchedSideFilesCount() > 0))
                .map(entry -> entry.getKey())
                .toList();
    }

    @Test
    void renewsThePrefetchesOfIdleWorkersUntilTheSourceHasEnded() {
        Lease lease = startSideFileSource(LARGE_BYTES, WORKER_COUNT);

        for (int secondIndex = 0; secondIndex < 2; secondIndex++) {
            assertThat(listPrefetchersOfNextSecond())
                    .hasSize(WORKER_COUNT - 1)
                    .doesNotContain(lease.workerId());
        }
        cluster.finishTask(1);

        assertThat(listPrefetchersOfNextSecond()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1000000, " + WORKER_COUNT, LARGE_BYTES + ", " + (WORKER_COUNT - 1)})
    void prefetchesNoSmallSetAndNoneThatFewTasksRead(long byteCount, int readerCount) {
        startSideFileSource(byteCount, readerCount);

        assertThat(listPrefetchersOfNextSecond()).isEmpty();
    }
}
