package io.spotline.execution.plan;

import io.spotline.api.Dataset;
import io.spotline.api.FileSink;
import io.spotline.api.FlatMapFunction;
import io.spotline.api.OutputFormat;
import io.spotline.api.OutputOptions;
import io.spotline.api.TsvOptions;
import io.spotline.execution.file.FileAssembler;
import io.spotline.execution.file.FileItem;
import io.spotline.execution.file.FileOutput;
import io.spotline.execution.file.FileOutput.EncodedRecord;
import io.spotline.execution.file.FileOutput.Header;
import io.spotline.execution.file.FileOutput.Layout;
import io.spotline.execution.file.FileOutput.Position;
import io.spotline.execution.file.RecordEncoder;
import io.spotline.execution.file.SectionCompressor;
import io.spotline.execution.operator.NarrowOperators;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.operator.OperatorFactory;
import io.spotline.format.parquet.ParquetFormat;
import io.spotline.format.sink.BytesFormat;
import io.spotline.format.sink.LineEncoder;
import io.spotline.format.sink.LineFormat;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.object.KeyNames;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the operators of {@link io.spotline.execution.file} to a graph.
 *
 * @param getRecord turns an item of {@code dataset} into a record of {@code type}
 * @param functions those that the job has passed so far
 */
record GraphFileSink<S, T>(
        GraphDataset<S> dataset,
        String outputName,
        Layout layout,
        Function<? super S, String> getKey,
        List<String> requiredKeys,
        @Nullable Function<? super S, @Nullable String> getHeader,
        Class<T> type,
        Function<? super S, ? extends @Nullable T> getRecord,
        List<Object> functions)
        implements FileSink<T> {

    static <T> FileSink<T> createSingleKeySink(
            GraphDataset<T> dataset, String outputName, Layout layout) {
        return new GraphFileSink<>(
                dataset,
                outputName,
                layout,
                _ -> FileOutput.SINGLE_KEY,
                List.of(FileOutput.SINGLE_KEY),
                null,
                dataset.type,
                item -> item,
                List.of());
    }

    static <T> FileSink<T> createKeyedSink(
            GraphDataset<T> dataset,
            String outputName,
            Layout layout,
            Function<? super T, String> getKey) {
        Function<T, String> requireKey =
                item ->
                        Objects.requireNonNull(
                                getKey.apply(item),
                                "A key function returned null; keys must not be null");
        return new GraphFileSink<>(
                dataset,
                outputName,
                layout,
                requireKey,
                List.of(),
                null,
                dataset.type,
                item -> item,
                List.of(getKey));
    }

    @Override
    public FileSink<T> withKeys(Collection<String> keys) {
        if (layout.hasSingleKey()) {
            throw new IllegalArgumentException(
                    "withKeys requires toFilePerKey or toDirectoryPerKey");
        }
        keys.forEach(KeyNames::encodeKey);
        List<String> allKeys =
                Stream.concat(requiredKeys.stream(), keys.stream()).distinct().sorted().toList();
        return new GraphFileSink<>(
                dataset,
                outputName,
                layout,
                getKey,
                allKeys,
                getHeader,
                type,
                getRecord,
                functions);
    }

    @Override
    public FileSink<T> withHeaders(Function<? super T, @Nullable String> function) {
        if (getHeader != null) {
            throw new IllegalArgumentException("withHeaders can be called only once");
        }
        // Both the headers' step and the records' step call it for each item.
        Function<? super S, ? extends @Nullable String> findHeader =
                UncountedFunctions.<S, @Nullable String>wrapFunction(
                        item -> applyAfterRecord(item, function));
        return new GraphFileSink<>(
                dataset,
                outputName,
                layout,
                getKey,
                requiredKeys,
                findHeader::apply,
                type,
                getRecord,
                appendFunction(function));
    }

    @Override
    public <R> FileSink<R> map(
            Class<R> resultType, Function<? super T, ? extends @Nullable R> function) {
        Function<S, @Nullable R> getResult = item -> applyAfterRecord(item, function);
        return new GraphFileSink<>(
                dataset,
                outputName,
                layout,
                getKey,
                requiredKeys,
                getHeader,
                Graph.wrapType(resultType),
                getResult,
                appendFunction(function));
    }

    @Override
    public void write(OutputFormat<T> format) {
        addOperators("write", format, format);
    }

    @Override
    public void writeText(Function<? super T, String> formatLine, OutputOptions options) {
        addOperators(
                "writeText",
                LineEncoder.createFormat(LineFormat.createTextFormat(formatLine), options, ".txt"),
                formatLine,
                options.toString());
    }

    @Override
    public void writeTsv(OutputOptions options, TsvOptions tsvOptions) {
        LineFormat<T> format = LineFormat.createTsvFormat(type, tsvOptions);
        dataset.graph.addLineFormat(format);
        addOperators(
                "writeTsv",
                LineEncoder.createFormat(format, options, ".tsv"),
                options.toString(),
                tsvOptions.toString());
    }

    @Override
    public void writeBytes(String extension, Function<? super T, byte[]> getBytes) {
        refuseHeaders("writeBytes");
        addOperators("writeBytes", new BytesFormat<T>(extension, getBytes), getBytes);
    }

    @Override
    public void writeParquet() {
        refuseHeaders("writeParquet");
        ParquetFormat<T> format = new ParquetFormat<>(type);
        addOperators("writeParquet", format, format.describeSchema());
    }

    private <R> @Nullable R applyAfterRecord(
            S item, Function<? super T, ? extends @Nullable R> function) {
        T record = getRecord.apply(item);
        return record == null ? null : function.apply(record);
    }

    private void refuseHeaders(String kind) {
        if (getHeader != null) {
            throw new IllegalArgumentException(kind + " writes no header; remove withHeaders");
        }
    }

    private List<Object> appendFunction(Object function) {
        return Stream.concat(functions.stream(), Stream.of(function)).toList();
    }

    /** {@code formatValues} are what the job has passed for {@code format}. */
    private void addOperators(String kind, OutputFormat<T> format, Object... formatValues) {
        FileLists.checkExtension(format.getExtension());
        BranchGraph branch = dataset.graph.findBranch();
        FileOutput<T> output =
                new FileOutput<>(
                        outputName,
                        branch == null ? null : branch.name,
                        layout,
                        format,
                        requiredKeys,
                        getHeader != null,
                        LineEncoder.isLineFormat(format));
        GraphDataset<S> records = dataset;
        GraphDataset<Header> headers = null;
        if (getHeader != null) {
            Function<? super S, @Nullable String> findHeader = getHeader;
            records =
                    addUserStep(
                            "records",
                            dataset.type,
                            NarrowOperators.<S>createFilter(
                                    item -> findHeader.apply(item) == null));
            headers = extractHeaders(findHeader);
        }
        Steps steps = new Steps(kind, output, headers, formatValues);

        GraphDataset<EncodedRecord> encoded =
                steps.addStep(
                                "encode",
                                records,
                                Operation.State.NONE,
                                EncodedRecord.class,
                                (context, next) ->
                                        new RecordEncoder<S, T>(
                                                context, output, getKey, getRecord, next))
                        .addFunctions(functions.toArray());
        encoded.node.configureStage = stage -> stage.setStartsFileOutput(true);
        GraphDataset<FileItem> items =
                steps.addStep(
                        "compress",
                        sortRecords(encoded, format.isSorted()),
                        Operation.State.PER_PARTITION,
                        FileItem.class,
                        (context, next) -> new SectionCompressor(context, output, next));
        items.node.configureStage =
                stage ->
                        stage.setWritesSegments(true)
                                .setWritesBranchParts(layout == Layout.SINGLE_DIRECTORY);
        GraphDataset<String> fileList =
                steps.addStep(
                        "assemble",
                        items.keyBy(String.class, FileItem::key)
                                .orderValuesBy(Boolean.class, FileItem::isSegment)
                                .getValues(),
                        Operation.State.PER_PARTITION,
                        String.class,
                        (context, next) -> new FileAssembler(context, output, next));
        if (layout.hasSingleKey()) {
            fileList.node.configureStage = stage -> stage.setFixedTaskCount(1);
        }
        fileList.addTextSink(
                kind,
                outputName,
                FileLists.SUFFIX,
                LineFormat.createTextFormat(line -> line),
                OutputOptions.DEFAULT);
    }

    private GraphDataset<Header> extractHeaders(Function<? super S, @Nullable String> findHeader) {
        FlatMapFunction<S, Header> emitHeader =
                (item, headers) -> {
                    String text = findHeader.apply(item);
                    if (text != null) {
                        headers.emit(new Header(getKey.apply(item), text));
                    }
                };
        return (GraphDataset<Header>)
                addUserStep("headers", Header.class, NarrowOperators.createFlatMap(emitHeader))
                        .distinct();
    }

    private <R> GraphDataset<R> addUserStep(
            String kind, Class<R> resultType, OperatorFactory<S, R> factory) {
        GraphDataset<R> step =
                dataset.graph
                        .addDataset(
                                kind,
                                new Operation.Narrow(
                                        factory.withRejection(OperatorContext.Rejection.FORBIDDEN),
                                        Operation.State.NONE),
                                resultType,
                                List.of(dataset.node))
                        .addFunctions(functions.toArray());
        step.node.outputName = outputName;
        return step;
    }

    /** Makes the records of each file adjacent, in their final order. */
    private Dataset<EncodedRecord> sortRecords(Dataset<EncodedRecord> records, boolean isSorted) {
        if (layout.hasSingleKey()) {
            return isSorted ? records.sortByLong(EncodedRecord::sortKey) : records;
        }
        return isSorted
                ? records.sortBy(
                        Position.class, record -> new Position(record.key(), record.sortKey()))
                : records.sortBy(String.class, EncodedRecord::key);
    }

    /** Adds the operators that call the format. */
    record Steps(
            String kind,
            FileOutput<?> output,
            @Nullable GraphDataset<Header> headers,
            Object[] formatValues) {
        <I, R> GraphDataset<R> addStep(
                String stepName,
                Dataset<I> input,
                Operation.State state,
                Class<R> resultType,
                OperatorFactory<I, R> factory) {
            GraphDataset<I> parent = (GraphDataset<I>) input;
            GraphDataset<R> step =
                    parent.graph
                            .addDataset(
                                    "%s (%s %s)".formatted(kind, stepName, output.name()),
                                    new Operation.Narrow(factory, state),
                                    resultType,
                                    headers == null
                                            ? List.of(parent.node)
                                            : List.of(parent.node, headers.node),
                                    output.layout(),
                                    output.format().getExtension(),
                                    output.format().getCompression())
                            .addFunctions(output.requiredKeys())
                            .addFunctions(formatValues);
            step.node.outputName = output.name();
            return step;
        }
    }
}
