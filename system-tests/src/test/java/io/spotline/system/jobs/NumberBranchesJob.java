package io.spotline.system.jobs;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.util.List;

/** Two branches without input. */
public final class NumberBranchesJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        pipeline.scatter(List.of(2L, 3L), String::valueOf, Long.class, pipeline::range)
                .writeText("numbers", String::valueOf);
    }
}
