package io.spotline.sql.table;

import static io.spotline.sql.plan.SqlType.Scalar.BIGINT;
import static io.spotline.sql.plan.SqlType.Scalar.BOOLEAN;
import static io.spotline.sql.plan.SqlType.Scalar.DOUBLE;
import static io.spotline.sql.plan.SqlType.Scalar.VARCHAR;

import io.spotline.genomics.VcfFormat;
import io.spotline.sql.function.Casts;
import io.spotline.sql.function.ScalarFunctions;
import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.SqlType.ListType;
import io.spotline.sql.plan.Table;
import io.spotline.sql.runtime.SequencingFields;
import io.spotline.sql.runtime.SequencingFiles;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code read_vcf}. The headers give INFO and the genotypes their types. */
final class VcfTables {
    private static final Pattern CONTIG = Pattern.compile("^##contig=<(?:.*?,)??ID=([^,>]+)");
    private static final ListType TEXTS = new ListType(VARCHAR);
    private static final int VARIANT_BYTES = 200;

    private record Definition(String typeName, boolean isList) {}

    private VcfTables() {}

    /** With {@code hasGenotypes}, the table has one row per variant and sample. */
    static Supplier<Plan.Project> inspectFiles(InputFiles files, boolean hasGenotypes) {
        List<List<String>> headers =
                files.selectNonEmpty(Integer.MAX_VALUE).inspectFiles(new VcfFormat()::readHeader);
        boolean hasDifferentSamples =
                headers.stream().map(SequencingFiles::getSampleNames).distinct().count() > 1;
        var format =
                new Table.Format.Sequencing(
                        "readVcf",
                        List.of(hasDifferentSamples),
                        SequencingTables.findIndexedContigs(
                                files, new VcfFormat(), CONTIG, ".tbi", ".csi"));
        Map<String, Definition> infoFields = parseDefinitions(headers, "##INFO=");
        Map<String, Definition> sampleFields = parseDefinitions(headers, "##FORMAT=");
        sampleFields.putIfAbsent("GT", new Definition("String", false));
        return () -> {
            SequencingTables table =
                    new SequencingTables(
                                    files, SequencingFiles.Variant.class, format, VARIANT_BYTES)
                            .addInterval()
                            .addField("id", VARCHAR, "getId")
                            .addField("reference", VARCHAR, "getReference")
                            .addField("alternates", TEXTS, "getAlternates")
                            .addField("quality", DOUBLE, "getQuality")
                            .addField("filter", VARCHAR, "getFilter");
            if (!infoFields.isEmpty()) {
                table.addColumn(
                        "info",
                        createStruct(table.getField(VARCHAR, "getInfo"), infoFields, "findInfo"));
            }
            return hasGenotypes ? addGenotypes(table, sampleFields) : table.finishTable();
        };
    }

    private static Plan.Project addGenotypes(
            SequencingTables table, Map<String, Definition> fields) {
        Column sample = new Column("sample", VARCHAR);
        Column ordinal = new Column("ordinality", BIGINT);
        Expression text =
                ScalarFunctions.createCall(
                        "concat_ws",
                        List.of(
                                Literal.createText("\t"),
                                table.getField(VARCHAR, "getFormat"),
                                sample));
        return table.addColumn(
                        "sample",
                        Call.create(
                                SequencingFields.class,
                                "getSampleName",
                                VARCHAR,
                                table.record,
                                ordinal))
                .addColumn("genotype", createStruct(text, fields, "findSampleValue"))
                .finishTable(
                        new Plan.Unnest(
                                table.scan, table.getField(TEXTS, "getSamples"), sample, ordinal));
    }

    /** A field that two headers define differently is text. */
    private static Map<String, Definition> parseDefinitions(
            List<List<String>> headers, String prefix) {
        Map<String, Definition> definitions = new LinkedHashMap<>();
        headers.stream()
                .flatMap(List::stream)
                .filter(line -> line.startsWith(prefix))
                .distinct()
                .map(line -> line.replaceAll("\"(?:[^\"\\\\]++|\\\\.)*+\"", ""))
                .forEach(
                        line ->
                                definitions.merge(
                                        getProperty(line, "ID"),
                                        new Definition(
                                                getProperty(line, "Type"),
                                                !getProperty(line, "Number").equals("1")),
                                        (first, second) ->
                                                first.equals(second)
                                                        ? first
                                                        : new Definition("String", false)));
        return definitions;
    }

    private static String getProperty(String line, String name) {
        Matcher value = Pattern.compile("[<,] *" + name + "=([^,>]*)").matcher(line);
        return value.find() ? value.group(1) : "";
    }

    private static Expression createStruct(
            Expression text, Map<String, Definition> definitions, String finderName) {
        List<SqlType.Struct.Field> fields = new ArrayList<>();
        List<Expression> operands = new ArrayList<>(List.of(text));
        definitions.forEach(
                (name, definition) -> {
                    SqlType type =
                            definition.typeName.equals("Integer")
                                    ? BIGINT
                                    : definition.typeName.equals("Float") ? DOUBLE : VARCHAR;
                    Expression found =
                            Call.create(
                                    SequencingFields.class,
                                    finderName,
                                    VARCHAR,
                                    text,
                                    Literal.createText(name));
                    if (definition.typeName.equals("Flag")) {
                        operands.add(
                                Call.create(
                                        SequencingFields.class,
                                        "hasFlag",
                                        BOOLEAN,
                                        text,
                                        Literal.createText(name)));
                    } else if (definition.isList) {
                        operands.add(
                                Call.create(
                                        SequencingFields.class,
                                        "parseValues",
                                        new ListType(type),
                                        found,
                                        Literal.createText(definition.typeName)));
                    } else {
                        operands.add(Casts.castValue(found, type));
                    }
                    fields.add(new SqlType.Struct.Field(name, operands.getLast().type()));
                });
        return Operation.create(Operator.STRUCT, new SqlType.Struct(fields), operands);
    }
}
