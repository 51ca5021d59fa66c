package io.spotline.worker.job;

import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_ENVIRONMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.external.Dependencies;
import io.spotline.execution.external.DependencyDigester;
import io.spotline.execution.external.DependencyKey;
import io.spotline.protocol.message.DependencyChanges;
import io.spotline.protocol.message.DependencyCheck;
import io.spotline.protocol.message.DependencyRecord;
import io.spotline.protocol.message.DependencySummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DependencyComparisonTest {
    /** The record with the digest {@code index % recordCount} is that of each index. */
    private static DependencyCheck.Builder createCheck(int indexCount, int recordCount) {
        DependencyCheck.Builder check = DependencyCheck.newBuilder();
        for (int index = 0; index < indexCount; index++) {
            DependencySummary.Builder summary = DependencySummary.newBuilder();
            summary.addRecordIdsBuilder().setDigest(index % recordCount);
            check.putSummariesByStageIndex(index, summary.build());
        }
        return check;
    }

    private static DependencyDigester createDigester(long machineIndex) {
        return new DependencyDigester("", Map.of("MACHINE", Long.toString(machineIndex)));
    }

    @Test
    void readsDistinctRecordsOnceAndConcurrently() {
        Phaser barrier = new Phaser(4);

        DependencyChanges reply =
                new DependencyComparison(
                                createDigester(0),
                                _ -> {
                                    barrier.arriveAndAwaitAdvance();
                                    return Optional.of(DependencyRecord.getDefaultInstance());
                                })
                        .compareRecords(createCheck(8, 4).build());

        assertThat(reply.getConfirmedStageIndexesList()).hasSize(8);
        assertThat(barrier.getPhase()).isEqualTo(1);
    }

    @Test
    void laterWorkerReadsOnlyTheRecordsOfItsEnvironment() {
        DependencyCheck.Builder check = createCheck(3, 3);
        List<List<Long>> readsByMachine = new ArrayList<>();
        for (int machineIndex : List.of(9, 1)) {
            List<Long> reads = new CopyOnWriteArrayList<>();
            DependencyChanges reply =
                    new DependencyComparison(
                                    createDigester(machineIndex),
                                    id -> {
                                        reads.add(id.getDigest());
                                        return Optional.of(recordEnvironment(id.getDigest()));
                                    })
                            .compareRecords(check.build());
            assertThat(reply.getConfirmedStageIndexesList())
                    .isEqualTo(machineIndex == 1 ? List.of(1) : List.of());
            check.putAllEnvironmentDigestsByStageIndex(
                    reply.getEnvironmentDigestsByStageIndexMap());
            readsByMachine.add(reads);
        }

        assertThat(readsByMachine.getFirst()).hasSize(3);
        assertThat(readsByMachine.getLast()).containsExactly(1L);
    }

    private static DependencyRecord recordEnvironment(long machineIndex) {
        Dependencies dependencies = new Dependencies();
        createDigester(machineIndex)
                .addCurrentDigest(dependencies, new DependencyKey(DEPENDENCY_KIND_ENVIRONMENT, ""));
        return dependencies.createRecord();
    }
}
