package io.spotline.examples.scheduling;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.examples.Arguments;

/**
 * Writes the union of {@code branches} chains of four stages, each with its own index as its only
 * row. As in a job with one pipeline per sample, the stages in use grow with the plan.
 */
public final class BranchedPlanJob implements Job {
    private static final int SHUFFLES_PER_BRANCH = 3;

    @Override
    public void define(Pipeline pipeline) {
        int branchCount = Arguments.parsePositiveInt("branches", pipeline.getArgument("branches"));
        Dataset<Long> indexes = createBranch(pipeline, 0);
        for (int branchIndex = 1; branchIndex < branchCount; branchIndex++) {
            indexes = indexes.union(createBranch(pipeline, branchIndex));
        }
        indexes.writeText("indexes", String::valueOf);
    }

    private static Dataset<Long> createBranch(Pipeline pipeline, long branchIndex) {
        Dataset<Long> rows = pipeline.range(1).map(Long.class, _ -> branchIndex);
        for (int count = 0; count < SHUFFLES_PER_BRANCH; count++) {
            rows =
                    rows.keyByLong(row -> row)
                            .groupByKey(Long.class, (row, _, output) -> output.emit(row));
        }
        return rows;
    }
}
