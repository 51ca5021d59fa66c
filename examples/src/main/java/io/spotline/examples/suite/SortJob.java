package io.spotline.examples.suite;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/** Sorts lines of 100 bytes by their 10-byte keys. */
public final class SortJob implements Job {
    record Row(byte[] key, byte[] payload) {}

    @Override
    public void define(Pipeline pipeline) {
        pipeline.readTsv(pipeline.getArgument("input") + "/rows/*", Row.class)
                .sortBy(byte[].class, Row::key)
                .writeTsv("result");
    }
}
