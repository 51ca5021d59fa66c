package io.spotline.sql.table;

import io.spotline.format.source.PlannedListings;
import io.spotline.protocol.message.PlannedListing;
import io.spotline.sql.function.Arithmetic;
import io.spotline.sql.function.Casts;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Provenance;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.SqlType.Scalar;
import io.spotline.sql.runtime.Integers;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The table functions of one script, which inspects each table's files once. */
public final class TableFunctions {
    private final ObjectStore store;
    private final Path workingDirectory;
    // Each result has new columns.
    private final Map<TableArguments, Supplier<Plan.Project>> plannersByCall = new HashMap<>();

    private final Map<String, List<ObjectInfo>> listingsByGlob = new TreeMap<>();
    private boolean hasRelativePath;

    public TableFunctions(ObjectStore store, Path workingDirectory) {
        this.store = store;
        this.workingDirectory = workingDirectory;
    }

    /** Returns the table, whose assignments are the columns that a query sees. */
    public Plan.Project planCall(TableArguments arguments) {
        return plannersByCall.computeIfAbsent(arguments, this::inspectTable).get();
    }

    /** Returns the files that the tables so far were derived from. */
    public List<PlannedListing> getListings() {
        return listingsByGlob.entrySet().stream()
                .map(entry -> PlannedListings.describeListing(entry.getKey(), entry.getValue()))
                .toList();
    }

    private Supplier<Plan.Project> inspectTable(TableArguments arguments) {
        return switch (arguments.functionName()) {
            case "read_parquet" -> ParquetTables.inspectFiles(listFiles(arguments.getGlob()));
            case "read_csv" ->
                    CsvTables.inspectFiles(
                            listFiles(
                                    arguments.getGlob(
                                            "delim",
                                            "header",
                                            "nullstr",
                                            "all_varchar",
                                            "skip_empty_rows")),
                            arguments);
            case "read_bam" ->
                    SequencingTables.inspectAlignments(
                            listFiles(arguments.getGlob("reference")),
                            arguments
                                    .findText("reference")
                                    .filter(glob -> !glob.isEmpty())
                                    .map(this::resolveGlob)
                                    .orElse(""));
            case "read_fastq" -> SequencingTables.inspectReads(listFiles(arguments.getGlob()));
            case "read_bed" -> SequencingTables.inspectRegions(listFiles(arguments.getGlob()));
            case "read_gtf" ->
                    SequencingTables.inspectFeatures(listFiles(arguments.getGlob()), "readGtf");
            case "read_gff" ->
                    SequencingTables.inspectFeatures(listFiles(arguments.getGlob()), "readGff");
            case "read_vcf" ->
                    VcfTables.inspectFiles(
                            listFiles(arguments.getGlob("genotypes")),
                            arguments.getFlag("genotypes", false));
            case "generate_series" -> () -> planSeries(arguments);
            default ->
                    throw new QueryException(
                            "the table function %s is unknown; use read_parquet, read_csv, read_bam, read_fastq, read_vcf, read_bed, read_gtf, read_gff or generate_series"
                                    .formatted(arguments.functionName()));
        };
    }

    /** Makes a relative path absolute, because the job can be defined in another directory. */
    public String resolveGlob(String glob) {
        return StorageUris.resolveGlob(glob, getBaseDirectory(glob));
    }

    public String resolveUri(String uri) {
        return StorageUris.resolveUri(uri, getBaseDirectory(uri));
    }

    /** Returns whether a path so far has needed the working directory. */
    public boolean hasRelativePath() {
        return hasRelativePath;
    }

    private Path getBaseDirectory(String path) {
        hasRelativePath |= !path.startsWith("/") && !path.matches("(?s)(s3|file)://.*");
        return workingDirectory;
    }

    private InputFiles listFiles(String glob) {
        return InputFiles.listFiles(store, glob, getBaseDirectory(glob), listingsByGlob);
    }

    private static Plan.Project planSeries(TableArguments arguments) {
        arguments.checkShape(2, "the first and the last integer");
        long first =
                (Long) arguments.evaluateArgument(arguments.positional().getFirst(), Scalar.BIGINT);
        long last =
                (Long) arguments.evaluateArgument(arguments.positional().getLast(), Scalar.BIGINT);
        SqlType type = Casts.findIntegerType(arguments.positional());
        Plan.Range range =
                new Plan.Range(
                        new Column("index", Scalar.BIGINT),
                        last < first ? 0 : Integers.add(Integers.subtract(last, first), 1L));
        return new Plan.Project(
                range,
                List.of(
                        new Assignment(
                                new Column(
                                        "generate_series",
                                        type,
                                        type == Scalar.INTEGER
                                                ? new Provenance.SeriesTerm(
                                                        Math.max(Math.abs(first), Math.abs(last)),
                                                        /* isTight= */ true)
                                                : Provenance.NONE),
                                Casts.castValue(
                                        Arithmetic.ADD.createCall(
                                                range.column(), Literal.createLong(first)),
                                        type))));
    }
}
