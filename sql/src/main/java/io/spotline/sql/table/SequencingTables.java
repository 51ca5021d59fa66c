package io.spotline.sql.table;

import static io.spotline.sql.plan.SqlType.Scalar.BIGINT;
import static io.spotline.sql.plan.SqlType.Scalar.DOUBLE;
import static io.spotline.sql.plan.SqlType.Scalar.INTEGER;
import static io.spotline.sql.plan.SqlType.Scalar.VARCHAR;

import io.spotline.api.HeaderFormat;
import io.spotline.genomics.BamFormat;
import io.spotline.genomics.CramFormat;
import io.spotline.sql.function.ScalarFunctions;
import io.spotline.sql.function.TextTypes;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.Table;
import io.spotline.sql.runtime.SequencingFields;
import io.spotline.sql.runtime.SequencingFiles;
import io.spotline.sql.runtime.TextValues;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The columns of one sequencing table, each a function of the file's record. */
final class SequencingTables {
    private static final Pattern SAM_CONTIG = Pattern.compile("^@SQ.*?\tSN:([^\t]+)");
    // The fifth field of a record, whose separators are tabs or spaces.
    private static final Pattern BED_SCORE =
            Pattern.compile(
                    "(?m)^(?!#)(?:(?:[^\\t\\r\\n]*+\\t){4}|\\S++ ++\\d++ ++\\d++ ++\\S++ ++) *+(\\S++)");
    // Typical sizes of a stored record.
    private static final int BINARY_READ_BYTES = 60;
    private static final int TEXT_READ_BYTES = 350;
    private static final int REGION_BYTES = 40;
    private static final int FEATURE_BYTES = 300;

    final Plan.Scan scan;
    final Column record;
    private final List<Assignment> columns = new ArrayList<>();

    SequencingTables(
            InputFiles files,
            Class<?> recordType,
            Table.Format.Sequencing format,
            int bytesPerRow) {
        record = new Column("record", new SqlType.Opaque(recordType));
        List<Table.StoredColumn> stored =
                List.of(new Table.StoredColumn(record.getName(), record.type(), false));
        scan =
                new Plan.Scan(
                        new Table(
                                files.glob(), format, stored, files.estimateRowCount(bytesPerRow)),
                        List.of(record),
                        List.of());
    }

    static Supplier<Plan.Project> inspectAlignments(InputFiles files, String reference) {
        List<String> formatNames =
                files.objects().stream()
                        .map(object -> getFormatName(object.logicalUri()))
                        .distinct()
                        .toList();
        if (formatNames.size() > 1) {
            throw new QueryException(
                    "%s matches files of the formats %s; read each format with its own read_bam, and combine them with UNION ALL"
                            .formatted(files.glob(), formatNames));
        }
        boolean isText = formatNames.contains("SAM");
        Table.Format.Sequencing format;
        if (formatNames.contains("CRAM")) {
            format =
                    new Table.Format.Sequencing(
                            "readCram",
                            List.of(reference),
                            findIndexedContigs(files, new CramFormat(), SAM_CONTIG, ".crai"));
        } else {
            format =
                    isText
                            ? createUnindexed("readSam")
                            : new Table.Format.Sequencing(
                                    "readBam",
                                    List.of(),
                                    findIndexedContigs(
                                            files, new BamFormat(), SAM_CONTIG, ".bai", ".csi"));
        }
        return () ->
                new SequencingTables(
                                files,
                                SequencingFiles.Alignment.class,
                                format,
                                isText ? TEXT_READ_BYTES : BINARY_READ_BYTES)
                        .addField("name", VARCHAR, "getName")
                        .addField("flags", INTEGER, "getFlags")
                        .addInterval()
                        .addField("mapping_quality", INTEGER, "getMappingQuality")
                        .addField("cigar", VARCHAR, "getCigar")
                        .addField("mate_contig", VARCHAR, "getMateContig")
                        .addField("mate_start_position", BIGINT, "getMateStart")
                        .addField("template_length", INTEGER, "getTemplateLength")
                        .addField("bases", VARCHAR, "getBases")
                        .addField("qualities", VARCHAR, "getQualities")
                        .addField("tags", VARCHAR, "getTags")
                        .finishTable();
    }

    private static String getFormatName(String uri) {
        if (uri.matches("(?is).*\\.cram")) {
            return "CRAM";
        }
        return uri.matches("(?is).*\\.sam(?!\\.bam)(\\.\\w+)?") ? "SAM" : "BAM";
    }

    static Supplier<Plan.Project> inspectReads(InputFiles files) {
        return () ->
                new SequencingTables(
                                files,
                                SequencingFiles.Read.class,
                                createUnindexed("readFastq"),
                                TEXT_READ_BYTES)
                        .addField("name", VARCHAR, "getName")
                        .addField("comment", VARCHAR, "getComment")
                        .addField("bases", VARCHAR, "getBases")
                        .addField("qualities", VARCHAR, "getQualities")
                        .finishTable();
    }

    /** Some tools write text in the column of the score. */
    static Supplier<Plan.Project> inspectRegions(InputFiles files) {
        List<String> scores =
                CsvTables.readSamples(files).stream()
                        .flatMap(
                                sample ->
                                        BED_SCORE
                                                .matcher(sample.text())
                                                .results()
                                                .filter(
                                                        match ->
                                                                sample.isComplete()
                                                                        || match.end()
                                                                                < sample.text()
                                                                                        .length()))
                        .map(match -> match.group(1))
                        .filter(text -> !TextValues.isNullMarker(text))
                        .toList();
        boolean hasNumericScores =
                scores.stream().allMatch(text -> TextValues.parseDouble(text) != null);
        TextSample textSample = new TextSample();
        if (!hasNumericScores) {
            scores.forEach(textSample::addValue);
        }
        return () -> {
            SequencingTables table =
                    new SequencingTables(
                            files,
                            SequencingFiles.Region.class,
                            createUnindexed("readBed"),
                            REGION_BYTES);
            Expression score = table.getField(VARCHAR, "getScore");
            if (hasNumericScores) {
                score =
                        TextTypes.convertText(
                                Call.create(TextValues.class, "removeNullMarker", VARCHAR, score),
                                DOUBLE,
                                "score",
                                "read the file with read_csv");
            }
            table.addInterval().addField("name", VARCHAR, "getName");
            table.columns.add(
                    new Assignment(textSample.createColumn("score", score.type()), score));
            return table.addField("strand", VARCHAR, "getStrand")
                    .addField("other_columns", VARCHAR, "getOtherColumns")
                    .finishTable();
        };
    }

    static Supplier<Plan.Project> inspectFeatures(InputFiles files, String methodName) {
        return () -> {
            SequencingTables table =
                    new SequencingTables(
                                    files,
                                    SequencingFiles.Feature.class,
                                    createUnindexed(methodName),
                                    FEATURE_BYTES)
                            .addInterval()
                            .addField("source", VARCHAR, "getSource")
                            .addField("type", VARCHAR, "getType")
                            .addField("score", DOUBLE, "getScore")
                            .addField("strand", VARCHAR, "getStrand")
                            .addField("phase", INTEGER, "getPhase");
            Expression attributes = table.getField(new SqlType.ListType(VARCHAR), "getAttributes");
            for (String name : List.of("gene_id", "gene_name", "transcript_id")) {
                table.addColumn(
                        name,
                        ScalarFunctions.createCall(
                                "get_attribute", List.of(attributes, Literal.createText(name))));
            }
            return table.addColumn("attributes", attributes).finishTable();
        };
    }

    private static Table.Format.Sequencing createUnindexed(String methodName) {
        return new Table.Format.Sequencing(methodName, List.of(), Set.of());
    }

    /** Returns the contigs of all headers, or none unless each file has an index beside it. */
    static Set<String> findIndexedContigs(
            InputFiles files, HeaderFormat<?> format, Pattern contigLine, String... extensions) {
        List<Boolean> hasIndexes =
                files.mapObjects(
                        object -> {
                            for (String extension : extensions) {
                                if (files.store().findObject(object.uri() + extension).isPresent()
                                        || files.store()
                                                .findObject(
                                                        object.uri()
                                                                .replaceFirst(
                                                                        "\\.(bam|cram)$",
                                                                        extension))
                                                .filter(index -> !index.uri().equals(object.uri()))
                                                .isPresent()) {
                                    return true;
                                }
                            }
                            return false;
                        });
        if (hasIndexes.contains(false)) {
            return Set.of();
        }
        List<Set<String>> contigSets =
                files.inspectFiles(
                        file ->
                                format.readHeader(file).stream()
                                        .flatMap(line -> contigLine.matcher(line).results())
                                        .map(match -> match.group(1))
                                        .collect(Collectors.toSet()));
        Set<String> contigs = new HashSet<>(contigSets.getFirst());
        contigSets.forEach(contigs::retainAll);
        return contigs;
    }

    Expression getField(SqlType type, String methodName) {
        return Call.create(SequencingFields.class, methodName, type, record);
    }

    SequencingTables addField(String name, SqlType type, String methodName) {
        return addColumn(name, getField(type, methodName));
    }

    SequencingTables addInterval() {
        return addField("contig", VARCHAR, "getContig")
                .addField("start_position", BIGINT, "getStart")
                .addField("end_position", BIGINT, "getEnd");
    }

    SequencingTables addColumn(String name, Expression value) {
        columns.add(new Assignment(new Column(name, value.type()), value));
        return this;
    }

    Plan.Project finishTable() {
        return finishTable(scan);
    }

    Plan.Project finishTable(Plan input) {
        return new Plan.Project(input, addField("file_name", VARCHAR, "getFileName").columns);
    }
}
