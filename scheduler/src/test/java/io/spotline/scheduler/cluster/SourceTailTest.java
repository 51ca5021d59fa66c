package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One of 60 warm workers has the last two tasks of a source, whose other tasks took 2 s. */
class SourceTailTest {
    private static final long TASK_MICROS = 2_000_000;

    private final ScriptedCluster cluster = new ScriptedCluster();

    private List<Lease> finishOtherTasks() {
        cluster.computeMicros = TASK_MICROS;
        cluster.setS3Source(4_000_000);
        LongStream.rangeClosed(1, 60).forEach(workerId -> cluster.addWorker(workerId, 1));
        cluster.advanceTime(30_000_000);
        cluster.submitChain(2, 180, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        // The first wave has one read per slot.
        while (listFirstWorkerLeases().size() < 2) {
            finishOtherTask();
        }
        cluster.advanceTime(10_000_000);
        while (cluster.leases.size() > 2) {
            finishOtherTask();
        }
        List<Lease> lastLeases = listFirstWorkerLeases();
        assertThat(lastLeases).hasSize(2);
        return lastLeases;
    }

    private List<Lease> listFirstWorkerLeases() {
        return cluster.leases.stream().filter(lease -> lease.workerId() == 1).toList();
    }

    private void finishOtherTask() {
        cluster.finishTask(
                cluster.leases.stream()
                        .filter(lease -> lease.workerId() != 1)
                        .findFirst()
                        .orElseThrow(),
                1);
    }

    private List<Integer> listLeasedTasksAfter(long micros) {
        cluster.advanceTime(micros);
        return cluster.leases.stream()
                .map(lease -> lease.task().getKey().getPartitionIndex())
                .toList();
    }

    @Test
    void duplicatesTheQueuedTaskAndThenTheSlowOneBeforeIt() {
        List<Lease> leases = finishOtherTasks();
        int runningIndex = leases.getFirst().task().getKey().getPartitionIndex();
        int queuedIndex = leases.getLast().task().getKey().getPartitionIndex();

        cluster.startTask(leases.getFirst());

        assertThat(listLeasedTasksAfter(300_000)).containsExactly(runningIndex, queuedIndex);
        assertThat(listLeasedTasksAfter(TASK_MICROS))
                .containsExactly(runningIndex, queuedIndex, queuedIndex);
        assertThat(listLeasedTasksAfter(300_000))
                .containsExactly(runningIndex, queuedIndex, queuedIndex, runningIndex);
    }

    @Test
    void duplicatesNoTaskThatWaitsForTheStore() {
        List<Lease> leases = finishOtherTasks();

        cluster.advanceTime(2 * TASK_MICROS);

        assertThat(cluster.leases).containsExactlyElementsOf(leases);
    }
}
