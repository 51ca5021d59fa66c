package io.spotline.examples.suite;

import io.spotline.examples.Arguments;
import io.spotline.examples.LineWriter;
import io.spotline.examples.SplitMix64;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.stream.LongStream;

/** Writes the input of one suite job. The bytes depend only on the workload, rows and seed. */
public final class GenerateSuiteInput {
    private static final int ROWS_PER_FILE = 500_000;
    private static final int ROWS_PER_SMALL_FILE = 100;
    private static final int SALES_PER_PRODUCT = 5;
    private static final int CATEGORY_COUNT = 1000;
    private static final int LINES_PER_ORDER = 4;
    private static final int LINES_PER_PRODUCT = 30;
    private static final int ORDERS_PER_CUSTOMER = 10;
    private static final int REGION_COUNT = 25;
    private static final int EDGES_PER_NODE = 8;

    @FunctionalInterface
    private interface RowGenerator {
        String generateRow(SplitMix64 random, long rowIndex);
    }

    private final Path outputDirectory;
    private final long seed;

    private GenerateSuiteInput(Path outputDirectory, long seed) {
        this.outputDirectory = outputDirectory;
        this.seed = seed;
    }

    public static void main(String[] arguments) throws IOException {
        if (arguments.length != 4) {
            System.err.println("usage: GenerateSuiteInput WORKLOAD ROWS SEED OUTPUT_DIRECTORY");
            System.exit(2);
        }
        writeInput(
                arguments[0],
                Arguments.parseLong("ROWS", arguments[1]),
                Arguments.parseLong("SEED", arguments[2]),
                Path.of(arguments[3]));
    }

    static void writeInput(String workload, long rowCount, long seed, Path outputDirectory)
            throws IOException {
        if (rowCount < 1 || rowCount > Integer.MAX_VALUE) {
            throw new IllegalArgumentException("ROWS must be 1 to 2^31 - 1: " + rowCount);
        }
        new GenerateSuiteInput(outputDirectory, seed).writeTables(workload, (int) rowCount);
    }

    private void writeTables(String workload, int rowCount) throws IOException {
        switch (workload) {
            case "sort" ->
                    writeTable(
                            "rows", rowCount, ROWS_PER_FILE, GenerateSuiteInput::generateSortRow);
            case "skewed-join" -> {
                int productCount = Math.ceilDiv(rowCount, SALES_PER_PRODUCT);
                writeTable(
                        "rows",
                        rowCount,
                        ROWS_PER_FILE,
                        (random, _) ->
                                drawZipfIndex(random, productCount) + "\t" + random.nextInt(100));
                writeProducts(productCount);
            }
            case "multi-join" -> {
                int orderCount = Math.ceilDiv(rowCount, LINES_PER_ORDER);
                int customerCount = Math.ceilDiv(orderCount, ORDERS_PER_CUSTOMER);
                int productCount = Math.ceilDiv(rowCount, LINES_PER_PRODUCT);
                writeTable(
                        "rows",
                        rowCount,
                        ROWS_PER_FILE,
                        (random, index) ->
                                index / LINES_PER_ORDER
                                        + "\t"
                                        + random.nextInt(productCount)
                                        + "\t"
                                        + random.nextInt(100));
                writeKeyValues("orders", orderCount, customerCount);
                writeKeyValues("customers", customerCount, REGION_COUNT);
                writeProducts(productCount);
            }
            case "iterative-join" -> {
                int nodeCount = Math.ceilDiv(rowCount, EDGES_PER_NODE);
                writeKeyValues("rows", nodeCount, 1_000_000);
                writeTable(
                        "edges",
                        rowCount,
                        ROWS_PER_FILE,
                        (random, index) ->
                                index / EDGES_PER_NODE + "\t" + drawZipfIndex(random, nodeCount));
            }
            case "aggregation" ->
                    writeTable(
                            "rows",
                            rowCount,
                            ROWS_PER_FILE,
                            (random, _) ->
                                    random.nextInt(Math.ceilDiv(rowCount, 2))
                                            + "\t"
                                            + random.nextInt(1_000_000));
            case "iterative" -> writeKeyValues("rows", rowCount, 1_000_000);
            case "small-files" ->
                    writeTable(
                            "rows",
                            rowCount,
                            ROWS_PER_SMALL_FILE,
                            (random, _) -> random.nextInt(1000) + "\t" + random.nextInt(1_000_000));
            case "trivial" -> Files.createDirectories(outputDirectory);
            default ->
                    throw new IllegalArgumentException(
                            "WORKLOAD must be sort, skewed-join, multi-join, aggregation, iterative, iterative-join, small-files or trivial: "
                                    + workload);
        }
    }

    private void writeProducts(int productCount) throws IOException {
        writeTable(
                "products",
                productCount,
                ROWS_PER_FILE,
                (random, id) ->
                        id + "\t" + random.nextInt(CATEGORY_COUNT) + "\t" + random.nextInt(10_000));
    }

    /** Writes consecutive keys from 0, with uniform values below {@code valueCount}. */
    private void writeKeyValues(String name, int rowCount, int valueCount) throws IOException {
        writeTable(
                name,
                rowCount,
                ROWS_PER_FILE,
                (random, key) -> key + "\t" + random.nextInt(valueCount));
    }

    /** The payload starts with the row index, so a sort of whole lines equals a stable sort. */
    private static String generateSortRow(SplitMix64 random, long rowIndex) {
        ByteBuffer bytes = ByteBuffer.allocate(8 * Long.BYTES);
        while (bytes.hasRemaining()) {
            bytes.putLong(random.nextLong());
        }
        String text = Base64.getEncoder().encodeToString(bytes.array());
        return text.substring(0, 10)
                + "\t"
                + HexFormat.of().toHexDigits(rowIndex)
                + text.substring(10, 82);
    }

    /** Draws index i with a probability of about {@code 1 / ((i + 1.5) * ln(count + 1))}. */
    private static long drawZipfIndex(SplitMix64 random, int count) {
        double uniform = (random.nextLong() >>> 11) * 0x1.0p-53;
        return (long) StrictMath.pow(count + 1.0, uniform) - 1;
    }

    private void writeTable(String name, long rowCount, int rowsPerFile, RowGenerator generator)
            throws IOException {
        Path directory =
                Files.createDirectory(Files.createDirectories(outputDirectory).resolve(name));
        LongStream.range(0, Math.ceilDiv(rowCount, rowsPerFile))
                .parallel()
                .forEach(
                        fileIndex -> {
                            SplitMix64 random = new SplitMix64(seed, name.hashCode(), fileIndex, 0);
                            String fileName = String.format(Locale.ROOT, "%08d.tsv", fileIndex);
                            long end = Math.min(rowCount, (fileIndex + 1) * rowsPerFile);
                            try (LineWriter lines = new LineWriter(directory.resolve(fileName))) {
                                for (long index = fileIndex * rowsPerFile; index < end; index++) {
                                    lines.emit(generator.generateRow(random, index));
                                }
                            } catch (IOException exception) {
                                throw new UncheckedIOException(exception);
                            }
                        });
    }
}
