package io.spotline.system.jobs;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.genomics.CramFormat;
import io.spotline.genomics.CramOutput;
import io.spotline.genomics.ReferenceGenome;
import io.spotline.genomics.Regions;
import io.spotline.genomics.SamHeader;
import io.spotline.genomics.SamRecord;

/**
 * Rewrites {@code reads.cram} of the directory {@code input}, and lists the reads of one region.
 */
public final class CramJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        String reads = pipeline.getArgument("input") + "/reads.cram";
        ReferenceGenome reference =
                ReferenceGenome.pinFasta(pipeline, pipeline.getArgument("input") + "/ref.fa");
        CramFormat format = new CramFormat(reference);
        pipeline.read(reads, format)
                .toFile("copy")
                .write(new CramOutput(reference, SamHeader.loadHeader(pipeline, reads, format)));
        pipeline.read(reads, format.selectRegions(Regions.parseRegions("chr2:1-90000")))
                .toFile("region")
                .writeText(SamRecord::formatLine);
    }
}
