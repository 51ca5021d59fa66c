package io.spotline.api;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The arguments and sources of a job.
 *
 * <p>A {@code glob} is an {@code s3://} URI, a {@code file://} URI or a path, in which {@code *},
 * {@code ?}, {@code **}, {@code [a-z]} and <code>{a,b}</code> are wildcards. Matching files are
 * read in name order and decompressed if necessary. A glob without a match is refused at
 * submission.
 *
 * <p>The {@code read} methods add sources, which tasks read. The {@code load} methods return the
 * content of small files, such as a sample sheet, to {@link Job#define} itself. The client reads
 * those files once and stores them with the job, so every worker gets the same content. Together
 * they may have 16 MiB before decompression.
 */
public interface Pipeline {
    /** Returns the argument {@code name}; its absence refuses the submission. */
    String getArgument(String name);

    String getArgument(String name, String defaultValue);

    /**
     * Sets the largest encoded size of a table that every worker loads for a broadcast join or a
     * lookup with declared keys; a larger table is partitioned. It applies to each table of the job
     * and never changes the output. The default is 1/500 of the size of the job's sources, rounded
     * up to a power of two, between 256 MiB and 4 GiB.
     */
    void setBroadcastLimit(long limitBytes);

    /**
     * Returns the counter {@code name}, which is created if needed. A job has up to 1,000.
     *
     * @param name 1 to 100 printable characters
     */
    Counter getCounter(String name);

    /**
     * Lets the job skip up to {@code maxCount} bad records, and lists them in the output {@code
     * outputName}. One more fails the job. A record is bad if its format {@linkplain
     * FileSplit#rejectRecord rejects} it, or if the function of {@code map}, {@code filter}, {@code
     * flatMap}, {@code mapPartitions}, {@code mapWithIndex} or {@code read} throws {@link
     * MalformedRecordException} for it. Call this once, before the first source.
     *
     * @param maxCount at most 10,000
     */
    void allowBadRecords(int maxCount, String outputName);

    /** Reads one record per line of UTF-8 text, without the line terminator. */
    Dataset<String> readText(String glob);

    /** Reads tab-separated lines without a header; columns map to components by position. */
    <T extends Record> Dataset<T> readTsv(String glob, Class<T> type);

    <T extends Record> Dataset<T> readTsv(String glob, Class<T> type, TsvOptions options);

    /**
     * Reads tab-separated lines after a header. Columns map to components by name, regardless of
     * case and punctuation; other columns are ignored.
     */
    <T extends Record> Dataset<T> readTsvWithHeader(String glob, Class<T> type);

    <T extends Record> Dataset<T> readTsvWithHeader(String glob, Class<T> type, TsvOptions options);

    /** Reads RFC 4180 files, with quoting, and maps columns as {@link #readTsvWithHeader} does. */
    default <T extends Record> Dataset<T> readCsv(String glob, Class<T> type, char separator) {
        return readCsv(glob, type, CsvOptions.DEFAULT.withSeparator(String.valueOf(separator)));
    }

    <T extends Record> Dataset<T> readCsv(String glob, Class<T> type, CsvOptions options);

    /**
     * Reads the columns of Parquet files that {@code type} has components for. Names match as in
     * {@link #readTsvWithHeader}, and a {@code key=value} directory supplies a column too.
     */
    default <T extends Record> Dataset<T> readParquet(String glob, Class<T> type) {
        return readParquet(glob, type, ParquetOptions.DEFAULT);
    }

    <T extends Record> Dataset<T> readParquet(String glob, Class<T> type, ParquetOptions options);

    <T> Dataset<T> read(String glob, InputFormat<T> format);

    /**
     * Reads each file of {@code glob} in step with the file that has the same index, in name order,
     * among those of {@code mateGlob}. Large files are split at the same records.
     */
    <T> Dataset<T> readPairs(String glob, String mateGlob, PairFormat<T> format);

    /**
     * Reads files and transforms their records with a function that depends on the file.
     *
     * @param createFunction receives the file's name without its directory
     */
    <T, R> Dataset<R> read(
            String glob,
            InputFormat<T> format,
            Class<R> resultType,
            Function<String, FlatMapFunction<T, R>> createFunction);

    /**
     * Like {@link #read(String, InputFormat, Class, Function)}, for files whose directories matter.
     *
     * @param createFunction receives the {@linkplain FileSplit#getFileUri file's URI}
     */
    <T, R> Dataset<R> readWithUri(
            String glob,
            InputFormat<T> format,
            Class<R> resultType,
            Function<String, FlatMapFunction<T, R>> createFunction);

    /** Returns the format of {@link #readText}. */
    InputFormat<String> createTextFormat();

    /** Returns the format of {@link #readTsv(String, Class, TsvOptions)}. */
    <T extends Record> InputFormat<T> createTsvFormat(Class<T> type, TsvOptions options);

    /** Returns the format of {@link #readTsvWithHeader(String, Class, TsvOptions)}. */
    <T extends Record> InputFormat<T> createTsvFormatWithHeader(Class<T> type, TsvOptions options);

    /** Returns the format of {@link #readCsv(String, Class, CsvOptions)}. */
    <T extends Record> InputFormat<T> createCsvFormat(Class<T> type, CsvOptions options);

    /** Returns the numbers 0 to {@code count - 1}, spread over as many tasks as is practical. */
    Dataset<Long> range(long count);

    /**
     * Adds one <i>branch</i> per item, such as a sample, and returns the records of their datasets
     * in the order of {@code items}. See {@link #scatter(List, Function, Function)}.
     */
    default <T, R> Dataset<R> scatter(
            List<T> items,
            Function<? super T, String> getName,
            Class<R> resultType,
            Function<? super T, Dataset<R>> defineBranch) {
        return this.<T, Dataset<R>>scatter(items, getName, defineBranch)
                .gather(resultType, dataset -> dataset);
    }

    /**
     * Adds one <i>branch</i> per item. No branch waits for another, and its bytes depend only on
     * its own code, values and inputs.
     *
     * <p>A branch can use every operator, and the datasets that were defined before this call. Its
     * files are at {@code <outputName>/<name><extension>} for {@link Dataset#toFile}, and otherwise
     * under {@code <outputName>/<name>/}.
     *
     * @param getName returns 1 to 200 printable characters, which are unique regardless of case
     * @param defineBranch runs after {@link Job#define} has returned, in any order, and on a worker
     *     only for the branches that it works on. So it must have no side effect. It may return
     *     null.
     */
    <T, B extends @Nullable Object> Branches<B> scatter(
            List<T> items,
            Function<? super T, String> getName,
            Function<? super T, B> defineBranch);

    /** Returns the lines that {@link #readText} would read. */
    List<String> loadText(String glob);

    /** Returns the records that {@link #readTsv} would read. */
    <T extends Record> List<T> loadTsv(String glob, Class<T> type);

    <T extends Record> List<T> loadTsv(String glob, Class<T> type, TsvOptions options);

    /** Returns the records that {@link #readTsvWithHeader} would read. */
    <T extends Record> List<T> loadTsvWithHeader(String glob, Class<T> type);

    <T extends Record> List<T> loadTsvWithHeader(String glob, Class<T> type, TsvOptions options);

    /** Returns the records that {@link #readCsv} would read. */
    default <T extends Record> List<T> loadCsv(String glob, Class<T> type, char separator) {
        return loadCsv(glob, type, CsvOptions.DEFAULT.withSeparator(String.valueOf(separator)));
    }

    <T extends Record> List<T> loadCsv(String glob, Class<T> type, CsvOptions options);

    /** Returns the records that {@link #read(String, InputFormat)} would read. */
    <T> List<T> load(String glob, InputFormat<T> format);

    /** Returns the bytes of the only file that matches {@code glob}, without decompression. */
    byte[] loadBytes(String glob);

    /**
     * Returns the header lines of each non-empty file, by {@link FileSplit#describeFile} and in
     * name order. The files can have any size: only their compressed headers count against the
     * limit.
     */
    Map<String, List<String>> loadHeaders(String glob, HeaderFormat<?> format);

    /**
     * Returns the current versions of the files that match {@code glob}, possibly none, for a
     * format that reads them in tasks. Only their compressed names count against the limit.
     */
    List<PinnedObject> pinFiles(String glob);
}
