package io.spotline.storage.input;

import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StoreAccessDeniedException;
import java.io.IOException;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Refuses the Parquet files of a table with a transaction log. Its directory also has overwritten
 * and uncommitted files, which only the log tells from the current ones.
 */
final class TableLogs {
    // Those of Delta Lake, of Spark's streaming sink, and of Hudi.
    private static final List<String> LOG_DIRECTORIES =
            List.of("_delta_log/", "_spark_metadata/", ".hoodie/");

    // An Iceberg table has these two directories. Other data can have them too, so only the name
    // of a metadata file identifies it: a version, or a version and a UUID.
    private static final String ICEBERG_DATA_DIRECTORY = "data/";
    private static final String ICEBERG_LOG_DIRECTORY = "metadata/";
    private static final Pattern ICEBERG_METADATA_NAME =
            Pattern.compile(
                    "/(v\\d+|\\d+-[-\\p{XDigit}]{36})(\\.\\w+)?\\.metadata\\.json(\\.gz)?$");

    private TableLogs() {}

    /**
     * Throws {@link IllegalArgumentException} if a directory around one of {@code fileUris}, which
     * {@code glob} has matched, has a log.
     */
    static void checkFiles(ObjectStore store, String glob, List<String> fileUris)
            throws IOException {
        SortedSet<String> logUris = new TreeSet<>();
        boolean isFirstFile = true;
        for (String uri : new TreeSet<>(fileUris)) {
            if (!uri.endsWith(".parquet")
                    || LOG_DIRECTORIES.stream().anyMatch(name -> uri.contains("/" + name))) {
                continue;
            }
            for (int index = uri.lastIndexOf('/');
                    index > uri.indexOf("//") + 1;
                    index = uri.lastIndexOf('/', index - 1)) {
                String directoryUri = uri.substring(0, index + 1);
                if (uri.startsWith(ICEBERG_DATA_DIRECTORY, index + 1)) {
                    logUris.add(directoryUri + ICEBERG_LOG_DIRECTORY);
                }
                // A table can have thousands of partition directories, and none has a log. The
                // first file reveals a table whose own name has the form key=value.
                if (isFirstFile
                        || !directoryUri.substring(uri.lastIndexOf('/', index - 1)).contains("=")) {
                    LOG_DIRECTORIES.forEach(name -> logUris.add(directoryUri + name));
                }
            }
            isFirstFile = false;
        }
        ConcurrentLookups.lookUpAll(List.copyOf(logUris), logUri -> checkLog(store, glob, logUri));
    }

    private static void checkLog(ObjectStore store, String glob, String logUri) throws IOException {
        Predicate<String> isLogEntry =
                logUri.endsWith("/" + ICEBERG_LOG_DIRECTORY)
                        ? ICEBERG_METADATA_NAME.asPredicate()
                        : _ -> true;
        try {
            if (store.containsEntry(logUri, /* recursive= */ false, isLogEntry)) {
                throw new IllegalArgumentException(
                        "glob=%s matches files of a table with the transaction log %s, which is unsupported, so it could read overwritten rows; export the table as plain Parquet, or name its current files without a wildcard"
                                .formatted(glob, logUri));
            }
        } catch (StoreAccessDeniedException _) {
            // A policy usually allows no listing above the data.
        }
    }
}
