package io.spotline.storage.manifest;

import static io.spotline.storage.manifest.OutputManifest.CRC_VERSION;
import static io.spotline.storage.manifest.OutputManifest.FORMAT;
import static io.spotline.storage.manifest.OutputManifest.GSON;
import static io.spotline.storage.manifest.OutputManifest.VERSION;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import com.google.gson.TypeAdapter;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.gson.stream.MalformedJsonException;
import io.spotline.storage.manifest.OutputManifest.Entry;
import io.spotline.storage.object.StorageException;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Reads a manifest of any size, without holding the text or the JSON tree of its files. */
final class ManifestParser {
    private static final int PREFIX_BYTES = 4096;
    private static final TypeAdapter<JsonElement> ELEMENT_ADAPTER =
            GSON.getAdapter(JsonElement.class);
    private static final TypeAdapter<Entry> ENTRY_ADAPTER = GSON.getAdapter(Entry.class);

    private ManifestParser() {}

    /** Returns empty if {@code content} is another program's. */
    static Optional<OutputManifest> parseManifest(String uri, InputStream content)
            throws IOException {
        InputStream input = new BufferedInputStream(content);
        // The format is the first field, unless another tool has rewritten the file.
        if (!containsFormat(input, PREFIX_BYTES)
                && !containsFormat(input, (int) OutputManifest.MAX_BYTES)) {
            return Optional.empty();
        }
        try {
            return readDocument(uri, new JsonReader(new InputStreamReader(input, UTF_8)));
        } catch (MalformedJsonException | EOFException e) {
            throw new MalformedManifestException(
                    uri, uri + " is not valid JSON: " + e.getMessage(), e);
        } catch (RuntimeException e) {
            // Gson wraps what a record's constructor throws.
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            throw new MalformedManifestException(uri, uri + " is malformed: " + cause, e);
        }
    }

    private static boolean containsFormat(InputStream input, int byteCount) throws IOException {
        input.mark(byteCount);
        String prefix = new String(input.readNBytes(byteCount), UTF_8);
        input.reset();
        input.mark(0);
        return prefix.contains(FORMAT);
    }

    private static Optional<OutputManifest> readDocument(String uri, JsonReader reader)
            throws IOException {
        if (reader.peek() != JsonToken.BEGIN_OBJECT) {
            reader.skipValue();
            return Optional.empty();
        }
        JsonObject fields = new JsonObject();
        List<Entry> files = new ArrayList<>();
        reader.beginObject();
        while (reader.hasNext()) {
            String name = reader.nextName();
            if (name.equals("files") && hasOwnFormat(fields) && hasKnownVersion(fields)) {
                fields.add(name, new JsonArray());
                reader.beginArray();
                while (reader.hasNext()) {
                    files.add(ENTRY_ADAPTER.read(reader));
                }
                reader.endArray();
            } else {
                fields.add(name, ELEMENT_ADAPTER.read(reader));
            }
        }
        reader.endObject();
        // Throws if text follows the document.
        var _ = reader.peek();
        if (!hasOwnFormat(fields)) {
            return Optional.empty();
        }
        if (!hasKnownVersion(fields)) {
            throw new StorageException(
                    uri,
                    "%s has version=%s, but this release reads up to version=%d; upgrade Spotline"
                            .formatted(uri, fields.get("version"), CRC_VERSION),
                    null);
        }
        OutputManifest manifest = GSON.fromJson(fields, OutputManifest.class);
        return Optional.of(files.isEmpty() ? manifest : manifest.withFiles(files));
    }

    private static boolean hasOwnFormat(JsonObject fields) {
        return new JsonPrimitive(FORMAT).equals(fields.get("format"));
    }

    private static boolean hasKnownVersion(JsonObject fields) {
        return new JsonPrimitive(VERSION).equals(fields.get("version"))
                || new JsonPrimitive(CRC_VERSION).equals(fields.get("version"));
    }
}
