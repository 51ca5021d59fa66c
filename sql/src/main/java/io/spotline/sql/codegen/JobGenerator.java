package io.spotline.sql.codegen;

import static io.spotline.sql.plan.SqlType.Scalar.VARCHAR;

import io.spotline.api.CsvRowFormatter;
import io.spotline.api.Dataset;
import io.spotline.api.OutputOptions.Compression;
import io.spotline.sql.codegen.RowType.Component;
import io.spotline.sql.function.Casts;
import io.spotline.sql.function.ListFunctions;
import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Output;
import io.spotline.sql.plan.ResultEncoding;
import io.spotline.sql.runtime.Formats;
import io.spotline.sql.runtime.Steps;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.lang.constant.ClassDesc;
import java.time.LocalDateTime;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Writes the jar of a job. Equal plans give equal bytes. */
public final class JobGenerator {
    public static final String JOB_CLASS_NAME = JobClasses.PACKAGE_NAME + ".Query";

    private static final Pattern RUNTIME_CLASS =
            Pattern.compile(Steps.class.getPackageName().replace('.', '/') + "/[\\w$]+");

    private final JobBuilder job = new JobBuilder();
    private final PlanLowering lowering = new PlanLowering(job);

    private final ResultEncoding resultEncoding;

    private JobGenerator(ResultEncoding resultEncoding) {
        this.resultEncoding = resultEncoding;
    }

    public static byte[] generateJar(List<Output> outputs, ResultEncoding resultEncoding)
            throws IOException {
        JobGenerator generator = new JobGenerator(resultEncoding);
        outputs.forEach(output -> output.locateErrors(() -> generator.addOutput(output)));
        generator.job.define.addJobClass(generator.job.classes, ClassDesc.of(JOB_CLASS_NAME));
        SortedMap<String, byte[]> classFiles = generator.job.classes.getClassFiles();
        addRuntimeClasses(classFiles);
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        try (ZipOutputStream jar = new ZipOutputStream(content)) {
            for (Map.Entry<String, byte[]> classFile : classFiles.entrySet()) {
                ZipEntry entry = new ZipEntry(classFile.getKey());
                entry.setTimeLocal(LocalDateTime.of(2000, 1, 1, 0, 0));
                jar.putNextEntry(entry);
                jar.write(classFile.getValue());
            }
        }
        return content.toByteArray();
    }

    private static void addRuntimeClasses(SortedMap<String, byte[]> classFiles) throws IOException {
        Deque<byte[]> unscanned = new ArrayDeque<>(classFiles.values());
        while (!unscanned.isEmpty()) {
            for (PoolEntry entry : ClassFile.of().parse(unscanned.pop()).constantPool()) {
                List<String> names =
                        entry instanceof Utf8Entry text
                                ? RUNTIME_CLASS
                                        .matcher(text)
                                        .results()
                                        .map(MatchResult::group)
                                        .toList()
                                : List.of();
                for (String name : names) {
                    String path = name + ".class";
                    try (InputStream input =
                            classFiles.containsKey(path)
                                    ? null
                                    : Steps.class.getResourceAsStream("/" + path)) {
                        if (input != null) {
                            unscanned.add(input.readAllBytes());
                            classFiles.put(path, unscanned.getLast());
                        }
                    }
                }
            }
        }
    }

    /** Returns the rows that it writes. */
    private Rows addOutput(Output output) {
        List<Column> columns = output.columns();
        Rows rows = lowering.lowerPlan(output.plan(), Set.copyOf(columns));
        List<String> names = columns.stream().map(Column::getName).toList();
        Expression values = ListFunctions.createMixedList(columns);
        switch (output.format()) {
            case Output.Format.Parquet _ -> writeParquet(output, rows, names);
            case Output.Format.Result _ when resultEncoding == ResultEncoding.PARQUET ->
                    writeParquet(
                            output,
                            rows,
                            IntStream.range(0, names.size())
                                    .mapToObj(index -> "c" + index)
                                    .toList());
            case Output.Format.Result _ ->
                    writeLines(
                            output,
                            rows,
                            Call.create(Formats.class, "formatJsonArray", VARCHAR, values),
                            ".json",
                            "",
                            Compression.NONE);
            case Output.Format.Json(Compression compression) -> {
                Expression keys =
                        ListFunctions.createMixedList(
                                names.stream().map(Literal::createText).toList());
                writeLines(
                        output,
                        rows,
                        Call.create(Formats.class, "formatJsonObject", VARCHAR, keys, values),
                        ".json",
                        "",
                        compression);
            }
            case Output.Format.Csv(String separator, boolean hasHeader, Compression compression) ->
                    writeLines(
                            output,
                            rows,
                            Call.create(
                                    Formats.class,
                                    "formatCsvRow",
                                    VARCHAR,
                                    values,
                                    Literal.createText(separator)),
                            separator.equals("\t") ? ".tsv" : ".csv",
                            hasHeader ? Formats.formatCsvRow(names, separator) : "",
                            compression);
        }
        return rows;
    }

    private void writeParquet(Output output, Rows rows, List<String> names) {
        List<Column> columns = output.columns();
        // A column is optional whatever this run's input allows, so that outputs agree.
        RowType type =
                job.getRowType(
                        IntStream.range(0, columns.size())
                                .mapToObj(
                                        index ->
                                                new Component(
                                                        columns.get(index).type().toStored(),
                                                        true,
                                                        false,
                                                        names.get(index)))
                                .toList());
        job.define.addCall(
                Dataset.class,
                "writeParquet",
                job.mapRows(rows, type, columns.stream().map(Casts::toExternal).toList()),
                output.name());
    }

    private void writeLines(
            Output output,
            Rows rows,
            Expression line,
            String extension,
            String header,
            Compression compression) {
        Operand options =
                job.define.addCall(
                        Steps.class, "createOutputOptions", extension, header, compression.name());
        job.define.addCall(
                Dataset.class,
                "writeText",
                rows.dataset(),
                output.name(),
                job.createFunction(rows.columns())
                        .returnValue(
                                output.format() instanceof Output.Format.Csv
                                        ? CsvRowFormatter.class
                                        : Function.class,
                                line),
                options);
    }
}
