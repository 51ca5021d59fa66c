package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Source;
import io.spotline.scheduler.PolicyKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The task of a committed file's first split reads the whole file to verify it. */
class InputVerificationTest {
    private static final int TASK_COUNT = 32;
    private static final long SPLIT_BYTES = 4 << 20;
    private static final long SPLIT_MICROS = 1_000_000;

    @Test
    void startsNoSecondAttemptDuringVerification() {
        assertThat(countAttemptsAfter(TASK_COUNT / 2, SPLIT_BYTES)).isEqualTo(1);
    }

    @Test
    void startsASecondAttemptIfTheVerificationIsSlow() {
        assertThat(countAttemptsAfter(TASK_COUNT, SPLIT_BYTES)).isEqualTo(2);
    }

    /** These splits take their time for computing, since they have few bytes to read. */
    @Test
    void allowsLittleTimeForTheVerificationOfASmallFile() {
        assertThat(countAttemptsAfter(TASK_COUNT / 2, 1024)).isEqualTo(2);
    }

    /** Returns the attempts of the first split after the time of {@code totalSplitCount} splits. */
    private static int countAttemptsAfter(int totalSplitCount, long splitBytes) {
        ScriptedCluster cluster = new ScriptedCluster();
        cluster.addWorker(1, TASK_COUNT / 2);
        cluster.addWorker(2, TASK_COUNT / 2);
        cluster.commitRecord(createSubmission(splitBytes));
        cluster.advanceTime(SPLIT_MICROS);
        List.copyOf(cluster.leases).stream()
                .filter(lease -> lease.task().getSplits(0).getStartOffset() > 0)
                .forEach(lease -> cluster.finishTask(lease, 1));

        for (int splitCount = 1; splitCount < totalSplitCount; splitCount++) {
            cluster.advanceTime(SPLIT_MICROS);
        }

        return cluster.leases.size();
    }

    private static MetadataRecord.Builder createSubmission(long splitBytes) {
        ScriptedCluster template = new ScriptedCluster();
        template.submitChain(1, TASK_COUNT, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        MetadataRecord.Builder record =
                template.records.stream()
                        .filter(MetadataRecord::hasJobSubmitted)
                        .findFirst()
                        .orElseThrow()
                        .toBuilder();
        Source.Builder source =
                record.getJobSubmittedBuilder()
                        .getGraphBuilder()
                        .getStagesBuilder(0)
                        .getSourceBuilder()
                        .clearTasks();
        for (int index = 0; index < TASK_COUNT; index++) {
            source.addTasksBuilder()
                    .setEstimatedBytes(splitBytes)
                    .addSplitsBuilder()
                    .setUri("s3://bucket/output/rows/rows.txt")
                    .setDigest("01234567")
                    .setObjectLength(TASK_COUNT * splitBytes)
                    .setStartOffset(index * splitBytes)
                    .setEndOffset((index + 1) * splitBytes);
        }
        return record;
    }
}
