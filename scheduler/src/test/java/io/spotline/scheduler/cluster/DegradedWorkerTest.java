package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static io.spotline.scheduler.cluster.ScriptedNetwork.FAST_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.CommandResources;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.SlowFetch;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Worker 1 has a slow link or disk, or only looks as if it had. */
class DegradedWorkerTest {
    private static final int WORKER_COUNT = 8;
    private static final long SLOW_BYTES_PER_SECOND = 200_000;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final ScriptedNetwork network = new ScriptedNetwork(cluster);

    @BeforeEach
    void addWorkers() {
        LongStream.rangeClosed(1, WORKER_COUNT).forEach(workerId -> cluster.addWorker(workerId, 1));
        cluster.advanceTime(30_000_000);
    }

    /** Starts every task of a new job but those of worker 1. */
    private void stallFirstWorker() {
        cluster.submitChain(2, WORKER_COUNT, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        List.copyOf(cluster.leases).stream()
                .filter(lease -> lease.workerId() != 1)
                .forEach(cluster::startTask);
    }

    private void setFirstWorkersRates(long receiveRate, long sendRate) {
        network.bytesPerSecond =
                (readerId, holderId) ->
                        readerId == 1
                                ? receiveRate
                                : holderId == 1 ? sendRate : FAST_BYTES_PER_SECOND;
    }

    private void quarantineFirstWorker() {
        setFirstWorkersRates(SLOW_BYTES_PER_SECOND, SLOW_BYTES_PER_SECOND);
        stallFirstWorker();
        network.advanceSeconds(9);
        assertThat(network.listQuarantinedIds()).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"downlink", "uplink", "disk"})
    void quarantinesTheWorkerUntilItPassesAProbe(String slowPart) {
        setFirstWorkersRates(
                slowPart.equals("downlink") ? SLOW_BYTES_PER_SECOND : FAST_BYTES_PER_SECOND,
                slowPart.equals("uplink") ? SLOW_BYTES_PER_SECOND : FAST_BYTES_PER_SECOND);
        network.isSilent = workerId -> workerId == 1 && slowPart.equals("disk");
        stallFirstWorker();

        network.advanceSeconds(9);
        for (int second = 0; second < 100; second++) {
            assertThat(network.listQuarantinedIds()).containsExactly(1L);
            assertThat(cluster.leases).noneMatch(lease -> lease.workerId() == 1);
            network.advanceSeconds(1);
        }
        setFirstWorkersRates(FAST_BYTES_PER_SECOND, FAST_BYTES_PER_SECOND);
        network.isSilent = _ -> false;
        network.advanceSeconds(14);

        assertThat(network.listQuarantinedIds()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"healthy", "slow network", "slow disks", "busy link", "one pause"})
    void keepsAWorkerThatIsNoWorseThanTheOthers(String condition) {
        switch (condition) {
            case "slow network" -> network.bytesPerSecond = (_, _) -> SLOW_BYTES_PER_SECOND;
            case "slow disks" -> network.isSilent = workerId -> workerId != WORKER_COUNT;
            case "busy link" -> {
                setFirstWorkersRates(SLOW_BYTES_PER_SECOND, SLOW_BYTES_PER_SECOND);
                network.totalBytesPerSecond = 12_000_000;
            }
            case "one pause" -> network.isSilent = workerId -> workerId == 1;
            default -> {}
        }
        stallFirstWorker();

        network.advanceSeconds(4);
        if (condition.equals("one pause")) {
            network.isSilent = _ -> false;
        }
        network.advanceSeconds(60);

        assertThat(network.everQuarantinedIds).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"50000000, 1, true", "1000, 1, true", "50000000, 600, false"})
    void rebuildsItsPartitionsUnlessTheLinkDeliversThemEarlier(
            long partitionBytes, long computeSeconds, boolean isRebuilt) {
        cluster.partitionBytes = partitionBytes;
        cluster.computeMicros = 1_000_000 * computeSeconds;
        cluster.submitChain(3, WORKER_COUNT, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.finishStagesBefore(1);
        setFirstWorkersRates(SLOW_BYTES_PER_SECOND, SLOW_BYTES_PER_SECOND);

        cluster.reportEvent(
                2, WorkerEvent.newBuilder().setSlowFetch(SlowFetch.newBuilder().setHolderId(1)));
        network.advanceSeconds(7);

        assertThat(network.listQuarantinedIds()).containsExactly(1L);
        assertThat(listSourceLeases()).hasSize(isRebuilt ? 1 : 0);
    }

    @Test
    void readmitsAWorkerOnlyIfTheOthersStayAsSlowAsItIs() {
        quarantineFirstWorker();
        network.advanceSeconds(25);
        network.bytesPerSecond = (_, _) -> SLOW_BYTES_PER_SECOND;

        network.advanceSeconds(10);
        assertThat(network.listQuarantinedIds()).containsExactly(1L);
        network.advanceSeconds(30);
        assertThat(network.listQuarantinedIds()).isEmpty();
    }

    @Test
    void readmitsAWorkerThatAnswersWhileNoOtherDoes() {
        quarantineFirstWorker();
        setFirstWorkersRates(FAST_BYTES_PER_SECOND, FAST_BYTES_PER_SECOND);
        network.isSilent = workerId -> workerId != 1;

        network.advanceSeconds(70);

        assertThat(network.listQuarantinedIds()).isEmpty();
    }

    @Test
    void readmitsTheOnlyWorkerThatHoldsACommand() {
        cluster.removeWorker(1);
        cluster.addWorker(1, 4);
        network.advanceSeconds(21);
        setFirstWorkersRates(SLOW_BYTES_PER_SECOND, SLOW_BYTES_PER_SECOND);
        network.reportFailure(2, 1);
        network.advanceSeconds(6);
        assertThat(network.listQuarantinedIds()).containsExactly(1L);

        cluster.resourcesByStageIndex.put(0, CommandResources.newBuilder().setCoreCount(4).build());
        cluster.submitChain(2, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        network.advanceSeconds(20);

        assertThat(cluster.leases).map(Lease::workerId).containsExactly(1L);
    }

    @Test
    void probesNoLinkOfAFleetWithoutSymptoms() {
        cluster.submitChain(2, WORKER_COUNT, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        List.copyOf(cluster.leases).forEach(cluster::startTask);

        for (int second = 0; second < 60; second += 5) {
            List.copyOf(cluster.leases).forEach(this::reportActivity);
            network.advanceSeconds(5);
        }

        assertThat(network.probedLinkCount).isZero();
    }

    private void reportActivity(Lease lease) {
        cluster.reportEvent(
                lease.workerId(),
                WorkerEvent.newBuilder().setActiveAttemptId(lease.task().getAttemptId()));
    }

    @Test
    void keepsAQuarantineAndItsDoublingAfterAReconnection() {
        quarantineFirstWorker();
        setFirstWorkersRates(FAST_BYTES_PER_SECOND, FAST_BYTES_PER_SECOND);

        cluster.removeWorker(1);
        cluster.addWorker(1, 1);
        network.advanceSeconds(25);
        assertThat(network.listQuarantinedIds()).containsExactly(1L);
        network.advanceSeconds(6);
        assertThat(network.listQuarantinedIds()).isEmpty();

        setFirstWorkersRates(SLOW_BYTES_PER_SECOND, SLOW_BYTES_PER_SECOND);
        network.reportFailure(2, 1);
        network.advanceSeconds(6);
        setFirstWorkersRates(FAST_BYTES_PER_SECOND, FAST_BYTES_PER_SECOND);
        network.advanceSeconds(50);
        assertThat(network.listQuarantinedIds()).containsExactly(1L);
    }

    @ParameterizedTest(name = "isRepaired={0}")
    @ValueSource(booleans = {true, false})
    void admitsANewProcessOnAQuarantinedMachineOnlyAfterAProbe(boolean isRepaired) {
        quarantineFirstWorker();
        network.isSilent = workerId -> workerId == 9 && !isRepaired;
        Registration.Builder registration = cluster.createRegistration(9, 1);
        registration.getPeerBuilder().setHost("host-1");

        cluster.removeWorker(1);
        cluster.registerWorker(registration);
        network.advanceSeconds(5);

        assertThat(network.listQuarantinedIds()).hasSize(isRepaired ? 0 : 1);
    }

    /** Leaves one task of a stage, whose other task has taken 1 ms. */
    private void leaveOneTask() {
        cluster.submitChain(2, 2, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.finishTask(cluster.leases.getLast(), 1);
    }

    private List<Lease> listSourceLeases() {
        return cluster.leases.stream().filter(lease -> lease.getStageIndex() == 0).toList();
    }

    @ParameterizedTest(name = "hasSlot={0}")
    @ValueSource(booleans = {true, false})
    void startsAThirdAttemptIfNeitherOfTwoMakesProgress(boolean hasSlot) {
        leaveOneTask();

        for (int second = 0; second < 20 && listSourceLeases().size() < 3; second++) {
            if (hasSlot && second < 3) {
                listSourceLeases().forEach(cluster::startTask);
            }
            network.advanceSeconds(1);
        }

        assertThat(listSourceLeases()).map(Lease::workerId).hasSize(3).doesNotHaveDuplicates();
    }

    @Test
    void startsNoThirdAttemptWhileOneMakesProgress() {
        leaveOneTask();
        cluster.startTask(listSourceLeases().getFirst());

        for (int second = 0; second < 100; second += 5) {
            reportActivity(listSourceLeases().getFirst());
            network.advanceSeconds(5);
        }

        assertThat(listSourceLeases()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"file:///volume/*, 1, 2", "file:///volume/*, 2, 1", "s3://bucket/*, 1, 1"})
    void duplicatesTheFirstTaskOfAStageIfItsFirstLocalReadBlocks(
            String glob, int activityReportCount, int expectedAttemptCount) {
        cluster.graphEditor = graph -> graph.getStagesBuilder(0).getSourceBuilder().setGlob(glob);
        cluster.submitChain(2, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.startTask(cluster.leases.getFirst());
        for (int reportCount = 0; reportCount < activityReportCount; reportCount++) {
            network.advanceSeconds(5);
            reportActivity(cluster.leases.getFirst());
        }

        network.advanceSeconds(20);

        assertThat(listSourceLeases()).hasSize(expectedAttemptCount);
    }

    @Test
    void limitsTheAttemptsOfATaskThatStallsEverywhere() {
        leaveOneTask();

        network.advanceSeconds(200);

        assertThat(listSourceLeases()).hasSize(4);
    }

    @ParameterizedTest
    @CsvSource({"true, true, true", "true, false, false", "false, true, false"})
    void autoscalingReleasesAWorkerWhoseQuarantineLasts(
            boolean isAutoscaled, boolean isLasting, boolean isReleased) {
        if (isAutoscaled) {
            cluster.autoscaling = new AutoscalingConfig(WORKER_COUNT, Duration.ofSeconds(60));
            cluster.replaceLeader();
            cluster.advanceTime(10_000_000);
            addWorkers();
        }
        quarantineFirstWorker();
        network.advanceSeconds(60);
        if (!isLasting) {
            setFirstWorkersRates(FAST_BYTES_PER_SECOND, FAST_BYTES_PER_SECOND);
        }

        network.advanceSeconds(120);

        assertThat(cluster.messagesByWorkerId.get(1L).stream().anyMatch(LeaderMessage::getReleased))
                .isEqualTo(isReleased);
    }
}
