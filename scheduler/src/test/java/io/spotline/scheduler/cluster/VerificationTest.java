package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_TASK;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_NARROW;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerificationTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void repeatsTaskOnFirstWorkerIfNoOtherCanRunIt() {
        cluster.verifiesDeterminism = true;
        startJob(2, 4);

        for (int round = 0; round < 100 && !cluster.isCommitDecided(); round++) {
            for (Lease lease : List.copyOf(cluster.leases)) {
                if (lease.workerId() == 2) {
                    cluster.failTask(lease, FAILURE_KIND_TASK, "cannot start [score]");
                } else {
                    cluster.finishTask(lease, 1);
                }
            }
            cluster.advanceTime(100_000);
        }

        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @Test
    void deletesAnUnverifiedResultInARegistration() {
        cluster.verifiesDeterminism = true;
        startJob(1, 1);
        PartitionKey key = cluster.leases.element().task().getKey();
        cluster.replaceLeader();

        cluster.registerWorker(
                cluster.createRegistration(1, 1)
                        .addJobIds(ScriptedCluster.JOB_ID)
                        .addPartitions(PartitionInfo.newBuilder().setKey(key).setDigest(1)));
        cluster.advanceTime(100 * ScriptedCluster.GRACE_MICROS);

        assertThat(cluster.deletedKeys).containsExactly(key);
        cluster.finishTask(1);
        cluster.finishTask(2);
        assertThat(cluster.findFailure().orElseThrow().getMessage()).contains("nondeterministic");
    }

    @Test
    void repeatsTwoTasksOfStageWithUnverifiedOperator() {
        cluster.hasUnverifiedOperator = true;
        startJob(2, 10);

        assertThat(finishAllTasks()).isEqualTo(12);
        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @Test
    void repeatsNoTaskOnSingleWorker() {
        cluster.hasUnverifiedOperator = true;
        startJob(1, 10);

        assertThat(finishAllTasks()).isEqualTo(10);
    }

    @Test
    void failsJobIfSampledTaskDiffersBetweenWorkers() {
        cluster.hasUnverifiedOperator = true;
        startJob(2, 10);

        while (!cluster.leases.isEmpty() && cluster.findFailure().isEmpty()) {
            Lease lease = cluster.leases.getFirst();
            cluster.finishTask(lease, lease.workerId());
        }

        assertThat(cluster.findFailure().orElseThrow().getMessage())
                .contains("operator0", "random seed");
    }

    private int finishAllTasks() {
        int attemptCount = 0;
        for (; !cluster.leases.isEmpty(); attemptCount++) {
            cluster.finishTask(1);
        }
        return attemptCount;
    }

    private void startJob(int workerCount, int taskCount) {
        for (int workerId = 1; workerId <= workerCount; workerId++) {
            cluster.addWorker(workerId, 1);
        }
        cluster.submitChain(1, taskCount, INPUT_KIND_NARROW, PolicyKind.LINEAGE);
    }
}
