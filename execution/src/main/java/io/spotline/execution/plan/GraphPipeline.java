package io.spotline.execution.plan;

import io.spotline.api.Branches;
import io.spotline.api.Counter;
import io.spotline.api.CsvOptions;
import io.spotline.api.Dataset;
import io.spotline.api.FlatMapFunction;
import io.spotline.api.HeaderFormat;
import io.spotline.api.InputFormat;
import io.spotline.api.PairFormat;
import io.spotline.api.ParquetOptions;
import io.spotline.api.PinnedObject;
import io.spotline.api.Pipeline;
import io.spotline.api.TsvOptions;
import io.spotline.execution.operator.KeyedParquetReader;
import io.spotline.execution.operator.StageReader;
import io.spotline.execution.operator.StageReaders;
import io.spotline.format.parquet.read.ParquetInput;
import io.spotline.format.source.CsvFormat;
import io.spotline.format.source.InputSplits;
import io.spotline.format.source.PairInputFormat;
import io.spotline.format.source.PinnedInputs;
import io.spotline.format.source.SourceReader;
import io.spotline.format.source.TextFormat;
import io.spotline.format.source.TsvFormat;
import io.spotline.protocol.message.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Adds sources to a {@link Graph}. */
final class GraphPipeline implements Pipeline {
    private static final int MIN_SPLIT_CSV_PLAN_VERSION = 3;

    // Transient, so that the digest of a function that captures the pipeline omits its state.
    private final transient Graph graph;
    private final Map<String, String> arguments;
    private final transient PinnedInputs pinnedInputs;

    GraphPipeline(Graph graph, Map<String, String> arguments, PinnedInputs pinnedInputs) {
        this.pinnedInputs = pinnedInputs;
        this.graph = graph;
        this.arguments = Map.copyOf(arguments);
    }

    @Override
    public String getArgument(String name) {
        String value = arguments.get(name);
        if (value == null) {
            throw new IllegalArgumentException(
                    "The job requires the argument \"%s\"; the given arguments are %s"
                            .formatted(name, new TreeSet<>(arguments.keySet())));
        }
        return value;
    }

    @Override
    public String getArgument(String name, String defaultValue) {
        return arguments.getOrDefault(name, defaultValue);
    }

    @Override
    public void setBroadcastLimit(long limitBytes) {
        graph.setBroadcastLimit(limitBytes);
    }

    @Override
    public Counter getCounter(String name) {
        return graph.getCounter(name);
    }

    @Override
    public void allowBadRecords(int maxCount, String outputName) {
        graph.allowBadRecords(maxCount, outputName);
    }

    @Override
    public Dataset<String> readText(String glob) {
        return read(glob, new TextFormat());
    }

    @Override
    public <T extends Record> Dataset<T> readTsv(String glob, Class<T> type) {
        return readTsv(glob, type, TsvOptions.DEFAULT);
    }

    @Override
    public <T extends Record> Dataset<T> readTsv(String glob, Class<T> type, TsvOptions options) {
        return addFileSource(glob, new TsvFormat<>(type, options))
                .addFunctions("without header " + options);
    }

    @Override
    public <T extends Record> Dataset<T> readTsvWithHeader(String glob, Class<T> type) {
        return readTsvWithHeader(glob, type, TsvOptions.DEFAULT);
    }

    @Override
    public <T extends Record> Dataset<T> readTsvWithHeader(
            String glob, Class<T> type, TsvOptions options) {
        return addFileSource(glob, TsvFormat.createHeaderFormat(type, options))
                .addFunctions("with header " + options);
    }

    @Override
    public <T extends Record> Dataset<T> readCsv(String glob, Class<T> type, CsvOptions options) {
        GraphDataset<T> dataset = addFileSource(glob, createCsvFormat(type, options));
        dataset.node.addOptions(options);
        return dataset;
    }

    @Override
    public <T extends Record> Dataset<T> readParquet(
            String glob, Class<T> type, ParquetOptions options) {
        ParquetInput<T> format = new ParquetInput<>(type, options);
        List<Node> keyNodes = new ArrayList<>();
        List<KeyedParquetReader.KeyInput<?>> keyInputs = new ArrayList<>();
        for (ParquetOptions.Condition condition : options.conditions()) {
            if (condition instanceof ParquetOptions.Keys<?> keys) {
                keyInputs.add(createKeyInput(keys, keyNodes));
            }
        }
        StageReader<T> reader = new KeyedParquetReader<>(format, keyInputs);
        return addFileSource(glob, format, type, reader, keyNodes).addFunctions(options);
    }

    /** Appends the dataset of {@code keys} to {@code nodes}. */
    private <U> KeyedParquetReader.KeyInput<U> createKeyInput(
            ParquetOptions.Keys<U> keys, List<Node> nodes) {
        if (!(keys.dataset() instanceof GraphDataset<U> dataset) || dataset.graph != graph) {
            throw new IllegalArgumentException(
                    "The keys of componentName=%s are not a dataset of this pipeline"
                            .formatted(keys.componentName()));
        }
        nodes.add(dataset.node);
        return new KeyedParquetReader.KeyInput<>(dataset.type, keys.getKey());
    }

    @Override
    public <T> Dataset<T> read(String glob, InputFormat<T> unboundFormat) {
        InputFormat<T> format = unboundFormat.pinRelatedFiles(this, glob);
        return addFileSource(glob, format).addFunctions(format);
    }

    @Override
    public <T, R> Dataset<R> read(
            String glob,
            InputFormat<T> unboundFormat,
            Class<R> resultType,
            Function<String, FlatMapFunction<T, R>> createFunction) {
        InputFormat<T> format = unboundFormat.pinRelatedFiles(this, glob);
        StageReader<R> reader =
                StageReaders.createFileReader(
                        format, split -> createFunction.apply(SourceReader.getFileName(split)));
        return addFileSource(glob, format, resultType, reader).addFunctions(format, createFunction);
    }

    @Override
    public <T, R> Dataset<R> readWithUri(
            String glob,
            InputFormat<T> unboundFormat,
            Class<R> resultType,
            Function<String, FlatMapFunction<T, R>> createFunction) {
        InputFormat<T> format = unboundFormat.pinRelatedFiles(this, glob);
        StageReader<R> reader =
                StageReaders.createFileReader(
                        format, split -> createFunction.apply(InputSplits.getLogicalUri(split)));
        return addFileSource(glob, format, resultType, reader)
                .addFunctions(format, createFunction, "with URI");
    }

    @Override
    public <T> Dataset<T> readPairs(String glob, String mateGlob, PairFormat<T> pairFormat) {
        checkGlob("mateGlob", mateGlob);
        InputFormat<T> format = new PairInputFormat<>(pairFormat);
        Operation read =
                new Operation.Read(
                        describeSource(glob, format).setMateGlob(mateGlob).build(),
                        StageReaders.createFileReader(format));
        return graph.addDataset(
                        "readPairs", read, format.getRecordType(), List.of(), glob, mateGlob)
                .addFunctions(pairFormat);
    }

    @Override
    public InputFormat<String> createTextFormat() {
        return new TextFormat();
    }

    @Override
    public <T extends Record> InputFormat<T> createTsvFormat(Class<T> type, TsvOptions options) {
        return new TsvFormat<>(type, options);
    }

    @Override
    public <T extends Record> InputFormat<T> createTsvFormatWithHeader(
            Class<T> type, TsvOptions options) {
        return TsvFormat.createHeaderFormat(type, options);
    }

    @Override
    public <T extends Record> InputFormat<T> createCsvFormat(Class<T> type, CsvOptions options) {
        boolean isSplittable = graph.planVersion >= MIN_SPLIT_CSV_PLAN_VERSION;
        return new CsvFormat<>(
                type,
                isSplittable ? options : options.withoutSplitting(),
                graph.allowsBadRecords());
    }

    @Override
    public Dataset<Long> range(long count) {
        if (count < 0) {
            throw new IllegalArgumentException("count=" + count + " is negative");
        }
        Source source = Source.newBuilder().setRangeCount(count).build();
        Operation read = new Operation.Read(source, StageReaders.createRangeReader(count));
        return graph.addDataset("range", read, Long.class, List.of(), count);
    }

    @Override
    public <T, B extends @Nullable Object> Branches<B> scatter(
            List<T> items,
            Function<? super T, String> getName,
            Function<? super T, B> defineBranch) {
        return graph.addScatter(items, getName, defineBranch);
    }

    private PinnedInputs getOpenInputs() {
        if (!graph.isOpen()) {
            throw new IllegalStateException("Files can be loaded only while Job.define runs");
        }
        return pinnedInputs;
    }

    @Override
    public List<String> loadText(String glob) {
        return load(glob, new TextFormat());
    }

    @Override
    public <T extends Record> List<T> loadTsv(String glob, Class<T> type) {
        return loadTsv(glob, type, TsvOptions.DEFAULT);
    }

    @Override
    public <T extends Record> List<T> loadTsv(String glob, Class<T> type, TsvOptions options) {
        return load(glob, new TsvFormat<>(type, options));
    }

    @Override
    public <T extends Record> List<T> loadTsvWithHeader(String glob, Class<T> type) {
        return loadTsvWithHeader(glob, type, TsvOptions.DEFAULT);
    }

    @Override
    public <T extends Record> List<T> loadTsvWithHeader(
            String glob, Class<T> type, TsvOptions options) {
        return load(glob, TsvFormat.createHeaderFormat(type, options));
    }

    @Override
    public <T extends Record> List<T> loadCsv(String glob, Class<T> type, CsvOptions options) {
        return load(glob, new CsvFormat<>(type, options));
    }

    @Override
    public <T> List<T> load(String glob, InputFormat<T> format) {
        return getOpenInputs().loadRecords(glob, format);
    }

    @Override
    public byte[] loadBytes(String glob) {
        return getOpenInputs().loadBytes(glob);
    }

    @Override
    public Map<String, List<String>> loadHeaders(String glob, HeaderFormat<?> format) {
        return getOpenInputs().loadHeaders(glob, format);
    }

    @Override
    public List<PinnedObject> pinFiles(String glob) {
        return pinnedInputs.pinFiles(glob);
    }

    private <T> GraphDataset<T> addFileSource(String glob, InputFormat<T> format) {
        return addFileSource(
                glob, format, format.getRecordType(), StageReaders.createFileReader(format));
    }

    private <R> GraphDataset<R> addFileSource(
            String glob, InputFormat<?> format, Class<R> resultType, StageReader<R> reader) {
        return addFileSource(glob, format, resultType, reader, List.of());
    }

    private <R> GraphDataset<R> addFileSource(
            String glob,
            InputFormat<?> format,
            Class<R> resultType,
            StageReader<R> reader,
            List<Node> sideInputs) {
        graph.hasHeaderDefinitions |= !StageReaders.isBuiltIn(format);
        Source source = describeSource(glob, format).build();
        return graph.addDataset(
                "read",
                new Operation.Read(source, reader),
                resultType,
                sideInputs,
                glob,
                source.getSplittable());
    }

    /** An empty cell of a sheet is loaded as null. */
    private static void checkGlob(String parameterName, @Nullable String glob) {
        if (glob == null || glob.isBlank()) {
            throw new IllegalArgumentException(parameterName + " is null or empty");
        }
    }

    private Source.Builder describeSource(String glob, InputFormat<?> format) {
        checkGlob("glob", glob);
        return Source.newBuilder()
                .setGlob(glob)
                .setSplittable(format.isSplittable())
                .setReadsSparsely(format.readsSparsely())
                .setHasRecordScanner(
                        format.createRecordScanner(graph.allowsBadRecords()).isPresent());
    }
}
