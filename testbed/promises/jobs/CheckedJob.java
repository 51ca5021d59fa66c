package promises;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32;

/** The checker's jobs. The argument {@code kind} selects one; reference.py has their results. */
public final class CheckedJob implements Job {
    /** The payload makes a stage large enough to have several partitions. */
    record Row(long id, long key, double value, String payload) {
        Row withKey(long newKey) {
            return new Row(id, newKey, value, payload);
        }

        Row withPayload(String newPayload) {
            return new Row(id, key, value, newPayload);
        }

        Row addValue(Row other) {
            return new Row(id, key, value + other.value, payload);
        }

        String formatLine() {
            CRC32 checksum = new CRC32();
            checksum.update(payload.getBytes(StandardCharsets.UTF_8));
            return id + "\t" + key + "\t" + checksum.getValue();
        }
    }

    record KeyCount(long key, long count) {}

    private static final long MODULUS = 1_000_003;
    private static final int REPETITION_COUNT = 20;

    @Override
    public void define(Pipeline pipeline) {
        TaskLog log =
                new TaskLog(
                        pipeline.getArgument("tag"),
                        Long.parseLong(pipeline.getArgument("delay_millis")));
        String kind = pipeline.getArgument("kind");
        if (kind.startsWith("slow_")) {
            String[] names = kind.split("_", -1);
            SlowJobs.defineJob(pipeline, names[1], names[2], log);
            return;
        }
        if (kind.startsWith("varying_")) {
            String[] names = kind.split("_", 4);
            VaryingJobs.defineJob(pipeline, names[1], names[2], names[3], log);
            return;
        }
        if (kind.startsWith("uneven_")) {
            CountingJobs.defineUnevenJob(pipeline, kind.equals("uneven_join"), log);
            return;
        }
        if (kind.startsWith("resumable_")) {
            CountingJobs.defineResumableJob(pipeline, kind, log);
            return;
        }
        if (kind.startsWith("branches_")) {
            BranchJobs.defineJob(pipeline, log);
            return;
        }
        String input = pipeline.getArgument("input");
        Dataset<Row> source =
                kind.equals("wide")
                        ? pipeline.read(input, new SplitFormat())
                        : pipeline.readTsv(input, Row.class);
        // Slow kinds omit this probe: each range of a divided task would log it again.
        Dataset<Row> rows = log.addProbe(source, "read");
        switch (kind) {
            case "ordered" -> defineOrdered(rows, log);
            case "skewed_join" -> defineSkewedJoin(rows, log);
            case "chain", "changed_input" -> defineChain(rows, log);
            case "nondeterministic" -> defineNondeterministic(rows, log);
            case "throwing" -> defineThrowing(rows, log);
            case "exiting" -> defineCrashing(rows, log, "exit");
            case "killed" -> defineCrashing(rows, log, "KILL");
            case "salted" -> defineSalted(rows);
            case "large_objects" -> defineLargeObjects(rows, log);
            case "long_tasks" ->
                    log.addProbe(rows.keyByLong(Row::id).getValues(), "shuffled")
                            .writeText("final", Row::formatLine);
            case "wide" -> defineWide(rows, log);
            case "nan_bits" -> defineNanBits(source, log);
            case "default_formats" -> DefaultFormats.defineJob(source, log);
            case "changed_defaults" -> ChangingDefaults.defineJob(source, false, log);
            case "restored_defaults" -> ChangingDefaults.defineJob(source, true, log);
            case "reflected_defaults" -> ReflectiveDefaults.defineJob(source, log);
            case "shuffle_groups" -> ShuffleJobs.defineGroupingJob(source, log);
            case "shuffle_sums" -> ShuffleJobs.defineSummingJob(source, log);
            default -> throw new IllegalArgumentException("kind=" + kind + " is unknown");
        }
    }

    /** Every output depends on the order of records. */
    private static void defineOrdered(Dataset<Row> rows, TaskLog log) {
        Dataset<Row> sums = rows.keyByLong(Row::key).reduceByKey(Row::addValue);
        log.addProbe(sums, "sums").writeText("sums", row -> row.formatLine() + "\t" + row.value());
        rows.keyByLong(row -> row.key() % 101)
                .groupByKey(String.class, CheckedJob::emitFirstValueAndOrderHash)
                .writeText("firsts", line -> line);
        rows.keyByLong(row -> row.key() % 1009)
                .topByKey(2, Comparator.comparingLong(row -> row.id() % 3))
                .writeText("top", Row::formatLine);
        log.addProbe(rows.sortByLong(row -> row.key() % 7), "sorted")
                .writeText("sorted", Row::formatLine);
        Dataset<Row> repartitioned = log.addProbe(rows.repartition(), "repartitioned");
        repartitioned
                .mapWithIndex(String.class, (index, row) -> index + "\t" + row.formatLine())
                .writeText("indexed", line -> line);
        log.addProbe(repartitioned.sample(0.3, 7), "sampled").writeText("sampled", Row::formatLine);
    }

    private static void emitFirstValueAndOrderHash(
            Long key, Iterable<Row> values, Emitter<String> output) {
        long orderHash = 0;
        for (Row row : values) {
            orderHash = (orderHash * 31 + row.id()) % MODULUS;
        }
        output.emit(key + "\t" + values.iterator().next().id() + "\t" + orderHash);
    }

    /** Left key 0 has two thirds of the rows, so the join divides it among several tasks. */
    private static void defineSkewedJoin(Dataset<Row> rows, TaskLog log) {
        Dataset<Row> left = log.addProbe(rows.sortByLong(Row::id), "left");
        Dataset<Row> right = log.addProbe(rows.filter(row -> row.id() < 100), "right");
        Dataset<Row> joined =
                left.keyByLong(row -> row.id() % 3 == 0 ? row.id() % 60 + 1 : 0)
                        .join(
                                right.keyByLong(row -> row.id() % 50),
                                Row.class,
                                (leftRow, rightRow) -> leftRow.withKey(rightRow.id()));
        Dataset<Row> probed = log.addProbe(joined, "skewed-join");
        probed.mapWithIndex(String.class, (index, row) -> index + "\t" + row.formatLine())
                .writeText("indexed", line -> line);
        probed.keyByLong(Row::key)
                .groupByKey(String.class, CheckedJob::emitFirstValueAndOrderHash)
                .writeText("firsts", line -> line);
    }

    /** A long lineage with an early sink, a diamond and a broadcast. */
    private static void defineChain(Dataset<Row> rows, TaskLog log) {
        Dataset<Row> early = mixKeys(mixKeys(rows, log, "mix1"), log, "mix2");
        early.writeText("early", Row::formatLine);
        Dataset<Row> late = mixKeys(mixKeys(early, log, "mix3"), log, "mix4");
        Dataset<Row> joined =
                late.keyByLong(Row::id)
                        .join(
                                early.keyByLong(Row::id),
                                Row.class,
                                (left, right) -> left.withKey(left.key() + right.key()));
        Dataset<KeyCount> counts =
                early.keyByLong(row -> row.key() % 13).countByKey(KeyCount.class, KeyCount::new);
        Dataset<Row> counted =
                log.addProbe(joined, "joined")
                        .keyByLong(row -> row.key() % 13)
                        .join(
                                counts.keyByLong(KeyCount::key).broadcast(),
                                Row.class,
                                (row, count) -> row.withKey(row.key() + count.count()));
        mixKeys(counted, log, "mix5").writeText("final", Row::formatLine);
    }

    /** Makes each key depend on all rows of its group, so one lost row changes many others. */
    static Dataset<Row> mixKeys(Dataset<Row> rows, TaskLog log, String probeName) {
        Dataset<Row> mixed =
                rows.keyByLong(row -> row.key() % 997)
                        .groupByKey(
                                Row.class,
                                (Long key, Iterable<Row> values, Emitter<Row> output) -> {
                                    long keySum = 0;
                                    for (Row row : values) {
                                        keySum += row.key();
                                    }
                                    for (Row row : values) {
                                        output.emit(
                                                row.withKey((keySum * 31 + row.id()) % MODULUS));
                                    }
                                });
        return log.addProbe(mixed, probeName);
    }

    /** Each attempt tags its rows with its partition index and a random number. */
    private static void defineNondeterministic(Dataset<Row> rows, TaskLog log) {
        Dataset<Row> tagged =
                rows.<Row>mapPartitions(
                                Row.class,
                                partitionIndex -> {
                                    long tag =
                                            ((long) partitionIndex << 32)
                                                    + ThreadLocalRandom.current()
                                                            .nextLong(1L << 32);
                                    return (row, output) -> output.emit(row.withKey(tag));
                                })
                        .named("random-tag");
        Dataset<Row> shuffled = log.addProbe(tagged.keyByLong(Row::id).getValues(), "shuffled");
        shuffled.writeText("early", Row::formatLine);
        log.addProbe(shuffled.keyByLong(row -> row.id() / 3).getValues(), "reshuffled")
                .writeText("final", Row::formatLine);
    }

    /** The sink can tell a record that was encoded as part of a piece from one that was not. */
    private static void defineNanBits(Dataset<Row> rows, TaskLog log) {
        SlowJobs.defineSlowMap(rows, log)
                .named(SlowJobs.OPERATOR_NAME)
                .map(
                        Row.class,
                        row -> {
                            double nan = Double.longBitsToDouble(0xfff8L << 48 | row.id());
                            return new Row(row.id(), row.key(), nan, row.payload());
                        })
                .writeText(
                        "final",
                        row -> row.formatLine() + "\t" + Double.doubleToRawLongBits(row.value()));
    }

    /** One partition and one part file exceed 64 MiB, so they need multipart uploads. */
    private static void defineLargeObjects(Dataset<Row> rows, TaskLog log) {
        Dataset<Row> repeated =
                rows.keyByLong(row -> 0)
                        .groupByKey(
                                Row.class,
                                (Long key, Iterable<Row> values, Emitter<Row> output) -> {
                                    for (int count = 0; count < REPETITION_COUNT; count++) {
                                        values.forEach(output::emit);
                                    }
                                });
        Dataset<Row> indexed =
                log.addProbe(repeated, "repeated")
                        .mapWithIndex(Row.class, (index, row) -> row.withKey(index));
        log.addProbe(indexed, "indexed")
                .writeText("large", row -> row.key() + "\t" + row.payload());
    }

    /** Three stages have one task per split. Slow ones follow, so the job outlives their data. */
    private static void defineWide(Dataset<Row> rows, TaskLog log) {
        Dataset<Row> wide = rows;
        for (String probeName : List.of("wide1", "wide2")) {
            Dataset<Row> indexed =
                    wide.mapWithIndex(
                            Row.class,
                            (index, row) -> new Row(index, row.key() * 31 + index, 0, ""));
            wide = log.addProbe(indexed, probeName);
        }
        TaskLog slowLog = new TaskLog(log.getTag(), 1000);
        mixKeys(mixKeys(mixKeys(wide, log, "mix1"), slowLog, "mix2"), slowLog, "mix3")
                .writeText("final", Row::formatLine);
    }

    /** One row ends every JVM that processes it. */
    private static void defineCrashing(Dataset<Row> rows, TaskLog log, String method) {
        mixKeys(rows, log, "mix1")
                .filter(
                        row -> {
                            if (row.id() == 4242) {
                                log.crashProcess("crashing-filter", method);
                            }
                            return true;
                        })
                .named("crashing-filter")
                .writeText("final", Row::formatLine);
    }

    /** Captures a value that differs in every process. */
    private static void defineSalted(Dataset<Row> rows) {
        long salt = ThreadLocalRandom.current().nextLong();
        rows.filter(row -> (row.id() ^ salt) % 3 == 0)
                .named("salted-filter")
                .writeText("final", Row::formatLine);
    }

    /** Fails after another output has been uploaded. */
    private static void defineThrowing(Dataset<Row> rows, TaskLog log) {
        rows.writeText("early", Row::formatLine);
        mixKeys(rows, log, "mix1")
                .filter(
                        row -> {
                            if (row.id() == 4242) {
                                throw new IllegalStateException("injected failure at id=4242");
                            }
                            return true;
                        })
                .named("throwing-filter")
                .writeText("final", Row::formatLine);
    }
}
