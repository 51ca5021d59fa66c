import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import java.util.List;

/** Has branches with a shared lookup table, a named file and parts, and a stage that gathers. */
public final class FrozenBranchJob implements Job {
    record Total(long key, long sum) {}

    @Override
    public void define(Pipeline pipeline) {
        KeyedDataset<Long, Total> weights =
                pipeline.range(10)
                        .map(Total.class, key -> new Total(key, key + 1))
                        .keyByLong(Total::key);
        pipeline.scatter(
                        List.of(100L, 200L, 300L),
                        count -> "S" + count,
                        Total.class,
                        count -> defineBranch(pipeline, weights, count))
                .keyByLong(Total::key)
                .reduceByKey(FrozenBranchJob::addTotals)
                .writeTsv("cohort");
    }

    private static Dataset<Total> defineBranch(
            Pipeline pipeline, KeyedDataset<Long, Total> weights, long count) {
        Dataset<Total> totals =
                pipeline.range(count)
                        .flatMapWithLookup(
                                weights,
                                Total.class,
                                (number, table, output) -> output.emit(table.getFirst(number % 10)))
                        .keyByLong(Total::key)
                        .reduceByKey(FrozenBranchJob::addTotals);
        totals.toFile("files").writeTsv();
        totals.writeTsv("parts");
        return totals;
    }

    private static Total addTotals(Total first, Total second) {
        return new Total(first.key(), first.sum() + second.sum());
    }
}
