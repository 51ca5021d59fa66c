package io.spotline.sql.table;

import io.spotline.sql.function.Arithmetic;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType.Scalar;
import io.spotline.sql.runtime.Integers;
import io.spotline.storage.object.ObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The table functions of one script, which inspects each table's files once. */
public final class TableFunctions {
    private final ObjectStore store;
    // Each result has new columns.
    private final Map<TableArguments, Supplier<Plan.Project>> plannersByCall = new HashMap<>();

    public TableFunctions(ObjectStore store) {
        this.store = store;
    }

    /** Returns the table, whose assignments are the columns that a query sees. */
    public Plan.Project planCall(TableArguments arguments) {
        return plannersByCall.computeIfAbsent(arguments, this::inspectTable).get();
    }

    private Supplier<Plan.Project> inspectTable(TableArguments arguments) {
        return switch (arguments.functionName()) {
            case "read_parquet" ->
                    ParquetTables.inspectFiles(InputFiles.listFiles(store, arguments.getGlob()));
            case "read_csv" ->
                    CsvTables.inspectFiles(
                            InputFiles.listFiles(
                                    store,
                                    arguments.getGlob(
                                            "delim",
                                            "header",
                                            "nullstr",
                                            "all_varchar",
                                            "skip_empty_rows")),
                            arguments);
            case "read_bam" ->
                    SequencingTables.inspectAlignments(
                            InputFiles.listFiles(store, arguments.getGlob("reference")),
                            arguments.findText("reference").orElse(""));
            case "read_fastq" ->
                    SequencingTables.inspectReads(InputFiles.listFiles(store, arguments.getGlob()));
            case "read_bed" ->
                    SequencingTables.inspectRegions(
                            InputFiles.listFiles(store, arguments.getGlob()));
            case "read_gtf" ->
                    SequencingTables.inspectFeatures(
                            InputFiles.listFiles(store, arguments.getGlob()), "readGtf");
            case "read_gff" ->
                    SequencingTables.inspectFeatures(
                            InputFiles.listFiles(store, arguments.getGlob()), "readGff");
            case "read_vcf" ->
                    VcfTables.inspectFiles(
                            InputFiles.listFiles(store, arguments.getGlob("genotypes")),
                            arguments.getFlag("genotypes", false));
            case "generate_series" -> () -> planSeries(arguments);
            default ->
                    throw new QueryException(
                            "the table function %s is unknown; use read_parquet, read_csv, read_bam, read_fastq, read_vcf, read_bed, read_gtf, read_gff or generate_series"
                                    .formatted(arguments.functionName()));
        };
    }

    private static Plan.Project planSeries(TableArguments arguments) {
        arguments.checkShape(2, "the first and the last integer");
        long first =
                (Long) arguments.evaluateArgument(arguments.positional().getFirst(), Scalar.BIGINT);
        long last =
                (Long) arguments.evaluateArgument(arguments.positional().getLast(), Scalar.BIGINT);
        Plan.Range range =
                new Plan.Range(
                        new Column("index", Scalar.BIGINT),
                        last < first ? 0 : Integers.add(Integers.subtract(last, first), 1L));
        return new Plan.Project(
                range,
                List.of(
                        new Assignment(
                                new Column("generate_series", Scalar.BIGINT),
                                Arithmetic.ADD.createCall(
                                        range.column(), Literal.createLong(first)))));
    }
}
