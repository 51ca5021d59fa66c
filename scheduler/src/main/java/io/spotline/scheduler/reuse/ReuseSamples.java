package io.spotline.scheduler.reuse;

import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Chooses the partitions of reused stages that are computed again to check them. */
final class ReuseSamples {
    /** All samples together, with the inputs that they need, cost at most this or the fraction. */
    private static final double MIN_BUDGET_MICROS = 500_000;

    /** Samples on new JVMs take over twice their recorded time. */
    private static final double BUDGET_FRACTION = 0.03;

    /** What a task costs beyond its slot time. */
    private static final double TASK_OVERHEAD_MICROS = 2_000;

    /** The assumed speed of one restore. */
    private static final double RESTORED_BYTES_PER_MICROSECOND = 100;

    private record Candidate(Partition partition, double costMicros) {}

    /** The slot time that it takes to get each partition of a stage onto a worker. */
    private final Map<StageRun, double[]> availabilityCostsByStage = new HashMap<>();

    private ReuseSamples() {}

    /**
     * Returns the cheapest partition with records of each given stage that fits in the budget. The
     * stages whose samples are the smallest part of their work go first.
     */
    static List<Partition> chooseSamples(JobRun job, List<Integer> stageIndexes) {
        ReuseSamples samples = new ReuseSamples();
        List<Candidate> candidates = new ArrayList<>();
        Set<Integer> selectedIndexes = Set.copyOf(stageIndexes);
        long computeMicros = 0;
        for (int stageIndex : job.reuse.stageIndexes) {
            StageRun stage = job.stages.get(stageIndex);
            Optional<Candidate> candidate =
                    stage.isSink() ? Optional.empty() : samples.estimateStage(stage);
            if (selectedIndexes.contains(stageIndex)) {
                candidate.ifPresent(candidates::add);
                computeMicros +=
                        stage.demand.coreCount()
                                * stage.partitions.stream()
                                        .mapToLong(partition -> partition.computeMicros)
                                        .sum();
            }
        }
        candidates.sort(
                Comparator.comparingDouble(
                        candidate ->
                                candidate.costMicros()
                                        / (1.0
                                                + (double)
                                                        candidate.partition()
                                                                .stage
                                                                .results
                                                                .computeMicros)));
        double budgetMicros = Math.max(MIN_BUDGET_MICROS, BUDGET_FRACTION * computeMicros);
        List<Partition> chosen = new ArrayList<>();
        for (Candidate candidate : candidates) {
            if (candidate.costMicros() <= budgetMicros) {
                budgetMicros -= candidate.costMicros();
                chosen.add(candidate.partition());
            }
        }
        return chosen;
    }

    /** Call after the stage's inputs. An input that two paths reach counts twice. */
    private Optional<Candidate> estimateStage(StageRun stage) {
        double wideMicros = 0;
        for (StageRun producer : stage.inputEdges.listWideProducers()) {
            wideMicros += Arrays.stream(getCosts(producer)).sum();
        }
        double[] costs = new double[stage.partitions.size()];
        Candidate cheapest = null;
        for (Partition partition : stage.partitions) {
            double rebuildMicros =
                    wideMicros
                            + (double) stage.demand.coreCount() * partition.computeMicros
                            + TASK_OVERHEAD_MICROS;
            for (Partition input : stage.inputEdges.findNarrowPartitions(partition.task)) {
                rebuildMicros +=
                        input.stage.branch == null
                                ? getCosts(input.stage)[input.index]
                                : estimateGatheredCost(input);
            }
            if (partition.isRestorable() && !partition.isAvailable() && stage.isRetained()) {
                // The first runs restore the frontier anyway.
                costs[partition.index] =
                        stage.isFrontier()
                                ? 0
                                : (double) partition.storedBytes / RESTORED_BYTES_PER_MICROSECOND;
            } else if (!partition.isAvailable()) {
                costs[partition.index] = rebuildMicros;
            }
            if (partition.recordCount > 0
                    && !stage.plan.getIsNondeterministic()
                    && (cheapest == null || rebuildMicros < cheapest.costMicros())) {
                cheapest = new Candidate(partition, rebuildMicros);
            }
        }
        availabilityCostsByStage.put(stage, costs);
        return Optional.ofNullable(cheapest);
    }

    /** A lost partition can need its whole branch. */
    private static double estimateGatheredCost(Partition input) {
        if (input.isAvailable()) {
            return 0;
        }
        return input.isRestorable()
                ? (double) input.storedBytes / RESTORED_BYTES_PER_MICROSECOND
                : Double.POSITIVE_INFINITY;
    }

    private double[] getCosts(StageRun stage) {
        return Objects.requireNonNull(availabilityCostsByStage.get(stage));
    }
}
