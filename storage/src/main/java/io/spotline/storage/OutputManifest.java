package io.spotline.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The content of {@code _manifest.json}.
 *
 * @param commitId a hash of the job id and the files, which is the same on every leader
 * @param outputs the names of the job's sinks
 */
public record OutputManifest(
        String format,
        int version,
        String jobId,
        String commitId,
        List<String> outputs,
        List<Entry> files) {
    private static final String FORMAT = "spotline-output";
    private static final int VERSION = 1;
    private static final long MAX_BYTES = 256L << 20;
    private static final Gson GSON =
            new GsonBuilder().setPrettyPrinting().disableHtmlEscaping().create();

    /**
     * One part file. Both paths are relative to the output URI.
     *
     * @param path the file's name for users
     * @param object where its bytes are; equal to {@code path} in a directory
     * @param xxh3 the XXH3-64 of its bytes, as 16 hexadecimal digits
     */
    public record Entry(String path, String object, long length, String xxh3) {
        public Entry {
            checkPath(path);
            checkPath(object);
            Objects.requireNonNull(xxh3, "xxh3");
        }
    }

    public OutputManifest {
        Objects.requireNonNull(jobId, "jobId");
        Objects.requireNonNull(commitId, "commitId");
        outputs = List.copyOf(outputs);
        files = List.copyOf(files);
        outputs.forEach(OutputManifest::checkPath);
    }

    /** Describes {@code commit}, with objects relative to {@code baseUri}. */
    static OutputManifest createManifest(OutputCommit commit, String baseUri) {
        HexFormat hex = HexFormat.of();
        HashStream64 commitHash = Hashing.xxh3_64().hashStream().putLong(commit.jobId());
        int baseLength = StorageUris.joinUri(baseUri, "").length();
        List<Entry> files = new ArrayList<>();
        for (OutputCommit.Output output : commit.outputs()) {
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
                                index,
                                part.objectId());
                files.add(
                        new Entry(
                                path,
                                attemptUri.substring(baseLength),
                                part.length(),
                                hex.toHexDigits(part.digest())));
                commitHash.putString(path).putLong(part.objectId()).putLong(part.digest());
            }
        }
        return new OutputManifest(
                FORMAT,
                VERSION,
                hex.toHexDigits(commit.jobId()),
                hex.toHexDigits(commitHash.getAsLong()),
                commit.outputs().stream().map(OutputCommit.Output::name).toList(),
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
        if (object.isEmpty() || object.get().length() > MAX_BYTES) {
            return Optional.empty();
        }
        JsonElement document;
        try (var input = store.openObject(object.get(), 0)) {
            document = JsonParser.parseString(new String(input.readAllBytes(), UTF_8));
        } catch (JsonParseException e) {
            throw new StorageException(uri, uri + " is not valid JSON: " + e.getMessage(), e);
        }
        if (!(document instanceof JsonObject fields)
                || !new JsonPrimitive(FORMAT).equals(fields.get("format"))) {
            return Optional.empty();
        }
        if (!new JsonPrimitive(VERSION).equals(fields.get("version"))) {
            throw new StorageException(
                    uri,
                    uri
                            + " has version="
                            + fields.get("version")
                            + ", but this release reads version="
                            + VERSION
                            + "; upgrade Spotline",
                    null);
        }
        try {
            return Optional.of(GSON.fromJson(fields, OutputManifest.class));
        } catch (RuntimeException e) {
            // Gson wraps what a record's constructor throws.
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            throw new StorageException(uri, uri + " is malformed: " + cause, e);
        }
    }

    /** Returns the manifest of a plain directory with the same files. */
    OutputManifest convertToPlainLayout() {
        List<Entry> plainFiles =
                files.stream()
                        .map(
                                file ->
                                        new Entry(
                                                file.path(),
                                                file.path(),
                                                file.length(),
                                                file.xxh3()))
                        .toList();
        return new OutputManifest(format, version, jobId, commitId, outputs, plainFiles);
    }

    byte[] encodeJson() {
        return (GSON.toJson(this) + "\n").getBytes(UTF_8);
    }

    private static void checkPath(String path) {
        if (!StorageUris.isContainedPath(path)) {
            throw new IllegalArgumentException("path=" + path + " is not inside the output");
        }
    }
}
