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
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The job is a chain of three stages. The first two have 500 tasks of 4 s that write 2 MB each, so
 * each has 1 GB, and 20 s of work for the fleet's 100 slots.
 */
class ProtectionPolicyTest {
    private static final RevocationRates CALM = new RevocationRates(1e-9, 0, 1e-9, 0.5);
    private static final RevocationRates STEADY = new RevocationRates(0.0005, 0, 1e-9, 0.5);
    private static final RevocationRates BURSTY = new RevocationRates(0.002, 0, 0.005, 0.5);

    private JobRun job = createJob(InputKind.INPUT_KIND_NARROW);
    private RevocationRates rates = BURSTY;
    private int workerCount = 100;
    private int inputCopyCount = 1;
    private double totalLossRate;
    private double bytesPerWorkerSecond = Double.POSITIVE_INFINITY;
    private double copyBacklogBytes;
    private double diskBudgetBytes = 1e12;
    private double storeBytesPerSecond = 200e6;

    @Test
    void dividesCpuCostsAmongTheSlots() {
        StageCosts costs = assessSecondStage();

        assertThat(costs.workSeconds).isCloseTo(20, withinPercentage(0.001));
        // 20 s for the bytes and 0.5 s for the files
        assertThat(costs.priceCopy()).isCloseTo(0.205, withinPercentage(0.001));
        // 2 s to sign, 10 s to send and 2 s for the files
        assertThat(costs.priceCheckpoint()).isCloseTo(0.14, withinPercentage(0.001));
    }

    @Test
    void protectsNothingWithoutRisk() {
        rates = CALM;

        assertThat(ProtectionPolicy.chooseProtection(assessSecondStage(), true))
                .isEqualTo(Protection.createCopies(1));
    }

    @Test
    void keepsTwoCopiesAgainstSingleLosses() {
        rates = STEADY;

        assertThat(chooseOnWorkers()).isEqualTo(Protection.createCopies(2));
    }

    @Test
    void codesAStageWithNarrowReadersAgainstBursts() {
        Protection protection = chooseOnWorkers();

        assertThat(protection.columnCount()).isEqualTo(10);
        assertThat(protection.parityCount()).isBetween(15, 30);
    }

    @Test
    void keepsWholeCopiesAgainstBurstsOnASmallFleet() {
        workerCount = 10;

        assertThat(chooseOnWorkers().copyCount()).isBetween(4, 6);
    }

    @Test
    void stripesAShuffle() {
        job = createJob(InputKind.INPUT_KIND_SHUFFLE);

        assertThat(chooseOnWorkers().isCoded()).isTrue();
    }

    @Test
    void stripesAShuffleThatAlsoHasANarrowReader() {
        job = createJob(InputKind.INPUT_KIND_SHUFFLE, InputKind.INPUT_KIND_NARROW);

        assertThat(chooseOnWorkers().isCoded()).isTrue();
    }

    @Test
    void staysWithinTheDiskBudget() {
        workerCount = 10;
        // 15% of it holds three copies.
        diskBudgetBytes = 21e9;

        assertThat(chooseOnWorkers().copyCount()).isEqualTo(3);
    }

    @Test
    void makesNoCopyThatWouldArriveAfterTheStageHasBeenRead() {
        bytesPerWorkerSecond = 1e3;

        assertThat(chooseOnWorkers()).isEqualTo(Protection.createCopies(1));
    }

    @Test
    void savesInsteadOfCopyingIfAllWorkersAreLostRepeatedly() {
        rates = new RevocationRates(1e-9, 0, 0.005, 0.8);
        totalLossRate = 0.01;

        assertThat(ProtectionPolicy.chooseProtection(assessSecondStage(), true))
                .isEqualTo(Protection.createCopies(1).withCheckpoint(true));
    }

    @Test
    void admitsNoCheckpointThatTakesMuchLongerThanItsWork() {
        assertThat(StoreBudget.admitsCheckpoint(assessSecondStage())).isTrue();
        storeBytesPerSecond = 10e6;
        assertThat(StoreBudget.admitsCheckpoint(assessSecondStage())).isFalse();
    }

    @Test
    void addsTheWorkOfInputsUpToTheLastCheckpoint() {
        assertThat(assessSecondStage().estimateUnsavedSeconds())
                .isCloseTo(40, withinPercentage(0.001));

        job.stages.get(0).checkpoint.state = CheckpointState.SAVED;

        // The restore takes 5 s.
        assertThat(assessSecondStage().estimateUnsavedSeconds())
                .isCloseTo(25.005, withinPercentage(0.001));
    }

    @Test
    void makesOnlyASecondCopyBehindALongBacklog() {
        workerCount = 10;
        bytesPerWorkerSecond = 100e6;
        assertThat(chooseOnWorkers().copyCount()).isGreaterThan(2);

        copyBacklogBytes = 100e9;

        assertThat(chooseOnWorkers().copyCount()).isLessThanOrEqualTo(2);
    }

    @Test
    void expectsLessDelayFromLossesBehindAProtectedInput() {
        rates = STEADY;
        double unprotectedSeconds =
                assessSecondStage().estimateCostSeconds(Protection.createCopies(1));

        job = createJob(InputKind.INPUT_KIND_NARROW);
        inputCopyCount = 2;

        // The rebuild has one level instead of two.
        assertThat(assessSecondStage().estimateCostSeconds(Protection.createCopies(1)))
                .isCloseTo(unprotectedSeconds / 2, withinPercentage(5));
    }

    @Test
    void doesNotRelyOnAnInputWhoseCodeHasTheSameRelays() {
        StageRun input = job.stages.get(0);
        CostModel model = assessSecondStage().model;
        input.risk.burst.damageProbability = 0.1;
        input.risk.burst.delaySeconds = 10;
        Protection behindCopies =
                ProtectionPolicy.chooseProtection(new StageCosts(job.stages.get(1), model), false);

        input.copies.grid = new StageGrid(input, 10);

        assertThat(
                        ProtectionPolicy.chooseProtection(
                                        new StageCosts(job.stages.get(1), model), false)
                                .parityCount())
                .isGreaterThan(behindCopies.parityCount());
    }

    @Test
    void doesNotRepairTheCodeOfAStageThatOnlyARebuildWouldRead() {
        StageRun stage = job.stages.get(1);
        CostModel model = assessSecondStage().model;
        stage.copies.grid = new StageGrid(stage, 10);
        assertThat(
                        ProtectionPolicy.chooseProtection(new StageCosts(stage, model), false)
                                .parityCount())
                .isGreaterThan(10);

        stage.progress.completedConsumerCount = 1;
        stage.lineage.missingIndexes.clear();

        assertThat(ProtectionPolicy.chooseProtection(new StageCosts(stage, model), false))
                .isEqualTo(new Protection(0, 10, 0, false));
    }

    @Test
    void expectsTheCodeOfAnInputToWeakenOnceItsRepairsEnd() {
        StageRun input = job.stages.get(0);
        StageRun stage = job.stages.get(1);
        CostModel model = assessSecondStage().model;
        input.copies.grid = new StageGrid(input, 10);
        input.copies.parityCount = 24;
        input.risk.burst.damageProbability = 0.01;
        input.risk.burst.delaySeconds = 0.5;
        stage.risk.burst.exposureSeconds = 200;
        // Without repairs, the risk of the input includes its attrition already.
        double knownSeconds =
                new StageCosts(stage, model).estimateCostSeconds(Protection.createCopies(2));

        input.copies.targetCount = 2;

        assertThat(new StageCosts(stage, model).estimateCostSeconds(Protection.createCopies(2)))
                .isGreaterThan(knownSeconds + 5);
    }

    @Test
    void spacesRunsAndBatchesOfParityByYoungsInterval() {
        CostModel model = assessSecondStage().model;

        // 25 requests of 1.31 ms, against 0.002 single losses and 0.0025 losses in bursts per
        // second
        assertThat(model.computeRunIntervalSeconds(10)).isCloseTo(3.82, withinPercentage(1));
        // 20 requests, against the bursts alone
        assertThat(model.computeParityIntervalSeconds(20)).isCloseTo(4.58, withinPercentage(1));
    }

    private Protection chooseOnWorkers() {
        return ProtectionPolicy.chooseProtection(assessSecondStage(), false);
    }

    private StageCosts assessSecondStage() {
        CostModel model =
                new CostModel(
                        new LossModel(rates, totalLossRate, workerCount),
                        100,
                        new CopyCost(20e-9, 1e-3, bytesPerWorkerSecond),
                        0,
                        true,
                        copyBacklogBytes,
                        diskBudgetBytes,
                        storeBytesPerSecond,
                        20,
                        500,
                        0);
        Exposures.updateExposures(job.stages.get(1), model);
        Exposures.updateExposures(job.stages.get(0), model);
        new StageCosts(job.stages.get(0), model)
                .updateRisks(Protection.createCopies(inputCopyCount));
        return new StageCosts(job.stages.get(1), model);
    }

    /** Each of {@code furtherKinds} adds a reader of the second stage. */
    private static JobRun createJob(InputKind inputKind, InputKind... furtherKinds) {
        JobSubmitted.Builder submission = JobSubmitted.newBuilder();
        submission.getGraphBuilder().addStagesBuilder();
        for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
            submission
                    .getGraphBuilder()
                    .addStagesBuilder()
                    .addInputsBuilder()
                    .setStageIndex(inputIndex)
                    .setKind(inputKind);
        }
        for (InputKind kind : furtherKinds) {
            submission
                    .getGraphBuilder()
                    .addStagesBuilder()
                    .addInputsBuilder()
                    .setStageIndex(1)
                    .setKind(kind);
        }
        JobRun job = new JobRun(1, submission.build(), 0);
        PartitionInfo result =
                PartitionInfo.newBuilder()
                        .setStoredBytes(2_000_000)
                        .setRawBytes(4_000_000)
                        .setComputeMicros(4_000_000)
                        .build();
        for (StageRun stage : List.of(job.stages.get(0), job.stages.get(1))) {
            stage.resolveLayout(StageLayout.newBuilder().setTaskCount(500).build());
            stage.partitions.forEach(partition -> stage.results.recordResult(partition, result));
        }
        return job;
    }
}
