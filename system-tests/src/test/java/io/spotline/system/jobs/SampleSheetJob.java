package io.spotline.system.jobs;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.util.List;

/**
 * Writes one output per row of the CSV file {@code sheet}, with the first line of {@code prefix}.
 */
public final class SampleSheetJob implements Job {
    record Sample(String name, int readCount) {}

    @Override
    public void define(Pipeline pipeline) {
        String prefix = pipeline.loadText(pipeline.getArgument("prefix")).getFirst();
        List<Sample> samples = pipeline.loadCsv(pipeline.getArgument("sheet"), Sample.class, ',');
        for (Sample sample : samples) {
            pipeline.range(sample.readCount())
                    .writeText(sample.name(), index -> prefix + sample.name() + index);
        }
    }
}
