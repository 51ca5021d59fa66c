package io.spotline.api;

import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * An immutable, partitioned sequence of records. Methods add operators to the job's graph; nothing
 * runs until the job is submitted, and only operators that lead to an output run at all.
 */
public interface Dataset<T> {
    /** Names the operator that produces this dataset in progress reports and errors. */
    Dataset<T> named(String name);

    <R> Dataset<R> map(Class<R> resultType, Function<? super T, ? extends R> function);

    Dataset<T> filter(Predicate<? super T> predicate);

    <R> Dataset<R> flatMap(Class<R> resultType, FlatMapFunction<T, R> function);

    /**
     * Passes each partition through its own processor, which may hold state.
     *
     * @param createProcessor receives the partition index
     */
    <R> Dataset<R> mapPartitions(
            Class<R> resultType, IntFunction<PartitionProcessor<T, R>> createProcessor);

    /** Maps each record together with its zero-based index in the whole dataset. */
    <R> Dataset<R> mapWithIndex(
            Class<R> resultType, BiFunction<Long, ? super T, ? extends R> function);

    /**
     * Transforms each record with random access to {@code table}, which every worker loads whatever
     * its size. For a table that grows with the input, declare the keys instead.
     */
    <K, V, R> Dataset<R> flatMapWithLookup(
            KeyedDataset<K, V> table, Class<R> resultType, LookupFunction<T, K, V, R> function);

    /**
     * Transforms each record with access to some keys of {@code table}. Above the {@linkplain
     * Pipeline#setBroadcastLimit broadcast limit}, each task receives only the rows of the keys
     * that its records declare. The result is the same.
     *
     * @param emitKeys emits every key that {@code function} may look up for a record. Looking up
     *     another key can fail the job, and never gives a wrong result.
     */
    <K, V, R> Dataset<R> flatMapWithLookup(
            KeyedDataset<K, V> table,
            FlatMapFunction<T, K> emitKeys,
            Class<R> resultType,
            LookupFunction<T, K, V, R> function);

    /**
     * Writes each record and a line feed to the standard input of {@code command}, and returns the
     * lines of its standard output. One process handles each batch of a partition, and an empty
     * partition starts none. Output counts only if its process exits with status 0.
     *
     * @param formatRecord may return several lines, which stay in one batch
     */
    Dataset<String> pipe(Command command, Function<? super T, String> formatRecord);

    /** Like {@link #pipe(Command, Function)}, but parses each process's output as one file. */
    <R> Dataset<R> pipe(
            Command command, Function<? super T, String> formatRecord, InputFormat<R> format);

    /**
     * Passes the records through a Python function, as Arrow batches with one column per component.
     * Batch boundaries depend only on the data, and no batch sees what another has changed in the
     * interpreter.
     */
    <R> Dataset<R> mapBatches(Class<R> resultType, PythonFunction function);

    /** Keeps each record with probability {@code fraction}; equal seeds keep the same records. */
    Dataset<T> sample(double fraction, long seed);

    /** Keeps the first {@code count} records. The operators before it still process all records. */
    Dataset<T> limit(long count);

    <K> KeyedDataset<K, T> keyBy(Class<K> keyType, Function<? super T, ? extends K> getKey);

    /** Equivalent to {@code keyBy(Long.class, getKey)}, without boxing. */
    KeyedDataset<Long, T> keyByLong(ToLongFunction<? super T> getKey);

    /** Keeps one of each set of records with equal content. */
    Dataset<T> distinct();

    /** Returns the records of this dataset followed by those of {@code other}. */
    Dataset<T> union(Dataset<T> other);

    /** Spreads the records evenly over a number of partitions that suits their total size. */
    Dataset<T> repartition();

    /**
     * Sorts the whole dataset; records with equal keys keep their order. Numbers compare by value,
     * strings by UTF-8 bytes, byte arrays as unsigned bytes and records by component, with null
     * first. See {@link Descending}.
     */
    <K> Dataset<T> sortBy(Class<K> keyType, Function<? super T, ? extends K> getKey);

    /** Equivalent to {@code sortBy(Long.class, getKey)}, without boxing. */
    Dataset<T> sortByLong(ToLongFunction<? super T> getKey);

    /** Writes one line per record to {@code <job output>/<outputName>/part-*}. */
    default void writeText(String outputName, Function<? super T, String> formatLine) {
        writeText(outputName, formatLine, OutputOptions.DEFAULT);
    }

    void writeText(
            String outputName, Function<? super T, String> formatLine, OutputOptions options);

    /**
     * Writes one tab-separated line per record to {@code <job output>/<outputName>/part-*}: one
     * column per component, {@code .} for null, and no header.
     */
    default void writeTsv(String outputName) {
        writeTsv(outputName, OutputOptions.DEFAULT);
    }

    default void writeTsv(String outputName, OutputOptions options) {
        writeTsv(outputName, options, TsvOptions.DEFAULT);
    }

    void writeTsv(String outputName, OutputOptions options, TsvOptions tsvOptions);

    /**
     * Writes {@code <job output>/<outputName>/part-*.parquet}, with one column per component. Lists
     * and nested records keep their structure.
     */
    void writeParquet(String outputName);

    /**
     * Starts an output of one file, {@code <job output>/<outputName>/<outputName><extension>},
     * which exists also if there is no record.
     */
    FileSink<T> toFile(String outputName);

    /**
     * Starts an output of the files {@code <job output>/<outputName>/<key><extension>}. Characters
     * of a key that have a meaning in paths are percent-encoded.
     */
    FileSink<T> toFilePerKey(String outputName, Function<? super T, String> getKey);

    /** Like {@link #toFilePerKey}, for {@code <job output>/<outputName>/<key>/part-*}. */
    FileSink<T> toDirectoryPerKey(String outputName, Function<? super T, String> getKey);
}
