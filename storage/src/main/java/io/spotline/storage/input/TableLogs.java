package io.spotline.storage.input;

import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Refuses the Parquet files of a table with a transaction log. Its directory also has overwritten
 * and uncommitted files, which only the log tells from the current ones.
 */
final class TableLogs {
    // Other data can have a directory of this name too, so only the name of a metadata file
    // identifies Iceberg's: a version, or a version and a UUID.
    private static final String ICEBERG_LOG_NAME = "metadata/";
    private static final Pattern ICEBERG_METADATA_NAME =
            Pattern.compile(
                    "/(v\\d+|\\d+-[-\\p{XDigit}]{36})(\\.\\w+)?\\.metadata\\.json(\\.gz)?$");
    private static final Pattern ICEBERG_OTHER_NAME =
            Pattern.compile("\\.(avro|crc|stats|puffin)$");
    // Ends the listing of an unrelated directory.
    private static final int MAX_FOREIGN_ENTRY_COUNT = 500;

    // The logs of Delta Lake, Spark's streaming sink, Hudi and Iceberg, and their fixed file names.
    private static final Map<String, List<String>> FILE_NAMES_BY_LOG_NAME =
            Map.of(
                    "_delta_log/",
                    List.of("00000000000000000000.json", "_last_checkpoint"),
                    "_spark_metadata/",
                    List.of("0"),
                    ".hoodie/",
                    List.of("hoodie.properties"),
                    ICEBERG_LOG_NAME,
                    List.of("version-hint.text"));

    private final ObjectStore store;
    // What the glob's own listings of S3 have shown, which spares a request for each partition.
    private final Set<String> listedPrefixes = ConcurrentHashMap.newKeySet();
    private final Set<String> recursivePrefixes = ConcurrentHashMap.newKeySet();
    private final Set<String> listedLogUris = ConcurrentHashMap.newKeySet();

    TableLogs(ObjectStore store) {
        this.store = store;
    }

    /** Takes all entries with {@code prefix}. */
    void recordListing(String prefix, boolean recursive, ListPage entries) {
        if (!StorageUris.isS3Uri(prefix)) {
            return;
        }
        (recursive ? recursivePrefixes : listedPrefixes).add(prefix);
        Stream.concat(
                        entries.directoryUris().stream(),
                        entries.objects().stream().map(ObjectInfo::uri))
                .forEach(
                        uri -> {
                            for (String name : FILE_NAMES_BY_LOG_NAME.keySet()) {
                                for (int index = uri.indexOf(name);
                                        index >= 0;
                                        index = uri.indexOf(name, index + 1)) {
                                    listedLogUris.add(uri.substring(0, index + name.length()));
                                }
                            }
                        });
    }

    /**
     * Throws {@link IllegalArgumentException} if a directory around one of {@code fileUris}, which
     * {@code glob} has matched, has a log. A link to a file selects that file, as its name does.
     */
    void checkFiles(String glob, List<String> fileUris) throws IOException {
        Set<String> parentUris = new HashSet<>();
        for (String uri : fileUris) {
            if (uri.endsWith(".parquet") && !isInsideLog(uri)) {
                parentUris.add(uri.substring(0, uri.lastIndexOf('/') + 1));
            }
        }
        NavigableSet<String> directoryUris = new TreeSet<>();
        for (String uri : parentUris) {
            directoryUris.addAll(listDirectories(uri));
            directoryUris.addAll(
                    listDirectories(StorageUris.joinUri(StorageUris.resolveLinks(uri), "")));
        }
        NavigableSet<String> logUris = new TreeSet<>();
        for (String uri : directoryUris) {
            boolean isListed =
                    listedPrefixes.contains(uri)
                            || listDirectories(uri).stream().anyMatch(recursivePrefixes::contains);
            FILE_NAMES_BY_LOG_NAME.keySet().stream()
                    .map(uri::concat)
                    .filter(logUri -> !isListed || listedLogUris.contains(logUri))
                    .forEach(logUris::add);
        }
        ConcurrentLookups.lookUpAll(
                List.copyOf(logUris),
                logUri -> {
                    if (isLog(logUri)) {
                        throw new IllegalArgumentException(
                                "glob=%s matches files of a table with the transaction log %s, which is unsupported, so it could read overwritten rows; export the table as plain Parquet, or name its current files without a wildcard"
                                        .formatted(glob, logUri));
                    }
                });
    }

    private static boolean isInsideLog(String uri) {
        return FILE_NAMES_BY_LOG_NAME.keySet().stream()
                .anyMatch(name -> !name.equals(ICEBERG_LOG_NAME) && uri.contains("/" + name));
    }

    /** Returns {@code directoryUri} and its ancestors, each with a final slash. */
    private static List<String> listDirectories(String directoryUri) {
        List<String> uris = new ArrayList<>();
        for (int index = directoryUri.length() - 1;
                index > directoryUri.indexOf("//") + 1;
                index = directoryUri.lastIndexOf('/', index - 1)) {
            uris.add(directoryUri.substring(0, index + 1));
        }
        return uris;
    }

    private boolean isLog(String logUri) throws IOException {
        String name = logUri.substring(logUri.lastIndexOf('/', logUri.length() - 2) + 1);
        try {
            return name.equals(ICEBERG_LOG_NAME)
                    ? hasIcebergMetadata(logUri)
                    : store.containsEntry(logUri, /* recursive= */ false, _ -> true);
        } catch (StoreAccessDeniedException _) {
            // A policy usually allows no listing above the data, but may allow reading there.
            for (String fileName : FILE_NAMES_BY_LOG_NAME.getOrDefault(name, List.of())) {
                if (isVisible(logUri + fileName)) {
                    return true;
                }
            }
            return false;
        }
    }

    private boolean hasIcebergMetadata(String logUri) throws IOException {
        AtomicBoolean hasMetadata = new AtomicBoolean();
        AtomicInteger foreignCount = new AtomicInteger();
        boolean hasEnded =
                store.containsEntry(
                        logUri,
                        /* recursive= */ false,
                        uri -> {
                            hasMetadata.compareAndSet(
                                    false, ICEBERG_METADATA_NAME.matcher(uri).find());
                            return hasMetadata.get()
                                    || (!ICEBERG_OTHER_NAME.matcher(uri).find()
                                            && foreignCount.incrementAndGet()
                                                    > MAX_FOREIGN_ENTRY_COUNT);
                        });
        return hasEnded && hasMetadata.get();
    }

    /** S3 denies the request for an absent object to a client that may not list it. */
    private boolean isVisible(String uri) throws IOException {
        try {
            return store.findObject(uri).isPresent();
        } catch (StoreAccessDeniedException _) {
            return false;
        }
    }
}
