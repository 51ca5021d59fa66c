package io.spotline.benchmarks;

import java.util.List;
import org.apache.spark.HashPartitioner;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.classic.SparkSession;
import scala.Tuple2;

/**
 * The jobs of {@code io.spotline.examples.suite}. Lines are split with string functions in
 * generated code, which avoids the CSV parser's cost per field.
 */
final class SuiteJobs {
    private static final int ROUND_COUNT = 100;
    private static final int JOIN_ROUND_COUNT = 10;
    private static final String FIRST_FIELD = "bigint(substring_index(value, '\\t', 1))";
    private static final String SECOND_FIELD =
            "bigint(substring_index(substring_index(value, '\\t', 2), '\\t', -1))";
    private static final String LAST_FIELD = "bigint(substring_index(value, '\\t', -1))";

    private final SparkSession spark;
    private final String inputUri;
    private final String outputUri;

    SuiteJobs(SparkSession spark, String inputUri, String outputUri) {
        this.spark = spark;
        this.inputUri = inputUri;
        this.outputUri = outputUri;
    }

    void runWorkload(String workload, long rowCount) {
        spark.sparkContext().setLocalProperty(MetricsListener.DATASET_PROPERTY, workload);
        Dataset<Row> lines =
                switch (workload) {
                    case "sort" -> spark.read().text(inputUri + "/rows").sort("value");
                    case "skewed-join" -> joinSales();
                    case "multi-join" -> joinFourTables();
                    case "iterative-join" -> joinEdges();
                    case "aggregation" -> aggregateKeys();
                    case "iterative" -> computeRanks(rowCount);
                    case "small-files" -> sortSmallResult(readRows().groupBy("key").sum("value"));
                    case "trivial" -> spark.range(0, 1, 1, 1).selectExpr("string(id)");
                    default -> throw new IllegalArgumentException("unknown workload " + workload);
                };
        lines.write().text(outputUri + "/result");
    }

    private Dataset<Row> readRows() {
        return readTable("rows");
    }

    private Dataset<Row> readTable(String tableName) {
        return spark.read()
                .text(inputUri + "/" + tableName)
                .selectExpr(FIRST_FIELD + " AS key", LAST_FIELD + " AS value");
    }

    private Dataset<Row> readThreeColumns(String tableName, String... columnNames) {
        return spark.read()
                .text(inputUri + "/" + tableName)
                .selectExpr(FIRST_FIELD, SECOND_FIELD, LAST_FIELD)
                .toDF(columnNames);
    }

    /** Sorts in one task, which avoids the sampling pass of a range partitioning. */
    private static Dataset<Row> sortSmallResult(Dataset<Row> rows) {
        return formatLines(rows.repartition(1).sortWithinPartitions("key"));
    }

    private static Dataset<Row> formatLines(Dataset<Row> rows) {
        return rows.selectExpr("concat_ws('\\t', *)");
    }

    private Dataset<Row> joinSales() {
        readRows().createOrReplaceTempView("sales");
        readThreeColumns("products", "id", "category", "price").createOrReplaceTempView("products");
        return sortSmallResult(
                spark.sql(
                        """
                SELECT /*+ SHUFFLE_HASH(products) */ category AS key, count(*), sum(value * price)
                FROM sales JOIN products ON sales.key = id GROUP BY category"""));
    }

    private Dataset<Row> joinFourTables() {
        readThreeColumns("rows", "order_id", "product_id", "quantity")
                .createOrReplaceTempView("order_lines");
        readThreeColumns("products", "id", "category", "price").createOrReplaceTempView("products");
        readTable("orders").createOrReplaceTempView("orders");
        readTable("customers").createOrReplaceTempView("customers");
        return sortSmallResult(
                spark.sql(
                        """
                SELECT /*+ BROADCAST(products), SHUFFLE_HASH(orders, customers) */
                  customers.value AS key, count(*), sum(quantity * price)
                FROM order_lines JOIN products ON product_id = id AND category < 100
                  JOIN orders ON order_id = orders.key JOIN customers ON orders.value = customers.key
                GROUP BY customers.value"""));
    }

    /** All rounds reuse one shuffle of the edges, and the ranks keep their partitioning. */
    private Dataset<Row> joinEdges() {
        readTable("edges").createOrReplaceTempView("edges");
        Dataset<Row> ranks = readRows();
        for (int round = 0; round < JOIN_ROUND_COUNT; round++) {
            ranks.createOrReplaceTempView("ranks");
            ranks =
                    spark.sql(
                            """
                    SELECT /*+ SHUFFLE_HASH(ranks) */
                      edges.value AS key, sum(20 + ranks.value * 7 DIV 64) AS value
                    FROM edges JOIN ranks ON edges.key = ranks.key GROUP BY edges.value""");
        }
        return sortSmallResult(ranks);
    }

    /** Keys are nearly unique per task, so the rows are shuffled without partial aggregation. */
    private Dataset<Row> aggregateKeys() {
        readRows().createOrReplaceTempView("input_rows");
        return sortSmallResult(
                spark.sql(
                        """
                WITH totals AS (
                  SELECT key AS input_key, count(*) AS row_count, sum(value) AS value_sum
                  FROM (SELECT /*+ REPARTITION(key) */ * FROM input_rows) GROUP BY key)
                SELECT row_count AS key, count(*), sum(input_key ^ value_sum) FROM totals GROUP BY row_count"""));
    }

    /** RDDs run all rounds as one job, without planning and code generation per round. */
    private Dataset<Row> computeRanks(long nodeCount) {
        int partitionCount =
                (int) Math.min(spark.sparkContext().defaultParallelism(), 1 + nodeCount / 20_000);
        JavaPairRDD<Long, Long> ranks =
                readRows().javaRDD().mapToPair(row -> new Tuple2<>(row.getLong(0), row.getLong(1)));
        for (int round = 0; round < ROUND_COUNT; round++) {
            ranks =
                    ranks.flatMapToPair(
                                    node -> {
                                        long id = node._1();
                                        Long share = 75 + (node._2() * 7 / 16);
                                        return List.of(
                                                        new Tuple2<>((id + 1) % nodeCount, share),
                                                        new Tuple2<>(
                                                                (id * id + 7) % nodeCount, share))
                                                .iterator();
                                    })
                            .reduceByKey(new HashPartitioner(partitionCount), Long::sum);
        }
        return sortSmallResult(
                spark.createDataset(ranks.rdd(), Encoders.tuple(Encoders.LONG(), Encoders.LONG()))
                        .toDF("key", "value"));
    }
}
