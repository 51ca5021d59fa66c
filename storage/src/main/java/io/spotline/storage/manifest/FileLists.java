package io.spotline.storage.manifest;

import io.spotline.storage.manifest.OutputManifest.Entry;
import io.spotline.storage.object.ParallelTransfers;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Outputs whose files have names of their own. An attempt writes them to its directory, and its
 * part file lists them. The commit names the lists, and the manifest the files in them.
 */
public final class FileLists {
    /** The suffix of such a part file. No extension can equal it. */
    public static final String SUFFIX = ".file-list";

    /** No manifest can list more files. */
    public static final long MAX_FILE_COUNT =
            OutputManifest.MAX_BYTES / OutputManifest.ENTRY_OVERHEAD_BYTES;

    public static final String LIMIT_MESSAGE =
            "the job's files exceed the limit of %d bytes in its manifest, which is about a million files; use fewer keys, outputs or branches, or write a branch's records with toFile"
                    .formatted(OutputManifest.MAX_BYTES);

    static final String SEGMENTS_DIRECTORY = "segments";
    private static final Pattern EXTENSION = Pattern.compile("(\\.[A-Za-z0-9_]{1,16}){1,4}");

    private FileLists() {}

    /** Returns {@code extension}, or throws if it cannot end the name of a listed file. */
    public static String checkExtension(String extension) {
        if (!EXTENSION.matcher(extension).matches()) {
            throw new IllegalArgumentException(
                    "extension=\"" + extension + "\" must be a period and letters, as in \".bam\"");
        }
        return extension;
    }

    /** Returns the URI of a segment of a file, which exists until the job has ended. */
    public static String getSegmentUri(String attemptsUri, String outputName, byte[] hash) {
        return getSegmentsPrefix(attemptsUri, outputName) + HexFormat.of().formatHex(hash);
    }

    public static String getSegmentsPrefix(String attemptsUri, String outputName) {
        return StorageUris.joinUri(attemptsUri, outputName + "/" + SEGMENTS_DIRECTORY) + "/";
    }

    /** Returns where the attempt {@code objectId} writes the file {@code <outputName>/<path>}. */
    public static String getFileUri(
            String attemptsUri, String outputName, long objectId, String path) {
        return StorageUris.joinUri(
                attemptsUri,
                String.join("/", outputName, HexFormat.of().toHexDigits(objectId), path));
    }

    /** See {@link Entry} for the parameters. */
    public static String formatLine(String path, long length, int crc32c, @Nullable Boolean text) {
        return path
                + "\t"
                + length
                + "\t"
                + HexFormat.of().toHexDigits(crc32c)
                + (text == null ? "" : "\t" + text);
    }

    public static String formatLine(String path, long length, int crc32c) {
        return formatLine(path, length, crc32c, null);
    }

    /** Parses a line of a list. The two directories are empty or end in a slash. */
    public static Entry parseLine(String line, String pathDirectory, String objectDirectory) {
        String[] fields = line.split("\t", -1);
        return new Entry(
                pathDirectory + fields[0],
                objectDirectory + fields[0],
                Long.parseLong(fields[1]),
                null,
                fields[2],
                fields.length > 3 ? Boolean.valueOf(fields[3]) : null);
    }

    public static boolean isFileList(Entry part) {
        return part.path().endsWith(SUFFIX);
    }

    /**
     * Replaces each output's lists by their files, in name order. Objects are below {@code
     * baseUri}.
     *
     * @throws OutputLimitException if the result exceeds {@link OutputManifest#MAX_BYTES}, or files
     *     with different content have one path
     */
    public static OutputManifest expandLists(
            FileListReader reader, OutputManifest manifest, String baseUri) throws IOException {
        List<Entry> lists = manifest.files().stream().filter(FileLists::isFileList).toList();
        AtomicLong manifestBytes = new AtomicLong();
        addEntryBytes(manifestBytes, manifest.files(), baseUri);
        if (lists.isEmpty()) {
            return manifest;
        }
        Map<String, Entry> filesByPath = new ConcurrentSkipListMap<>(StorageUris.NAME_ORDER);
        ParallelTransfers.requestAll(
                lists.stream().filter(list -> list.length() > 0).toList(),
                list -> {
                    List<Entry> files =
                            reader.listPartFiles(list, baseUri).stream().skip(1).toList();
                    addEntryBytes(manifestBytes, files, baseUri);
                    for (Entry file : files) {
                        addFile(filesByPath, file, baseUri);
                    }
                });
        Map<String, List<Entry>> filesByOutput =
                Stream.concat(
                                manifest.files().stream().filter(part -> !isFileList(part)),
                                filesByPath.values().stream())
                        .collect(Collectors.groupingBy(file -> file.path().split("/", 2)[0]));
        return manifest.withFiles(
                manifest.outputs().stream()
                        .flatMap(name -> filesByOutput.getOrDefault(name, List.of()).stream())
                        .toList());
    }

    private static void addFile(Map<String, Entry> filesByPath, Entry file, String baseUri)
            throws OutputLimitException {
        Entry other = filesByPath.put(file.path(), file);
        if (other != null && !other.withObject(file.object()).equals(file)) {
            throw new OutputLimitException(
                    baseUri,
                    "two different files have path=%s; change their keys, or the extensions of the format and its indexes"
                            .formatted(file.path()));
        }
    }

    private static void addEntryBytes(AtomicLong manifestBytes, List<Entry> files, String baseUri)
            throws OutputLimitException {
        long byteCount =
                files.stream()
                        .filter(file -> !isFileList(file))
                        .mapToLong(file -> OutputManifest.estimateEntryBytes(file.path()))
                        .sum();
        if (manifestBytes.addAndGet(byteCount) > OutputManifest.MAX_BYTES) {
            throw new OutputLimitException(baseUri, LIMIT_MESSAGE);
        }
    }

    /** Returns {@code path} up to and including its last slash. */
    public static String getDirectory(String path) {
        return path.substring(0, path.lastIndexOf('/') + 1);
    }
}
