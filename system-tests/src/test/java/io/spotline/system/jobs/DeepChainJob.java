package io.spotline.system.jobs;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.nio.file.Path;

/**
 * Adds 1 to the numbers 0 to 3 in each of {@code depth} stages. The last is {@link GatedJob}'s gate
 * 0.
 */
public final class DeepChainJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        Path control = Path.of(pipeline.getArgument("control"));
        Dataset<Long> numbers = pipeline.range(4);
        for (int count = Integer.parseInt(pipeline.getArgument("depth")); count > 0; count--) {
            numbers = numbers.map(Long.class, number -> number + 1).repartition();
        }
        numbers.map(
                        Long.class,
                        number -> {
                            GatedJob.passGate(control, 0);
                            return number;
                        })
                .sortByLong(number -> number)
                .writeTsv("numbers");
    }
}
