package io.spotline.examples.scheduling;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/** Applies {@link HashLines#hashLine} to {@code input}: much work on few bytes, without hints. */
public final class HashLinesJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        pipeline.readText(pipeline.getArgument("input"))
                .map(String.class, HashLines::hashLine)
                .writeText("hashes", line -> line);
    }
}
