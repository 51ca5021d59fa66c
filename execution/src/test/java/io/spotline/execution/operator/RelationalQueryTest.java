package io.spotline.execution.operator;

import static io.spotline.execution.TestJobs.createDataset;
import static io.spotline.execution.TestJobs.runAtBothBudgets;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Dataset;
import io.spotline.api.Descending;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.execution.TestJobs;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import io.spotline.protocol.message.Stage;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelationalQueryTest {
    record Order(BigDecimal price, LocalDate date, Instant time) {}

    record Revenue(LocalDate date, BigDecimal total) {}

    record PriceRank(@Descending BigDecimal price, LocalDate date) {}

    @TempDir Path directory;

    @Test
    void sortsDecimalsDatesAndInstantsByValue() throws Exception {
        List<Order> orders = generateOrders();

        TestJobs.Result result =
                runAtBothBudgets(
                        pipeline -> {
                            Dataset<Order> rows = createDataset(pipeline, Order.class, orders, 3);
                            rows.sortBy(BigDecimal.class, Order::price)
                                    .writeText("price", Order::toString);
                            rows.sortBy(LocalDate.class, Order::date)
                                    .writeText("date", Order::toString);
                            rows.sortBy(Instant.class, Order::time)
                                    .writeText("time", Order::toString);
                            rows.sortBy(
                                            PriceRank.class,
                                            row -> new PriceRank(row.price(), row.date()))
                                    .writeText("rank", Order::toString);
                        });

        Map.of(
                        "price", Comparator.comparing(Order::price),
                        "date", Comparator.comparing(Order::date),
                        "time", Comparator.comparing(Order::time),
                        "rank",
                                Comparator.comparing(Order::price)
                                        .reversed()
                                        .thenComparing(Order::date))
                .forEach(
                        (name, order) ->
                                assertThat(result.getLines(name))
                                        .as(name)
                                        .isEqualTo(
                                                orders.stream()
                                                        .sorted(order)
                                                        .map(Order::toString)
                                                        .toList()));
    }

    @Test
    void readsWrittenValuesBackAndUsesThemAsKeys() throws Exception {
        List<Order> orders = generateOrders();
        Path file = directory.resolve("orders.tsv");
        Files.write(
                file,
                runAtBothBudgets(
                                pipeline ->
                                        createDataset(pipeline, Order.class, orders, 3)
                                                .writeTsv("out"))
                        .getLines("out"));

        TestJobs.Result result =
                runAtBothBudgets(
                        pipeline -> {
                            Dataset<Order> rows = pipeline.readTsv(file.toString(), Order.class);
                            rows.union(rows).distinct().writeText("out", Order::toString);
                        });

        assertThat(result.getLines("out").stream().sorted())
                .isEqualTo(orders.stream().distinct().map(Order::toString).sorted().toList());
    }

    @Test
    void sumsDecimalsByDate() throws Exception {
        Path file =
                Files.writeString(
                        directory.resolve("orders.csv"),
                        """
                        price,date,time
                        0.10,2024-02-29,2024-02-29 23:59:00.5+01
                        0.20, 2024-02-29,2024-02-29T23:59Z
                        0.00000001,2023-01-01,
                        """);

        TestJobs.Result result =
                runAtBothBudgets(
                        pipeline -> {
                            Dataset<Order> rows =
                                    pipeline.readCsv(file.toString(), Order.class, ',');
                            rows.writeText("times", row -> String.valueOf(row.time()));
                            rows.keyBy(LocalDate.class, Order::date)
                                    .aggregateByKey(
                                            BigDecimal.class,
                                            Order::price,
                                            BigDecimal::add,
                                            Revenue.class,
                                            Revenue::new)
                                    .writeTsv("revenue");
                        });

        assertThat(result.getLines("revenue"))
                .containsExactlyInAnyOrder("2024-02-29\t0.30", "2023-01-01\t0.00000001");
        assertThat(result.getLines("times"))
                .containsExactly("2024-02-29T22:59:00.500Z", "2024-02-29T23:59:00Z", "null");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1,5||",
                "|01/02/2024|",
                "|2023-02-29|",
                "|2023-+2-01|",
                "||2024-01-02 03:04:05"
            })
    void rejectsAmbiguousOrInvalidValue(String row) throws Exception {
        Path file = Files.writeString(directory.resolve("orders.csv"), "price|date|time\n" + row);
        Job job = pipeline -> pipeline.readCsv(file.toString(), Order.class, '|').writeTsv("out");

        assertThatThrownBy(() -> TestJobs.runJob(job, TestJobs.LARGE_BUDGET))
                .hasMessageContainingAll("line 2: column", row.replace("|", ""), "such as");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 70_001, 1_000_000})
    void keepsFirstRecords(long count) throws Exception {
        TestJobs.Result result =
                runAtBothBudgets(
                        pipeline ->
                                createDataset(
                                                pipeline,
                                                Long.class,
                                                LongStream.range(0, 200_000).boxed().toList(),
                                                4)
                                        .sortByLong(number -> -number)
                                        .limit(count)
                                        .writeTsv("out"));

        assertThat(result.getLines("out"))
                .isEqualTo(
                        LongStream.range(0, 200_000)
                                .limit(count)
                                .mapToObj(index -> String.valueOf(199_999 - index))
                                .toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"shuffled", "broadcast", "partitioned"})
    void keepsEachMatchedRecordOnce(String tableKind) throws Exception {
        TestJobs.Result result =
                runAtBothBudgets(
                        pipeline -> {
                            pipeline.setBroadcastLimit(
                                    tableKind.equals("partitioned") ? 0 : 1 << 30);
                            KeyedDataset<Long, Long> right =
                                    createDataset(
                                                    pipeline,
                                                    Long.class,
                                                    LongStream.range(0, 30_000).boxed().toList(),
                                                    3)
                                            .keyByLong(number -> 2 * (number % 3));
                            pipeline.range(20)
                                    .keyByLong(number -> number % 10)
                                    .semiJoin(
                                            tableKind.equals("shuffled")
                                                    ? right
                                                    : right.broadcast())
                                    .writeTsv("out");
                        });

        assertThat(result.getLines("out"))
                .containsExactlyInAnyOrder("0", "2", "4", "10", "12", "14");
    }

    @Test
    void namesSourceStagesAfterTheirPaths() throws Exception {
        Job job =
                pipeline ->
                        pipeline.readText("s3://tpch/orders/*")
                                .union(pipeline.readText("a/".repeat(100) + "parts"))
                                .union(pipeline.readText("c").named("customers"))
                                .writeTsv("out");

        try (LoadedJob loaded = JobLoader.loadJob(job, Map.of())) {
            assertThat(loaded.getStageGraph().getStagesList())
                    .extracting(Stage::getName)
                    .satisfiesExactly(
                            name -> assertThat(name).startsWith("s3://tpch/orders/*: read at"),
                            name -> assertThat(name).startsWith("...").contains("a/parts: read at"),
                            name -> assertThat(name).isEqualTo("customers"),
                            name -> assertThat(name).isEqualTo("write out"));
        }
    }

    private static List<Order> generateOrders() {
        Random random = new Random(1);
        List<Order> orders = new ArrayList<>();
        Stream.of(
                        "0", "0.00", "1.5", "1.50", "-1.50", "-1.5", "1E+3", "1000", "1E+126",
                        "1E-129", "-1E+999", "1E-999")
                .map(BigDecimal::new)
                .forEach(price -> orders.add(new Order(price, LocalDate.MIN, Instant.MAX)));
        orders.add(new Order(BigDecimal.ONE, LocalDate.MAX, Instant.MIN));
        for (int index = 0; index < 3000; index++) {
            BigInteger digits = new BigInteger(random.nextInt(80), random);
            orders.add(
                    new Order(
                            new BigDecimal(
                                    random.nextBoolean() ? digits : digits.negate(),
                                    random.nextInt(-3, index % 10 == 0 ? 200 : 4)),
                            LocalDate.ofEpochDay(random.nextInt() >> random.nextInt(32)),
                            Instant.ofEpochSecond(
                                    random.nextInt() >> random.nextInt(32),
                                    random.nextInt(1_000_000_000))));
        }
        return orders;
    }
}
