package io.spotline.system.jobs;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/** Parses the second column of a TSV file in a user function, which throws unless it is numeric. */
public final class ParseNumbersJob implements Job {
    record Row(long id, String text) {}

    @Override
    public void define(Pipeline pipeline) {
        pipeline.readTsv(pipeline.getArgument("input"), Row.class)
                .map(Long.class, ParseNumbersJob::parseText)
                .named("parse-text")
                .writeText("numbers", String::valueOf);
    }

    private static Long parseText(Row row) {
        return Long.valueOf(row.text());
    }
}
