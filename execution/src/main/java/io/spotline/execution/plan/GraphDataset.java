package io.spotline.execution.plan;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.FileSink;
import io.spotline.api.FlatMapFunction;
import io.spotline.api.InputFormat;
import io.spotline.api.KeyedDataset;
import io.spotline.api.LookupFunction;
import io.spotline.api.OutputOptions;
import io.spotline.api.PartitionProcessor;
import io.spotline.api.PythonFunction;
import io.spotline.api.TsvOptions;
import io.spotline.execution.file.FileOutput;
import io.spotline.execution.operator.Aggregation;
import io.spotline.execution.operator.BroadcastOperators;
import io.spotline.execution.operator.KeyDefinition;
import io.spotline.execution.operator.Limits;
import io.spotline.execution.operator.NarrowOperators;
import io.spotline.execution.operator.OperatorFactory;
import io.spotline.execution.operator.OutputFactory;
import io.spotline.execution.operator.PartitionedLookup;
import io.spotline.execution.operator.SinkOutput;
import io.spotline.execution.pipe.BatchFunction;
import io.spotline.execution.pipe.OutputLinesFormat;
import io.spotline.execution.pipe.PipeOperator;
import io.spotline.format.codec.Codecs;
import io.spotline.format.parquet.ParquetFormat;
import io.spotline.format.sink.LineFormat;
import io.spotline.format.sink.PartFileWriter;
import io.spotline.format.sink.PartWriter;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A dataset as a node of a {@link Graph}. */
final class GraphDataset<T> implements Dataset<T> {

    // Transient, so that the digest of a function that captures a dataset omits the graph.
    final transient Graph graph;
    final transient Node node;
    final Class<T> type;

    GraphDataset(Graph graph, Node node, Class<T> type) {
        this.graph = graph;
        this.node = node;
        this.type = type;
    }

    @Override
    public Dataset<T> named(String name) {
        graph.checkOpen();
        Graph.checkName(name);
        if (node.branch != graph.findBranch()) {
            throw new IllegalArgumentException(
                    "A branch cannot rename the shared dataset \"%s\"".formatted(node.name));
        }
        node.name = name;
        node.isNamedByUser = true;
        return this;
    }

    @Override
    public <R> Dataset<R> map(Class<R> resultType, Function<? super T, ? extends R> function) {
        return addNarrow(
                        "map",
                        Operation.State.NONE,
                        resultType,
                        NarrowOperators.<T, R>createMap(function))
                .addFunctions(function);
    }

    @Override
    public Dataset<T> filter(Predicate<? super T> predicate) {
        return addNarrow(
                        "filter",
                        Operation.State.NONE,
                        type,
                        NarrowOperators.<T>createFilter(predicate))
                .addFunctions(predicate);
    }

    @Override
    public <R> Dataset<R> flatMap(Class<R> resultType, FlatMapFunction<T, R> function) {
        return addNarrow(
                        "flatMap",
                        Operation.State.NONE,
                        resultType,
                        NarrowOperators.createFlatMap(function))
                .addFunctions(function);
    }

    @Override
    public <R> Dataset<R> mapPartitions(
            Class<R> resultType, IntFunction<PartitionProcessor<T, R>> createProcessor) {
        return addNarrow(
                        "mapPartitions",
                        Operation.State.PER_PARTITION,
                        resultType,
                        NarrowOperators.createMapPartitions(type, createProcessor))
                .addFunctions(createProcessor);
    }

    @Override
    public <R> Dataset<R> mapWithIndex(
            Class<R> resultType, BiFunction<Long, ? super T, ? extends R> function) {
        Operation index =
                new Operation.Index(
                        summaryId -> NarrowOperators.<T, R>createMapWithIndex(summaryId, function));
        return graph.addDataset("mapWithIndex", index, resultType, List.of(node))
                .addFunctions(function);
    }

    @Override
    public <K, V, R> GraphDataset<R> flatMapWithLookup(
            KeyedDataset<K, V> table, Class<R> resultType, LookupFunction<T, K, V, R> function) {
        GraphKeyedDataset<K, V> keyedTable = GraphKeyedDataset.requireInGraph(graph, table);
        return addBroadcast(
                        "flatMapWithLookup",
                        keyedTable,
                        resultType,
                        BroadcastOperators.createLookup(keyedTable.key, function),
                        null)
                .addFunctions(function);
    }

    @Override
    public <K, V, R> Dataset<R> flatMapWithLookup(
            KeyedDataset<K, V> table,
            FlatMapFunction<T, K> emitKeys,
            Class<R> resultType,
            LookupFunction<T, K, V, R> function) {
        GraphKeyedDataset<K, V> keyedTable = GraphKeyedDataset.requireInGraph(graph, table);
        PartitionedLookup<T, K, V> lookup =
                new PartitionedLookup<>(
                        keyedTable.key,
                        UncountedFunctions.wrapEmitKeys(emitKeys),
                        /* usesOnlyKeys= */ false);
        return addBroadcast(
                        "flatMapWithLookup (declared keys)",
                        keyedTable,
                        resultType,
                        BroadcastOperators.createDeclaredLookup(lookup, function),
                        lookup)
                .addFunctions(emitKeys, function);
    }

    @Override
    public Dataset<String> pipe(Command command, Function<? super T, String> formatRecord) {
        return pipe(command, formatRecord, new OutputLinesFormat());
    }

    @Override
    public <R> Dataset<R> pipe(
            Command command, Function<? super T, String> formatRecord, InputFormat<R> format) {

        OperatorFactory<T, R> factory =
                (context, output) ->
                        new PipeOperator<>(context, command, formatRecord, format, output);
        GraphDataset<R> piped =
                graph.addDataset(
                                "pipe",
                                new Operation.Narrow(factory, Operation.State.PER_BATCH),
                                format.getRecordType(),
                                CommandNodes.addSideFiles(graph, node, command),
                                CommandNodes.describeCommand(command))
                        .addFunctions(formatRecord, format);
        piped.node.command = command;
        return piped;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> Dataset<R> mapBatches(Class<R> resultType, PythonFunction python) {
        BatchFunction<T, R> function =
                new BatchFunction<>(python, (Class<T>) node.recordType, resultType);
        OperatorFactory<T, R> factory = function::createOperator;
        Command command = function.getCommand();
        GraphDataset<R> results =
                graph.addDataset(
                        "mapBatches",
                        new Operation.Narrow(factory, Operation.State.PER_BATCH),
                        resultType,
                        CommandNodes.addSideFiles(graph, node, command),
                        new CommandNodes.Description(command, function.describeFunction()));
        // The report advises smaller batches only if the job has not chosen their size.
        results.node.command =
                python.batchRowCount() == Integer.MAX_VALUE ? python.interpreter() : command;
        return results;
    }

    @Override
    public Dataset<T> sample(double fraction, long seed) {
        if (!(fraction >= 0 && fraction <= 1)) {
            throw new IllegalArgumentException("fraction=" + fraction + " is not between 0 and 1");
        }
        return addNarrow(
                "sample",
                Operation.State.ORDINAL,
                type,
                NarrowOperators.<T>createSample(fraction, seed),
                fraction,
                seed);
    }

    @Override
    public Dataset<T> limit(long count) {
        if (count < 0) {
            throw new IllegalArgumentException("count=" + count + " is negative");
        }
        Node candidates =
                addNarrow(
                                "limit (per partition)",
                                Operation.State.PER_PARTITION,
                                type,
                                Limits.<T>createPartitionLimit(count),
                                count)
                        .node;
        Operation limit =
                new Operation.Index(summaryId -> Limits.createDatasetLimit(summaryId, count));
        return graph.addDataset("limit", limit, type, List.of(candidates), count);
    }

    @Override
    public <K> GraphKeyedDataset<K, T> keyBy(
            Class<K> keyType, Function<? super T, ? extends K> getKey) {
        return addShuffle(
                        "keyBy",
                        KeyDefinition.defineKey(type, Graph.wrapType(keyType), getKey, true))
                .addFunctions(getKey);
    }

    @Override
    public GraphKeyedDataset<Long, T> keyByLong(ToLongFunction<? super T> getKey) {
        return addShuffle("keyBy", KeyDefinition.defineLongKey(type, getKey, true))
                .addFunctions(getKey);
    }

    @Override
    public Dataset<T> distinct() {
        KeyDefinition<T, T> key = KeyDefinition.defineKey(type, type, record -> record, true);
        Aggregation<T, T, ?, T> aggregation =
                Codecs.hasLossyKeyEncoding(type)
                        ? Aggregation.defineReduce(key, (first, _) -> first)
                        : Aggregation.defineDistinct(key);
        return addShuffle("keyBy", key).addAggregate("distinct", type, aggregation);
    }

    @Override
    public Dataset<T> union(Dataset<T> other) {
        if (!(other instanceof GraphDataset<T> dataset) || dataset.graph != graph) {
            throw new IllegalArgumentException("other is not a dataset of this pipeline");
        }
        if (dataset.type != type) {
            throw new IllegalArgumentException(
                    "union requires one record type, but has %s and %s"
                            .formatted(type.getName(), dataset.type.getName()));
        }
        return graph.addDataset("union", new Operation.Union(), type, List.of(node, dataset.node));
    }

    @Override
    public Dataset<T> repartition() {
        return graph.addDataset("repartition", new Operation.Repartition(), type, List.of(node));
    }

    @Override
    public <K> Dataset<T> sortBy(Class<K> keyType, Function<? super T, ? extends K> getKey) {
        return addSort(
                        KeyDefinition.defineKey(
                                type,
                                Graph.wrapType(keyType),
                                UncountedFunctions.<T, K>wrapFunction(getKey),
                                false))
                .addFunctions(getKey);
    }

    @Override
    public Dataset<T> sortByLong(ToLongFunction<? super T> getKey) {
        return addSort(
                        KeyDefinition.defineLongKey(
                                type, UncountedFunctions.<T>wrapLongKeyFunction(getKey), false))
                .addFunctions(getKey);
    }

    @Override
    public void writeText(
            String outputName, Function<? super T, String> formatLine, OutputOptions options) {
        if (graph.findBranch() != null) {
            toBranchDirectory(outputName).writeText(formatLine, options);
            return;
        }
        LineFormat<T> format = LineFormat.createTextFormat(formatLine);
        graph.addLineFormat(format);
        addTextSink("writeText", outputName, options.getFileSuffix(".txt"), format, options)
                .addFunctions(formatLine);
    }

    @Override
    public void writeTsv(String outputName, OutputOptions options, TsvOptions tsvOptions) {
        if (graph.findBranch() != null) {
            toBranchDirectory(outputName).writeTsv(options, tsvOptions);
            return;
        }
        LineFormat<T> format = LineFormat.createTsvFormat(type, tsvOptions);
        graph.addLineFormat(format);
        addTextSink("writeTsv", outputName, options.getFileSuffix(".tsv"), format, options)
                .addOptions(tsvOptions);
    }

    @Override
    public void writeParquet(String outputName) {
        if (graph.findBranch() != null) {
            toBranchDirectory(outputName).writeParquet();
            return;
        }
        ParquetFormat<T> format = new ParquetFormat<>(type);
        addSink(
                "writeParquet",
                outputName,
                format.getExtension(),
                (file, _) -> format.openPartWriter(file),
                format.describeSchema());
    }

    @Override
    public FileSink<T> toFile(String outputName) {
        return GraphFileSink.createSingleKeySink(this, outputName, FileOutput.Layout.SINGLE_FILE);
    }

    /** The parts of a branch are named files, because all branches write to one output. */
    private FileSink<T> toBranchDirectory(String outputName) {
        return GraphFileSink.createSingleKeySink(
                this, outputName, FileOutput.Layout.SINGLE_DIRECTORY);
    }

    @Override
    public FileSink<T> toFilePerKey(String outputName, Function<? super T, String> getKey) {
        return GraphFileSink.createKeyedSink(
                this, outputName, FileOutput.Layout.FILE_PER_KEY, getKey);
    }

    @Override
    public FileSink<T> toDirectoryPerKey(String outputName, Function<? super T, String> getKey) {
        return GraphFileSink.createKeyedSink(
                this, outputName, FileOutput.Layout.DIRECTORY_PER_KEY, getKey);
    }

    /** See {@link Node#addFunctions}. */
    GraphDataset<T> addFunctions(Object... functions) {
        node.addFunctions(functions);
        return this;
    }

    <K> GraphKeyedDataset<K, T> addShuffle(String kind, KeyDefinition<K, T> key) {
        return addShuffle(kind, key, /* hasUnchangedKeys= */ false);
    }

    <K> GraphKeyedDataset<K, T> addShuffle(
            String kind, KeyDefinition<K, T> key, boolean hasUnchangedKeys) {
        KeyDefinition.ValueOrder<?, T> order = key.valueOrder();
        Object orderType = order == null ? "unordered" : order.type();
        Node shuffle =
                graph.addNode(
                        kind,
                        new Operation.Shuffle(key, hasUnchangedKeys),
                        type,
                        List.of(node),
                        key.keyType(),
                        hasUnchangedKeys ? "unchanged keys, " + orderType : orderType);
        GraphKeyedDataset<K, T> keyed = new GraphKeyedDataset<>(this, shuffle, key, false);
        graph.sharedKeys.addDataset(keyed);
        return keyed;
    }

    <R> GraphDataset<R> addBroadcast(
            String kind,
            GraphKeyedDataset<?, ?> table,
            Class<R> resultType,
            OperatorFactory<T, R> factory,
            @Nullable PartitionedLookup<T, ?, ?> lookup) {
        GraphDataset<R> result =
                graph.addDataset(
                                kind,
                                new Operation.Narrow(factory, Operation.State.NONE, lookup),
                                resultType,
                                List.of(node, table.dataset.node),
                                table.shuffle.nodeIndex)
                        .addFunctions(table.shuffle.functions.toArray());
        result.node.contentSignature = graph.formatSignature(kind, result.type);
        result.node.tableShuffle = table.shuffle;
        return result;
    }

    <R> GraphDataset<R> addNarrow(
            String kind,
            Operation.State state,
            Class<R> resultType,
            OperatorFactory<T, R> factory,
            Object... parameters) {
        return graph.addDataset(
                kind, new Operation.Narrow(factory, state), resultType, List.of(node), parameters);
    }

    private GraphDataset<T> addSort(KeyDefinition<?, T> key) {
        return graph.addDataset(
                "sortBy", new Operation.Sort(key), type, List.of(node), key.keyType());
    }

    Node addTextSink(
            String kind,
            String outputName,
            String fileSuffix,
            LineFormat<T> format,
            OutputOptions options) {
        return addSink(
                kind,
                outputName,
                fileSuffix,
                (file, partIndex) -> new PartFileWriter<>(file, format, options, partIndex),
                options);
    }

    private Node addSink(
            String kind,
            String outputName,
            String fileSuffix,
            PartWriter.Factory<T> writers,
            Object options) {
        graph.reserveOutputName(outputName);
        OutputFactory<T> factory = context -> new SinkOutput<>(context, writers);
        Operation write = new Operation.Write(outputName, fileSuffix, factory);
        return graph.addNode(kind, write, type, List.of(node), outputName, options);
    }
}
