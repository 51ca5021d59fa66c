package io.spotline.examples.scheduling;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.examples.Arguments;

/** Writes the union of {@code sources} sources, each with its own index as its only row. */
public final class WideUnionJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        int sourceCount = Arguments.parsePositiveInt("sources", pipeline.getArgument("sources"));
        Dataset<Long> indexes = createSource(pipeline, 0);
        for (int sourceIndex = 1; sourceIndex < sourceCount; sourceIndex++) {
            indexes = indexes.union(createSource(pipeline, sourceIndex));
        }
        indexes.writeText("indexes", String::valueOf);
    }

    private static Dataset<Long> createSource(Pipeline pipeline, long sourceIndex) {
        return pipeline.range(1).map(Long.class, _ -> sourceIndex);
    }
}
