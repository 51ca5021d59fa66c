package io.spotline.execution.file;

import io.spotline.api.FileEncoder;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.OutputFormat;
import io.spotline.execution.operator.Operator;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.operator.StageReaders;
import io.spotline.format.codec.Codecs;
import io.spotline.format.source.PinnedObjects;
import io.spotline.storage.object.KeyNames;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a {@code FileSink}'s output.
 *
 * @param branchName null outside branches
 * @param requiredKeys the keys that get a file without records, in text order
 * @param hasHeaders whether the side input of each operator is the output's {@link Header} records
 * @param isText whether {@code format} writes lines
 */
public record FileOutput<T>(
        String name,
        @Nullable String branchName,
        Layout layout,
        OutputFormat<T> format,
        List<String> requiredKeys,
        boolean hasHeaders,
        boolean isText) {
    /** The key of all records of a layout with {@link Layout#hasSingleKey}. */
    public static final String SINGLE_KEY = "";

    public enum Layout {
        SINGLE_FILE,
        SINGLE_DIRECTORY,
        FILE_PER_KEY,
        DIRECTORY_PER_KEY;

        public boolean hasSingleKey() {
            return this == SINGLE_FILE || this == SINGLE_DIRECTORY;
        }

        boolean hasParts() {
            return this == SINGLE_DIRECTORY || this == DIRECTORY_PER_KEY;
        }
    }

    public record Header(String key, String text) {}

    public record EncodedRecord(String key, long sortKey, byte[] bytes) {}

    /** The sort key of an {@link EncodedRecord} in a sorted format. */
    public record Position(String key, long sortKey) {}

    /**
     * Returns the file's path in the output without its extension, or that of the key's directory.
     */
    String getBaseName(String key) {
        if (layout.hasSingleKey()) {
            return branchName == null ? name : KeyNames.encodeKey(branchName);
        }
        try {
            return (branchName == null ? "" : KeyNames.encodeKey(branchName) + "/")
                    + KeyNames.encodeKey(key);
        } catch (IllegalArgumentException exception) {
            throw new MalformedRecordException(String.valueOf(exception.getMessage()));
        }
    }

    FileEncoder<T> createEncoder(OperatorContext context, String key) {
        return format.createEncoder(
                layout.hasSingleKey() ? Objects.requireNonNullElse(branchName, name) : key,
                getHeaders(context).getOrDefault(key, List.of()),
                PinnedObjects.createReader(context.task().getEnvironment()));
    }

    /** Returns the keys that are required or have a header, in text order. */
    Collection<String> listKeysWithFiles(OperatorContext context) {
        TreeSet<String> keys = new TreeSet<>(requiredKeys);
        keys.addAll(getHeaders(context).keySet());
        return keys;
    }

    private Map<String, List<String>> getHeaders(OperatorContext context) {
        return hasHeaders
                ? context.getSharedTable(Header.class, () -> readHeaders(context))
                : Map.of();
    }

    private static Map<String, List<String>> readHeaders(OperatorContext context) {
        Map<String, List<String>> headersByKey = new HashMap<>();
        StageReaders.readInput(
                context.task(),
                context.sideInputIndex(),
                Codecs.getCodec(Header.class),
                null,
                new Operator<>() {
                    @Override
                    public void emit(Header header) {
                        headersByKey
                                .computeIfAbsent(header.key(), _ -> new ArrayList<>())
                                .add(header.text());
                    }
                });
        headersByKey.replaceAll((_, headers) -> headers.stream().sorted().toList());
        return headersByKey;
    }
}
