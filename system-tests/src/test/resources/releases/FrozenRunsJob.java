import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.util.concurrent.locks.LockSupport;

/**
 * Extends {@link FrozenLookupJob} with a stage whose tasks are slow enough to end in several runs,
 * and with a function that prints a line.
 */
public final class FrozenRunsJob implements Job {
    private static final long DELAY_NANOS = 15_000_000;

    @Override
    public void define(Pipeline pipeline) {
        FrozenJob.writeTotals(
                FrozenLookupJob.computeTotals(pipeline)
                        .keyByLong(FrozenJob.Total::key)
                        .groupByKey(
                                FrozenJob.Total.class,
                                (key, totals, output) -> {
                                    if (key == 1) {
                                        System.out.println("processing key 1");
                                    }
                                    LockSupport.parkNanos(DELAY_NANOS);
                                    totals.forEach(output::emit);
                                })
                        .named("runs")
                        .keyByLong(total -> total.key() % 7)
                        .groupByKey(
                                FrozenJob.Total.class,
                                (_, totals, output) -> totals.forEach(output::emit))
                        .repartition());
    }
}
