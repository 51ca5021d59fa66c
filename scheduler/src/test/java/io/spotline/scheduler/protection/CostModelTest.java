package io.spotline.scheduler.protection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.StageLayout;
import io.spotline.scheduler.estimate.CopyCostEstimator.CopyCost;
import io.spotline.scheduler.estimate.RevocationRates;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageGrid;
import io.spotline.scheduler.model.StageRun;
import org.junit.jupiter.api.Test;

/**
 * The fleet has 10 workers of 2 slots, and loses 0.001 workers per worker-second. The job is a
 * chain of three stages. The first two have 100 tasks of 4 s that write 10 MB each, so each stage
 * has 1 GB and 20 s of work. A copy costs 2 CPU-seconds per GB and 1 ms per file, and the store
 * takes 50 MB/s.
 */
class CostModelTest {
    private static final double UNMEASURED = Double.POSITIVE_INFINITY;

    private final JobRun job = createJob();
    private final StageRun first = finishStage(0);
    private final StageRun second = finishStage(1);

    /** One copy of a stage takes 1 s on this network. */
    private final CostModel model = createModel(100e6, 0);

    @Test
    void dividesWorkAndCpuCostsAmongTheSlots() {
        assertClose(model.estimateWorkSeconds(first), 20);
        // (2 s for the bytes + 0.1 s for the files) / 20 slots
        assertClose(model.estimateCopySeconds(first), 0.105);
        // (2 s to sign + 1 s to send + 0.4 s for the files) / 20 slots
        assertClose(model.estimateUploadCostSeconds(first), 0.17);
        assertClose(model.estimateStoreSeconds(1e9), 20);
        assertClose(model.estimateTransferSeconds(3e9), 3);
    }

    @Test
    void lowersThePriceOfParityForAStageWhoseLossWouldTakeLong() {
        first.copies.grid = new StageGrid(first, 8);
        second.copies.grid = new StageGrid(second, 8);
        model.updateRisk(first);

        // Their burst delays are 18 s and 36 s, with 6 s of refill each, and 3% of the job is 15 s.
        assertClose(model.estimateCopySeconds(first), (32 * Math.pow(15 / 18.0025, 2) + 0.1) / 20);
        assertClose(model.estimateCopySeconds(second), (32 * Math.pow(15 / 36.005, 2) + 0.1) / 20);
    }

    @Test
    void computesBurstLossFractionWithoutReplacement() {
        // C(5, k) / C(10, k)
        assertClose(model.computeBurstLossFraction(1), 5.0 / 10);
        assertClose(model.computeBurstLossFraction(2), 10.0 / 45);
        assertClose(model.computeBurstLossFraction(5), 1.0 / 252);
        assertThat(model.computeBurstLossFraction(6)).isZero();
    }

    @Test
    void computesProbabilityThatSomeGroupFails() {
        // 4 groups of 5: 1 - (251 / 252)^4
        assertClose(model.computeBurstPartitionLossProbability(first, 5), 0.0157788);
        assertThat(model.computeBurstPartitionLossProbability(first, 6)).isZero();
    }

    @Test
    void losesLastCopyOnlyIfTheOtherHoldersFailDuringTheRepair() {
        assertClose(model.computePartitionLossRate(first, 1), 0.01);
        // 20 holders; the repair takes 1 s to plan and 2 s to transfer.
        assertClose(model.computePartitionLossRate(first, 2), 0.02 * 0.003);
        assertClose(model.computePartitionLossRate(first, 3), 0.02 * 0.004 * 0.004);
        // A backlog of 7 GB adds 7 s.
        assertClose(createModel(100e6, 7e9).computePartitionLossRate(first, 2), 0.02 * 0.01);
    }

    @Test
    void addsLossDelaysAlongUnprotectedInputs() {
        model.updateRisk(first);
        // Each level: the longest task, 5 ms to start it, and a tenth of the stage's work.
        assertClose(model.estimateLossDelaySeconds(second, false), 2 * 6.005);

        first.copies.targetCount = 2;
        model.updateRisk(first);
        assertClose(model.estimateLossDelaySeconds(second, false), 6.005);
    }

    @Test
    void addsBurstDelaysAlongUnprotectedInputs() {
        model.updateRisk(first);
        // Each level: half of 4.005 s, because half of the fleet waits, and half of the work.
        assertClose(model.estimateBurstDelaySeconds(second, 1, false), 2 * 12.0025);
    }

    @Test
    void restoresSavedStagesInsteadOfRebuildingThem() {
        assertClose(model.estimateLossDelaySeconds(first, true), 2.005);
        assertClose(model.estimateBurstDelaySeconds(first, 1, true), 10);

        first.checkpoint.state = CheckpointState.SAVED;
        model.updateRisk(first);
        model.updateRisk(second);
        assertClose(second.risk.unsavedSeconds, 20);
    }

    @Test
    void reservesCapacityForSecondCopiesAndTheirRepairs() {
        // 2 GB in 40 s, twice: 100 MB/s of the fleet's 1,000, 200 or 50 MB/s.
        assertClose(model.estimateSpareCapacityFraction(job), 0.9);
        assertClose(createModel(20e6, 0).estimateSpareCapacityFraction(job), 0.5);
        assertThat(createModel(5e6, 0).estimateSpareCapacityFraction(job)).isZero();
        assertThat(createModel(UNMEASURED, 0).estimateSpareCapacityFraction(job)).isOne();
    }

    @Test
    void countsOnlyCopiesThatArriveWhileTheStageIsRead() {
        // The stage is read for 20 s, and has one holder. 25 MB/s: 4 s per copy, 60% spare.
        assertThat(createModel(25e6, 1e6).countTimelyCopies(second)).isEqualTo(3);
        // 1 s per copy, 90% spare, after a backlog of 15 s: 4.5 more.
        assertThat(createModel(100e6, 15e9).countTimelyCopies(second)).isEqualTo(5);
        assertThat(createModel(5e6, 15e9).countTimelyCopies(second)).isEqualTo(2);
    }

    @Test
    void needsParallelRepairIfOneCopyTakesOverATenthOfTheWork() {
        assertThat(createModel(60e6, 0).needsParallelRepair(first)).isFalse();
        assertThat(createModel(40e6, 0).needsParallelRepair(first)).isTrue();
        assertThat(createModel(UNMEASURED, 0).needsParallelRepair(first)).isFalse();
    }

    @Test
    void keepsGroupsThatMaySurviveABurst() {
        // 2 copies: 1 - (7 / 9)^10 = 92% of bursts break a group. 3 copies: 1 - (11 / 12)^(20 / 3)
        // = 44%.
        first.copies.targetCount = 3;
        assertThat(createModel(40e6, 0).needsParallelRepair(first)).isFalse();
    }

    private static void assertClose(double actual, double expected) {
        assertThat(actual).isCloseTo(expected, withinPercentage(0.001));
    }

    private static CostModel createModel(double bytesPerWorkerSecond, double backlogBytes) {
        return new CostModel(
                PolicyParameters.DEFAULT,
                new RevocationRates(0.001, 0, 0.002, 0.5),
                10,
                20,
                new CopyCost(2e-9, 1e-3, bytesPerWorkerSecond),
                backlogBytes,
                50e6,
                20,
                500,
                0);
    }

    private static JobRun createJob() {
        JobSubmitted.Builder submission = JobSubmitted.newBuilder();
        submission.getGraphBuilder().addStagesBuilder();
        for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
            submission
                    .getGraphBuilder()
                    .addStagesBuilder()
                    .addInputsBuilder()
                    .setStageIndex(inputIndex)
                    .setKind(InputKind.INPUT_KIND_SHUFFLE);
        }
        return new JobRun(1, submission.build(), 0);
    }

    private StageRun finishStage(int stageIndex) {
        StageRun stage = job.stages.get(stageIndex);
        stage.resolveLayout(StageLayout.newBuilder().setTaskCount(100).build());
        PartitionInfo result =
                PartitionInfo.newBuilder()
                        .setStoredBytes(10_000_000)
                        .setComputeMicros(4_000_000)
                        .build();
        stage.partitions.forEach(partition -> stage.results.recordResult(partition, result));
        return stage;
    }
}
