package io.spotline.system.jobs;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.genomics.FastqPairFormat;
import java.util.List;

/**
 * Writes the index of each pair of the samples {@code large} and {@code small} in {@code input}.
 */
public final class PairedBranchesJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        String directory = pipeline.getArgument("input");
        pipeline.scatter(
                        List.of("large", "small"),
                        sample -> sample,
                        String.class,
                        sample ->
                                pipeline.readPairs(
                                                directory + sample + "_1.fq.gz",
                                                directory + sample + "_2.fq.gz",
                                                new FastqPairFormat())
                                        .map(String.class, pair -> sample + " " + pair.index()))
                .writeText("pairs", line -> line);
    }
}
