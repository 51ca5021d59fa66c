package io.spotline.system.jobs;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.util.SplittableRandom;

/** One task that shuffles 10 GB of incompressible rows with one key. */
public final class SpillingJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        pipeline.range(1)
                .<byte[]>flatMap(
                        byte[].class,
                        (seed, output) -> {
                            SplittableRandom random = new SplittableRandom(seed);
                            for (int index = 0; index < 10_000_000; index++) {
                                byte[] row = new byte[1000];
                                random.nextBytes(row);
                                output.emit(row);
                            }
                        })
                .keyByLong(_ -> 0)
                .getValues()
                .writeText("lengths", row -> String.valueOf(row.length));
    }
}
