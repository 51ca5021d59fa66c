package promises;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.KeyedDataset;
import io.spotline.api.PartitionProcessor;
import io.spotline.api.Pipeline;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import promises.CheckedJob.Row;

/**
 * The kinds {@code varying_SCOPE_PROPERTY_SITE}: a function whose record order or filter differs
 * per JVM or per attempt, ahead of a site where the engine may run it more than once.
 *
 * <p>A filter passes every row with an even id, so a lost row can be told from a filtered one.
 */
final class VaryingJobs {
    private static final long SMALL_BROADCAST_LIMIT_BYTES = 1024;

    private VaryingJobs() {}

    static void defineJob(
            Pipeline pipeline, String scope, String property, String site, TaskLog log) {
        Dataset<Row> source = pipeline.readTsv(pipeline.getArgument("input"), Row.class);
        Dataset<Row> varying =
                defineVaryingRows(source, scope.equals("jvm"), property, site)
                        .named("varying-function");
        Dataset<Row> rows = defineSite(pipeline, varying, site, log).named(SlowJobs.OPERATOR_NAME);
        // The site's stage has no probe, so that no stateful operator follows its shared ones.
        Dataset<Row> shuffled = log.addProbe(rows.keyByLong(Row::id).getValues(), "shuffled");
        shuffled.writeText("early", VaryingJobs::formatIdAndKey);
        log.addProbe(shuffled.keyByLong(row -> row.id() / 3).getValues(), "reshuffled")
                .writeText("final", VaryingJobs::formatIdAndKey);
    }

    private static Dataset<Row> defineVaryingRows(
            Dataset<Row> rows, boolean isPerJvm, String property, String site) {
        if (property.equals("order")) {
            return mapWholePartitions(rows, isPerJvm ? Set::copyOf : VaryingJobs::shuffleRows);
        }
        if (site.equals("ordinal")) {
            // A stateless filter would itself be the first shared operator.
            return mapWholePartitions(
                    rows, all -> all.stream().filter(row -> isRowKept(row, isPerJvm)).toList());
        }
        return rows.filter(row -> isRowKept(row, isPerJvm));
    }

    private static Dataset<Row> defineSite(
            Pipeline pipeline, Dataset<Row> rows, String site, TaskLog log) {
        if (site.startsWith("partitioned")) {
            pipeline.setBroadcastLimit(SMALL_BROADCAST_LIMIT_BYTES);
        }
        return switch (site) {
            case "ordinal" -> SlowJobs.defineSlowMap(rows, log);
            case "pipe" -> SlowJobs.defineSlowPipe(rows, log);
            case "key" -> SlowJobs.defineSlowGroups(rows, log);
            case "broadcast_join", "partitioned_join" ->
                    rows.keyByLong(Row::id)
                            .leftJoin(
                                    readTable(pipeline).broadcast(),
                                    Row.class,
                                    (row, match) -> copyKey(row, match, log));
            case "partitioned_lookup" ->
                    rows.<Long, Row, Row>flatMapWithLookup(
                            readTable(pipeline),
                            (row, keys) -> keys.emit(row.id()),
                            Row.class,
                            (row, table, output) ->
                                    output.emit(copyKey(row, table.getFirst(row.id()), log)));
            default -> throw new IllegalArgumentException("site=" + site + " is unknown");
        };
    }

    /** Returns a table that has a match for every row. */
    private static KeyedDataset<Long, Row> readTable(Pipeline pipeline) {
        return pipeline.readTsv(pipeline.getArgument("input"), Row.class)
                .map(Row.class, row -> new Row(row.id(), row.key(), 0, ""))
                .keyByLong(Row::id);
    }

    /** {@code match} is null for an unmatched row, which gets a key that no input row has. */
    private static Row copyKey(Row row, Row match, TaskLog log) {
        return SlowJobs.delayRow(row.withKey(match == null ? -1 : match.key()), log);
    }

    private static boolean isRowKept(Row row, boolean isPerJvm) {
        return row.id() % 2 == 0
                || (isPerJvm
                        ? new SplittableRandom(ProcessHandle.current().pid() << 32 | row.id())
                                .nextBoolean()
                        : ThreadLocalRandom.current().nextBoolean());
    }

    private static Collection<Row> shuffleRows(List<Row> rows) {
        Collections.shuffle(rows, ThreadLocalRandom.current());
        return rows;
    }

    private static Dataset<Row> mapWholePartitions(
            Dataset<Row> rows, Function<List<Row>, Collection<Row>> function) {
        return rows.mapPartitions(
                Row.class,
                _ ->
                        new PartitionProcessor<Row, Row>() {
                            private final List<Row> partitionRows = new ArrayList<>();

                            @Override
                            public void process(Row row, Emitter<Row> output) {
                                partitionRows.add(row);
                            }

                            @Override
                            public void finish(Emitter<Row> output) {
                                function.apply(partitionRows).forEach(output::emit);
                            }
                        });
    }

    /** Omits the payload, to which the piped command appends a line number. */
    private static String formatIdAndKey(Row row) {
        return row.id() + "\t" + row.key();
    }
}
