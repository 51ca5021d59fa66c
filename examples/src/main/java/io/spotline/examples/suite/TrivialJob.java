package io.spotline.examples.suite;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/** Writes one row in one task, which measures the fixed cost of a job. Reads no input. */
public final class TrivialJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        pipeline.range(1).writeText("result", Object::toString);
    }
}
