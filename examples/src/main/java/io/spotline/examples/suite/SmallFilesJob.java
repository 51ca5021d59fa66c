package io.spotline.examples.suite;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/** Sums by key over files of 100 rows each. */
public final class SmallFilesJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        KeyValue.sumByKey(KeyValue.readRows(pipeline)).sortByLong(KeyValue::key).writeTsv("result");
    }
}
