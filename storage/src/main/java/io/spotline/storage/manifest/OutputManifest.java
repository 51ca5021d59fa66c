package io.spotline.storage.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code _manifest.json}.
 *
 * @param commitId a hash of the job id and the files, which is the same on every leader
 * @param outputs the names of the job's sinks
 * @param tsvValues by output name; null if no output needs an entry
 * @param failedBranches null if the job has excluded no branch
 * @param totals null if the job has neither counters nor a rejects output, and up to release 0.5.0
 */
public record OutputManifest(
        String format,
        int version,
        String jobId,
        String commitId,
        List<String> outputs,
        @Nullable Map<String, TsvValues> tsvValues,
        @Nullable List<FailedBranch> failedBranches,
        @Nullable JobTotals totals,
        List<Entry> files) {
    /** Limits the sum of {@link #estimateEntryBytes} that a job commits. Readers have no limit. */
    public static final long MAX_BYTES = 256L << 20;

    /** The field names, length and digest of an entry, and the directories of an attempt. */
    static final int ENTRY_OVERHEAD_BYTES = 180;

    static final String FORMAT = "spotline-output";
    static final int VERSION = 1;
    // Has files without xxh3, which a reader of version 1 cannot verify.
    static final int CRC_VERSION = 2;

    static final Gson GSON = new GsonBuilder().setPrettyPrinting().disableHtmlEscaping().create();

    /**
     * One part file. Both paths are relative to the output URI.
     *
     * @param path the file's name for users
     * @param object where its bytes are; equal to {@code path} in a directory
     * @param xxh3 the XXH3-64 of its bytes, as 16 hexadecimal digits
     * @param crc32c replaces {@code xxh3} in a file that was concatenated in the store; 8 digits
     * @param text whether a named file consists of the lines of {@code writeText} or {@code
     *     writeTsv}; null for a part, and up to release 0.3.0
     */
    public record Entry(
            String path,
            String object,
            long length,
            @Nullable String xxh3,
            @Nullable String crc32c,
            @Nullable Boolean text) {
        public Entry {
            checkPath(path);
            checkPath(object);
            Objects.requireNonNull(crc32c == null ? xxh3 : crc32c, "xxh3");
        }

        /** Returns {@code xxh3} or {@code crc32c}; see {@link ContentDigests}. */
        public String getDigest() {
            return Objects.requireNonNull(xxh3 != null ? xxh3 : crc32c);
        }

        /** Returns whether the file consists of written lines. Every part does, except Parquet. */
        public boolean isText() {
            boolean isPart = xxh3 != null || path.matches("[^/]+/[^/]+/part-.*");
            return text != null ? text : isPart && !path.endsWith(".parquet");
        }

        /** Returns whether this is a named file whose release did not record {@code text}. */
        public boolean mayBeText() {
            return text == null && xxh3 == null && !isText();
        }

        /** Returns the same file at another {@code object}. */
        Entry withObject(String object) {
            return new Entry(path, object, length, xxh3, crc32c, text);
        }
    }

    public OutputManifest {
        Objects.requireNonNull(jobId, "jobId");
        Objects.requireNonNull(commitId, "commitId");
        outputs = List.copyOf(outputs);
        tsvValues =
                tsvValues == null || tsvValues.isEmpty()
                        ? null
                        : Collections.unmodifiableMap(new TreeMap<>(tsvValues));
        failedBranches =
                failedBranches == null || failedBranches.isEmpty()
                        ? null
                        : List.copyOf(failedBranches);
        files = List.copyOf(files);
        outputs.forEach(OutputManifest::checkPath);
    }

    /** Describes outputs that have no commit, so {@code jobId} is also the commit id. */
    public static OutputManifest describeOutputs(
            String jobId,
            List<String> outputs,
            Map<String, TsvValues> tsvValues,
            List<Entry> files) {
        return new OutputManifest(
                FORMAT, VERSION, jobId, jobId, outputs, tsvValues, null, null, files);
    }

    /** Describes {@code commit}, with objects relative to {@code baseUri}. */
    public static OutputManifest createManifest(OutputCommit commit, String baseUri) {
        HexFormat hex = HexFormat.of();
        HashStream64 commitHash = Hashing.xxh3_64().hashStream().putLong(commit.jobId());
        String basePrefix = StorageUris.joinUri(baseUri, "");
        List<Entry> files = new ArrayList<>();
        Map<String, TsvValues> tsvValues = new TreeMap<>();
        for (OutputCommit.Output output : commit.outputs()) {
            if (output.tsvValues() != null) {
                tsvValues.put(output.name(), output.tsvValues());
            }
            int partCount = output.parts().size();
            for (int index = 0; index < partCount; index++) {
                OutputCommit.Part part = output.parts().get(index);
                String path =
                        OutputLayout.getFinalPath(
                                output.name(), output.fileSuffix(), index, partCount);
                String attemptUri =
                        OutputLayout.getAttemptUri(
                                commit.outputUri(),
                                commit.jobId(),
                                output.name(),
                                output.fileSuffix(),
                                output.getTaskIndex(index),
                                part.objectId());
                if (!attemptUri.startsWith(basePrefix)) {
                    throw new IllegalArgumentException(
                            "baseUri=%s does not contain %s".formatted(baseUri, attemptUri));
                }
                files.add(
                        new Entry(
                                path,
                                attemptUri.substring(basePrefix.length()),
                                part.length(),
                                hex.toHexDigits(part.digest()),
                                null,
                                null));
                commitHash.putString(path).putLong(part.objectId()).putLong(part.digest());
            }
        }
        return new OutputManifest(
                FORMAT,
                VERSION,
                hex.toHexDigits(commit.jobId()),
                hex.toHexDigits(commitHash.getAsLong()),
                commit.outputs().stream().map(OutputCommit.Output::name).toList(),
                tsvValues,
                commit.failedBranches(),
                commit.totals(),
                files);
    }

    /**
     * Reads the manifest of an output; empty if there is none, or if the file is another program's.
     *
     * @throws StorageException if the manifest is malformed or has a newer version
     */
    public static Optional<OutputManifest> findManifest(ObjectStore store, String outputUri)
            throws IOException {
        String uri = OutputLayout.getManifestUri(outputUri);
        Optional<ObjectInfo> object = store.findObject(uri);
        if (object.isEmpty()) {
            return Optional.empty();
        }
        try (InputStream input = store.openObject(object.get(), 0)) {
            return ManifestParser.parseManifest(uri, input);
        }
    }

    /** Returns about how many bytes the entry of the file {@code path} takes, in any layout. */
    public static long estimateEntryBytes(String path) {
        return ENTRY_OVERHEAD_BYTES + 2L * path.length();
    }

    /** Returns the manifest of the outputs {@code names}, or of all if there are no names. */
    public OutputManifest selectOutputs(Collection<String> names) {
        for (String name : names) {
            if (!outputs.contains(name)) {
                throw new IllegalArgumentException(
                        "there is no output \"%s\"; the outputs are %s".formatted(name, outputs));
            }
        }
        if (names.isEmpty()) {
            return this;
        }
        List<String> selectedNames = outputs.stream().filter(names::contains).toList();
        return new OutputManifest(
                format,
                version,
                jobId,
                commitId,
                selectedNames,
                tsvValues,
                failedBranches,
                totals,
                files.stream()
                        .filter(
                                file ->
                                        selectedNames.stream()
                                                .anyMatch(
                                                        name -> file.path().startsWith(name + "/")))
                        .toList());
    }

    /** Returns the entry of {@link #tsvValues} for the output that has {@code file}. */
    public Optional<TsvValues> findTsvValues(Entry file) {
        return Optional.ofNullable(tsvValues)
                .map(values -> values.get(file.path().split("/", 2)[0]));
    }

    public long sumLengths() {
        return files.stream().mapToLong(Entry::length).sum();
    }

    /** Returns the manifest of a plain directory with the same files. */
    public OutputManifest convertToPlainLayout() {
        return withFiles(files.stream().map(file -> file.withObject(file.path())).toList());
    }

    OutputManifest withFiles(List<Entry> newFiles) {
        boolean hasCrc = newFiles.stream().anyMatch(file -> file.xxh3() == null);
        return new OutputManifest(
                format,
                hasCrc ? CRC_VERSION : VERSION,
                jobId,
                commitId,
                outputs,
                tsvValues,
                failedBranches,
                totals,
                newFiles);
    }

    public byte[] encodeJson() {
        var content = new ByteArrayOutputStream();
        try (var writer = new PrintWriter(content, /* autoFlush= */ false, UTF_8)) {
            GSON.toJson(this, writer);
            writer.write('\n');
        }
        return content.toByteArray();
    }

    private static void checkPath(String path) {
        if (!StorageUris.isContainedPath(path)) {
            throw new IllegalArgumentException("path=" + path + " is not inside the output");
        }
    }
}
