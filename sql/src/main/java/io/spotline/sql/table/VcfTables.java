package io.spotline.sql.table;

import static io.spotline.sql.plan.SqlType.Scalar.BIGINT;
import static io.spotline.sql.plan.SqlType.Scalar.BOOLEAN;
import static io.spotline.sql.plan.SqlType.Scalar.DOUBLE;
import static io.spotline.sql.plan.SqlType.Scalar.VARCHAR;

import io.spotline.genomics.VcfFormat;
import io.spotline.sql.function.Casts;
import io.spotline.sql.function.ScalarFunctions;
import io.spotline.sql.function.TextTypes;
import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.SqlType.ListType;
import io.spotline.sql.plan.Table;
import io.spotline.sql.runtime.SequencingFields;
import io.spotline.sql.runtime.SequencingFiles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** {@code read_vcf}. The headers give INFO and the genotypes their types. */
final class VcfTables {
    private static final Pattern CONTIG = Pattern.compile("^##contig=<(?:.*?,)??ID=([^,>]+)");
    private static final ListType TEXTS = new ListType(VARCHAR);
    private static final int VARIANT_BYTES = 200;

    /** {@code typeNames} are those of all headers. */
    private record Definition(Set<String> typeNames, boolean isList) {
        Definition mergeWith(Definition other) {
            Set<String> names = new TreeSet<>(typeNames);
            names.addAll(other.typeNames);
            return new Definition(names, isList || other.isList);
        }

        /** Returns the type that holds the values of all headers, if there is one. */
        Optional<String> findTypeName() {
            if (typeNames.size() == 1) {
                return typeNames.stream().findFirst();
            } else if (typeNames.equals(Set.of("Integer", "Float"))) {
                return Optional.of("Float");
            }
            return Optional.of("String")
                    .filter(
                            _ ->
                                    Collections.disjoint(
                                            typeNames, Set.of("Integer", "Float", "Flag")));
        }
    }

    private VcfTables() {}

    /** With {@code hasGenotypes}, the table has one row per variant and sample. */
    static Supplier<Plan.Project> inspectFiles(InputFiles files, boolean hasGenotypes) {
        InputFiles nonEmpty = files.selectNonEmpty(Integer.MAX_VALUE);
        List<List<String>> headers = nonEmpty.inspectFiles(new VcfFormat()::readHeader);
        compareContigs(nonEmpty, headers);
        var format =
                new Table.Format.Sequencing(
                        "readVcf",
                        List.of(),
                        SequencingTables.findIndexedContigs(
                                files, new VcfFormat(), CONTIG, ".tbi", ".csi"));
        Map<String, Definition> infoFields = parseDefinitions(headers, "##INFO=");
        Map<String, Definition> sampleFields = parseDefinitions(headers, "##FORMAT=");
        sampleFields.putIfAbsent("GT", new Definition(Set.of("String"), false));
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
        // It is null for a row that an outer join has padded.
        Expression text =
                Stream.of(table.getField(VARCHAR, "getFormat"), Literal.createText("\t"), sample)
                        .reduce(
                                (left, right) ->
                                        ScalarFunctions.createCall("||", List.of(left, right)))
                        .orElseThrow();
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

    /** Refuses different references before the job starts, whose error has advice for Java. */
    private static void compareContigs(InputFiles files, List<List<String>> headers) {
        record Origin(String length, String uri) {}
        Map<String, Origin> originsByContig = new HashMap<>();
        Set<String> comparedLines = new HashSet<>();
        for (int index = 0; index < headers.size(); index++) {
            String uri = files.objects().get(index).logicalUri();
            for (String line : headers.get(index)) {
                String length =
                        line.startsWith("##contig=") && comparedLines.add(line)
                                ? getProperty(line, "length").strip().replaceFirst("^\\+?0*", "")
                                : "";
                if (length.matches("\\d+")) {
                    String contig = getProperty(line, "ID");
                    Origin origin =
                            originsByContig.computeIfAbsent(contig, _ -> new Origin(length, uri));
                    if (!origin.length.equals(length)) {
                        throw new QueryException(
                                "contig %s has length %s in %s, but %s in %s; read the files of each reference separately"
                                        .formatted(contig, length, uri, origin.length, origin.uri));
                    }
                }
            }
        }
    }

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
                                                Set.of(getProperty(line, "Type")),
                                                !getProperty(line, "Number").equals("1")),
                                        Definition::mergeWith));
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
                    String typeName = definition.findTypeName().orElse("");
                    SqlType type =
                            typeName.equals("Integer")
                                    ? BIGINT
                                    : typeName.equals("Float") ? DOUBLE : VARCHAR;
                    Expression found =
                            Call.create(
                                    SequencingFields.class,
                                    finderName,
                                    VARCHAR,
                                    text,
                                    Literal.createText(name));
                    Expression flag =
                            Call.create(
                                    SequencingFields.class,
                                    "hasFlag",
                                    BOOLEAN,
                                    text,
                                    Literal.createText(name));
                    if (definition.findTypeName().isEmpty()) {
                        String explanation =
                                "cannot be read, because %s is %s in another; read those files separately"
                                        .formatted(
                                                name,
                                                String.join(
                                                        " in one header and ",
                                                        definition.typeNames));
                        // A flag that is set has no value.
                        Expression flagName =
                                Operation.createCase(
                                        flag,
                                        Literal.createText(name),
                                        Literal.createNull(VARCHAR));
                        operands.add(
                                TextTypes.rejectText(
                                        Operation.createCoalesce(found, flagName),
                                        VARCHAR,
                                        explanation));
                    } else if (typeName.equals("Flag")) {
                        operands.add(flag);
                    } else if (definition.isList) {
                        operands.add(
                                Call.create(
                                        SequencingFields.class,
                                        "parseValues",
                                        new ListType(type),
                                        found,
                                        Literal.createText(typeName)));
                    } else {
                        operands.add(Casts.castValue(found, type));
                    }
                    fields.add(new SqlType.Struct.Field(name, operands.getLast().type()));
                });
        return Operation.create(Operator.STRUCT, new SqlType.Struct(fields), operands);
    }
}
