package io.spotline.system.jobs;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/** Writes one part that is nearly empty, and seven of 500 kB. */
public final class UnevenPartsJob implements Job {
    public static final int PART_COUNT = 8;

    public static String formatLine(long index) {
        return index + "x".repeat(index == 0 ? 0 : 500_000);
    }

    @Override
    public void define(Pipeline pipeline) {
        pipeline.range(PART_COUNT).writeText("lines", UnevenPartsJob::formatLine);
    }
}
