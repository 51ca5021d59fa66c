package io.spotline.examples.suite;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Job;
import io.spotline.execution.local.LocalRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares each job with a direct computation in memory. */
class SuiteTest {
    private static final int ROW_COUNT = 2000;

    @TempDir Path input;
    @TempDir Path output;

    @Test
    void sortsLinesOf100Bytes() throws Exception {
        List<String> result = runJob("sort", new SortJob());

        assertThat(result)
                .isEqualTo(readLines(input.resolve("rows")).stream().sorted().toList())
                .hasSize(ROW_COUNT)
                .allMatch(line -> line.length() == 99);
    }

    @Test
    void joinsSalesWithProducts() throws Exception {
        List<String> result = runJob("skewed-join", new SkewedJoinJob());

        List<long[]> products = readTable("products");
        Map<Long, long[]> expected = new TreeMap<>();
        for (long[] sale : readTable("rows")) {
            long[] product = products.get((int) sale[0]);
            addRow(expected, product[1], sale[1] * product[2]);
        }
        assertThat(result).isEqualTo(formatTotals(expected, "%d\t%d\t%d"));
    }

    @Test
    void buildsAHistogramOfKeyCounts() throws Exception {
        List<String> result = runJob("aggregation", new AggregationJob());

        Map<Long, long[]> expected = new TreeMap<>();
        sumRows().forEach((key, total) -> addRow(expected, total[0], key ^ total[1]));
        assertThat(result).isEqualTo(formatTotals(expected, "%d\t%d\t%d"));
    }

    @Test
    void iterates100Rounds() throws Exception {
        List<String> result = runJob("iterative", new IterativeJob());

        Map<Long, long[]> ranks = sumRows();
        for (int round = 0; round < 100; round++) {
            Map<Long, long[]> nextRanks = new TreeMap<>();
            ranks.forEach(
                    (node, total) -> {
                        long share = 75 + total[1] * 7 / 16;
                        addRow(nextRanks, (node + 1) % ROW_COUNT, share);
                        addRow(nextRanks, (node * node + 7) % ROW_COUNT, share);
                    });
            ranks = nextRanks;
        }
        assertThat(result).isEqualTo(formatTotals(ranks, "%d\t%3$d"));
    }

    @Test
    void joinsFourTables() throws Exception {
        List<String> result = runJob("multi-join", new MultiJoinJob());

        List<long[]> products = readTable("products");
        List<long[]> orders = readTable("orders");
        List<long[]> customers = readTable("customers");
        Map<Long, long[]> expected = new TreeMap<>();
        for (long[] line : readTable("rows")) {
            long[] product = products.get((int) line[1]);
            if (product[1] < 100) {
                long[] customer = customers.get((int) orders.get((int) line[0])[1]);
                addRow(expected, customer[1], line[2] * product[2]);
            }
        }
        assertThat(result).isNotEmpty().isEqualTo(formatTotals(expected, "%d\t%d\t%d"));
    }

    @Test
    void joinsTheEdgesInEachOf10Rounds() throws Exception {
        List<String> result = runJob("iterative-join", new IterativeJoinJob());

        List<long[]> edges = readTable("edges");
        Map<Long, long[]> ranks = sumRows();
        for (int round = 0; round < 10; round++) {
            Map<Long, long[]> nextRanks = new TreeMap<>();
            for (long[] edge : edges) {
                long[] source = ranks.get(edge[0]);
                if (source != null) {
                    addRow(nextRanks, edge[1], 20 + source[1] * 7 / 64);
                }
            }
            ranks = nextRanks;
        }
        assertThat(result).isNotEmpty().isEqualTo(formatTotals(ranks, "%d\t%3$d"));
    }

    @Test
    void sumsSmallFiles() throws Exception {
        assertThat(runJob("small-files", new SmallFilesJob()))
                .isEqualTo(formatTotals(sumRows(), "%d\t%3$d"));
    }

    @Test
    void writesOneRow() throws Exception {
        assertThat(runJob("trivial", new TrivialJob())).containsExactly("0");
    }

    private List<String> runJob(String workload, Job job) throws Exception {
        GenerateSuiteInput.writeInput(workload, ROW_COUNT, 1, input);
        LocalRunner.runJob(
                job,
                Map.of("input", input.toString(), "rows", Integer.toString(ROW_COUNT)),
                output);
        return readLines(output.resolve("result"));
    }

    private Map<Long, long[]> sumRows() throws IOException {
        Map<Long, long[]> totals = new TreeMap<>();
        readTable("rows").forEach(row -> addRow(totals, row[0], row[1]));
        return totals;
    }

    /** A total is a row count and a sum. */
    private static void addRow(Map<Long, long[]> totals, long key, long value) {
        long[] total = totals.computeIfAbsent(key, _ -> new long[2]);
        total[0]++;
        total[1] += value;
    }

    private static List<String> formatTotals(Map<Long, long[]> totals, String format) {
        List<String> lines = new ArrayList<>();
        totals.forEach((key, total) -> lines.add(format.formatted(key, total[0], total[1])));
        return lines;
    }

    private List<long[]> readTable(String name) throws IOException {
        return readLines(input.resolve(name)).stream()
                .map(line -> Arrays.stream(line.split("\t")).mapToLong(Long::parseLong).toArray())
                .toList();
    }

    private static List<String> readLines(Path directory) throws IOException {
        List<String> lines = new ArrayList<>();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.sorted().toList()) {
                lines.addAll(Files.readAllLines(file));
            }
        }
        return lines;
    }
}
