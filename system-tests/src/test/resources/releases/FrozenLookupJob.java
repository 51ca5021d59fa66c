import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Lookup;
import io.spotline.api.Pipeline;
import java.util.concurrent.locks.LockSupport;

/**
 * Extends {@link FrozenJob} with floating-point combiners that flush for each of their reasons,
 * partitioned and broadcast lookups, and functions that are slow enough to be divided.
 */
public final class FrozenLookupJob implements Job {
    private static final int EMITTED_COUNT = 200_000;
    private static final int KEY_COUNT = 600;
    private static final int TABLE_ROW_COUNT = 1500;
    private static final long BROADCAST_LIMIT_BYTES = 4096;
    private static final long DELAY_NANOS = 2_000_000;

    /** All rows have the same encoded length, so their blocks are bit-packed. */
    record Sum(long key, double value) {}

    @Override
    public void define(Pipeline pipeline) {
        FrozenJob.writeTotals(computeTotals(pipeline));
    }

    static Dataset<FrozenJob.Total> computeTotals(Pipeline pipeline) {
        pipeline.setBroadcastLimit(BROADCAST_LIMIT_BYTES);
        Dataset<Sum> seeds =
                FrozenJob.computeTotals(pipeline)
                        .map(Sum.class, total -> new Sum(total.key() % 2, total.value()))
                        .keyByLong(Sum::key)
                        .reduceByKey(FrozenLookupJob::addSums);
        Dataset<Sum> sums = combineSums(seeds);
        KeyedDataset<Long, Sum> largeTable =
                seeds.flatMap(Sum.class, FrozenLookupJob::emitTableRows).keyByLong(Sum::key);
        return sums.keyByLong(Sum::key)
                        .leftJoin(
                                largeTable.broadcast(),
                                Sum.class,
                                (sum, row) -> row == null ? sum : addSums(sum, row))
                        .flatMapWithLookup(
                                largeTable,
                                (Sum sum, Emitter<Long> keys) -> keys.emit(sum.key() * 2),
                                Sum.class,
                                FrozenLookupJob::addTableRows)
                        .keyByLong(sum -> sum.key() % 2)
                        .join(
                                seeds.keyByLong(Sum::key).broadcast(),
                                Sum.class,
                                FrozenLookupJob::addSums)
                        .map(Sum.class, FrozenLookupJob::delaySum)
                        .sortByLong(sum -> sum.key() / 4)
                        .map(Sum.class, FrozenLookupJob::delaySum)
                        .repartition()
                        .map(
                                FrozenJob.Total.class,
                                sum -> new FrozenJob.Total(sum.key(), sum.value()));
    }

    /** The first combiner flushes on its key count, and the second on its input size. */
    private static Dataset<Sum> combineSums(Dataset<Sum> seeds) {
        return seeds.flatMap(Sum.class, FrozenLookupJob::emitSums)
                .keyByLong(Sum::key)
                .reduceByKey(FrozenLookupJob::addSums)
                .map(Sum.class, FrozenLookupJob::amplifyRoundingError)
                .keyByLong(sum -> sum.key() % 20)
                .aggregateByKey(
                        FrozenJob.Row.class,
                        sum -> FrozenJob.createRow(0, sum.value()),
                        (left, right) -> FrozenJob.createRow(0, left.value() + right.value()),
                        Sum.class,
                        (key, row) -> amplifyRoundingError(new Sum(key, row.value())))
                .flatMap(
                        Sum.class,
                        (Sum sum, Emitter<Sum> output) -> {
                            for (int index = 0; index < KEY_COUNT; index++) {
                                output.emit(new Sum(index, sum.value() / (index + 3)));
                            }
                        })
                .keyByLong(Sum::key)
                .reduceByKey(FrozenLookupJob::addSums);
    }

    /**
     * Frequent keys span the flushes. They are every second record of the first half, and so few
     * of the second half that the combiner bypasses its table.
     */
    private static void emitSums(Sum seed, Emitter<Sum> output) {
        for (int index = 0; index < EMITTED_COUNT; index++) {
            boolean isFrequent = index % (index < EMITTED_COUNT / 2 ? 2 : 100) == 0;
            output.emit(new Sum(isFrequent ? index % 97 : index, seed.value() / (index + 3)));
        }
    }

    /** Two rows have each key. */
    private static void emitTableRows(Sum seed, Emitter<Sum> output) {
        for (int index = 0; index < TABLE_ROW_COUNT; index++) {
            output.emit(new Sum(index * 3L, seed.value() / (index + 7)));
        }
    }

    private static void addTableRows(Sum sum, Lookup<Long, Sum> table, Emitter<Sum> output) {
        output.emit(table.getAll(sum.key() * 2).stream().reduce(sum, FrozenLookupJob::addSums));
    }

    private static Sum addSums(Sum left, Sum right) {
        return new Sum(left.key(), left.value() + right.value());
    }

    /** Makes the job's output depend on the last bit of {@code sum}. */
    private static Sum amplifyRoundingError(Sum sum) {
        return new Sum(sum.key(), Double.doubleToLongBits(sum.value()) % 1009 / 7.0);
    }

    private static Sum delaySum(Sum sum) {
        LockSupport.parkNanos(DELAY_NANOS);
        return sum;
    }
}
