package io.spotline.format.source;

import com.google.protobuf.ByteString;
import io.spotline.api.HeaderFormat;
import io.spotline.api.InputFormat;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.PinnedObject;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.PinnedFile;
import io.spotline.protocol.message.PinnedInput;
import io.spotline.storage.directory.LocalInputs;
import io.spotline.storage.input.ArchivedInputs;
import io.spotline.storage.input.Globs;
import io.spotline.storage.input.PlainDirectories;
import io.spotline.storage.object.IndexFiles;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The files that {@code Job.define} loads. Each glob is read from the store once, at submission.
 * Every failure is an {@link IllegalArgumentException} with a message for the job's author.
 */
public final class PinnedInputs {
    /** The limit on the files' stored bytes, which the leader sends to every worker. */
    public static final int MAX_BYTES = 16 << 20;

    private static final int MAX_NAMED_ROW_COUNT = 3;

    // In place of a header format's name, for the result of pinFiles.
    private static final String VERSIONS_FORMAT = "file versions";

    private record Key(String glob, String headerFormat) {}

    @FunctionalInterface
    private interface Loader {
        List<PinnedFile> loadFiles(ObjectStore store, List<ObjectInfo> objects) throws IOException;
    }

    private final @Nullable ObjectStore store;
    private final @Nullable LocalInputs localInputs;
    private final Map<Key, PinnedInput> inputsByKey = new LinkedHashMap<>();
    private final Map<String, List<?>> loadedRecordsByGlob =
            Collections.synchronizedMap(new LinkedHashMap<>());
    private final Set<String> outputUris = new HashSet<>();
    private @Nullable CommittedInputs committedInputs;
    private long byteCount;

    private final PlainDirectories plainDirectories = new PlainDirectories();

    public PinnedInputs(ObjectStore store) {
        this.store = store;
        this.localInputs = new LocalInputs(store);
    }

    /** Serves only the {@code submittedInputs}. */
    public PinnedInputs(List<PinnedInput> submittedInputs) {
        this.store = null;
        this.localInputs = null;
        submittedInputs.forEach(
                input -> inputsByKey.put(new Key(input.getGlob(), input.getHeaderFormat()), input));
    }

    public <T> List<T> loadRecords(String glob, InputFormat<T> format) {
        List<T> records = new ArrayList<>();
        try {
            SourceReader.readPinnedFiles(getFiles(glob), format, records::add);
        } catch (MalformedRecordException exception) {
            throw new MalformedFileException(
                    String.valueOf(exception.getMessage()),
                    getFiles(glob).stream().map(PinnedFile::getUri).toList(),
                    exception);
        } catch (IOException exception) {
            throw new IllegalArgumentException(exception.getMessage(), exception);
        }
        loadedRecordsByGlob.put(glob, records);
        return Collections.unmodifiableList(records);
    }

    /**
     * Returns {@code exception} of {@code Job.define}, with the loaded rows that may explain it.
     */
    public RuntimeException addNullCells(NullPointerException exception) {
        StringJoiner rows = new StringJoiner("; ");
        loadedRecordsByGlob.forEach(
                (glob, records) ->
                        IntStream.range(0, records.size())
                                .filter(index -> hasNullComponent(records.get(index)))
                                .limit(MAX_NAMED_ROW_COUNT)
                                .forEach(
                                        index ->
                                                rows.add(
                                                        "data row %d of %s is %.300s"
                                                                .formatted(
                                                                        index + 1,
                                                                        glob,
                                                                        records.get(index)))));
        if (rows.length() == 0) {
            return exception;
        }
        RuntimeException explained =
                new IllegalArgumentException(
                        exception + ". An empty cell is loaded as null: " + rows, exception);
        explained.setStackTrace(exception.getStackTrace());
        return explained;
    }

    private static boolean hasNullComponent(Object value) {
        try {
            for (RecordComponent component :
                    value instanceof Record
                            ? value.getClass().getRecordComponents()
                            : new RecordComponent[0]) {
                Field field = value.getClass().getDeclaredField(component.getName());
                if (field.trySetAccessible() && field.get(value) == null) {
                    return true;
                }
            }
            return false;
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("Cannot read " + value.getClass(), exception);
        }
    }

    public byte[] loadBytes(String glob) {
        List<PinnedFile> files = getFiles(glob);
        if (files.size() != 1) {
            throw new IllegalArgumentException(
                    "loadBytes requires one file, but glob=%s matches %d"
                            .formatted(glob, files.size()));
        }
        return files.getFirst().getContent().toByteArray();
    }

    public Map<String, List<String>> loadHeaders(String glob, HeaderFormat<?> format) {
        Loader loader =
                (source, objects) -> {
                    List<InputSplit> splits = convertToSplits(source, objects);
                    ByteString content;
                    try {
                        content = PinnedHeaders.encodeHeaders(source, splits, format);
                    } catch (MalformedRecordException exception) {
                        throw new MalformedFileException(
                                describeLoadFailure(glob, exception),
                                objects.stream().map(ObjectInfo::logicalUri).toList(),
                                exception);
                    }
                    reserveBytes(glob, content.size(), "load the headers of fewer files");
                    return List.of(
                            PinnedFile.newBuilder().setUri(glob).setContent(content).build());
                };
        try {
            return PinnedHeaders.decodeHeaders(
                    getFiles(new Key(glob, format.getClass().getName()), loader)
                            .getFirst()
                            .getContent());
        } catch (MalformedRecordException | IOException exception) {
            throw new IllegalArgumentException(exception.getMessage(), exception);
        }
    }

    public List<PinnedObject> pinFiles(String glob) {
        Loader loader =
                (source, objects) -> {
                    ArchivedInputs.checkObjects(source, objects);
                    ByteString content =
                            PinnedObjects.encodeObjects(addModificationTimes(source, objects));
                    reserveBytes(glob, content.size(), "pin fewer files");
                    return List.of(
                            PinnedFile.newBuilder().setUri(glob).setContent(content).build());
                };
        return PinnedObjects.decodeObjects(
                getFiles(new Key(glob, VERSIONS_FORMAT), loader).getFirst().getContent());
    }

    private List<InputSplit> addModificationTimes(ObjectStore source, List<ObjectInfo> objects)
            throws IOException {
        List<InputSplit> splits = new ArrayList<>(convertToSplits(source, objects));
        for (int index = 0; index < splits.size(); index++) {
            ObjectInfo object = objects.get(index);
            if (!splits.get(index).getIsCommitted()) {
                // A local file lacks uploadMillis, as does a reply that ends before Last-Modified.
                long millis =
                        object.uploadMillis() != 0
                                ? object.uploadMillis()
                                : source.readModificationTime(object.uri()).toEpochMilli();
                splits.set(
                        index, splits.get(index).toBuilder().setModificationMillis(millis).build());
            }
        }
        return splits;
    }

    /** Ends the definition and returns the inputs. */
    public List<PinnedInput> closeInputs() {

        if (store != null) {
            try {
                plainDirectories.checkReusedDirectories(store);
            } catch (IOException exception) {
                throw new IllegalArgumentException(
                        "Cannot check the loaded files: " + exception.getMessage(), exception);
            }
        }
        return List.copyOf(inputsByKey.values());
    }

    private List<PinnedFile> getFiles(String glob) {
        return getFiles(
                new Key(glob, ""),
                (source, matches) -> {
                    List<ObjectInfo> objects = IndexFiles.removeIndexFiles(matches);
                    reserveBytes(
                            glob,
                            objects.stream().mapToLong(ObjectInfo::length).sum(),
                            "compress the file with gzip, or read it as a dataset for flatMapWithLookup or a join");
                    List<PinnedFile> files = new ArrayList<>();
                    List<InputSplit> splits = CommittedInputs.convertToSplits(source, objects);
                    for (int index = 0; index < objects.size(); index++) {
                        ObjectInfo object = objects.get(index);
                        PinnedFile.Builder file =
                                PinnedFile.newBuilder()
                                        .setUri(object.logicalUri())
                                        .setIsCommitted(splits.get(index).getIsCommitted())
                                        .setIsText(splits.get(index).getIsText())
                                        .setMayBeText(splits.get(index).getMayBeText());
                        if (splits.get(index).hasTsvColumns()) {
                            file.setTsvColumns(splits.get(index).getTsvColumns());
                        }
                        try (InputStream content = source.openObject(object, 0)) {
                            file.setContent(ByteString.readFrom(content));
                        }
                        InputVerifier.verifyContent(
                                splits.get(index), file.getContent().newInput(), () -> {});
                        files.add(file.build());
                    }
                    return files;
                });
    }

    private synchronized List<InputSplit> convertToSplits(
            ObjectStore source, List<ObjectInfo> objects) throws IOException {
        if (committedInputs == null) {
            committedInputs = CommittedInputs.createForOutputs(source, outputUris);
        }
        return committedInputs.convertObjects(objects);
    }

    private synchronized List<PinnedFile> getFiles(Key key, Loader loader) {

        return inputsByKey.computeIfAbsent(key, _ -> pinInput(key, loader)).getFilesList();
    }

    private void reserveBytes(String glob, long newBytes, String advice) {
        byteCount += newBytes;
        if (byteCount > MAX_BYTES) {
            throw new IllegalArgumentException(
                    "With glob=%s, define loads %d bytes, which exceeds the limit of %d; %s"
                            .formatted(glob, byteCount, MAX_BYTES, advice));
        }
    }

    private PinnedInput pinInput(Key key, Loader loader) {
        String glob = key.glob();
        if (store == null || localInputs == null) {
            throw new IllegalArgumentException(
                    "define loads glob=%s on a worker, but loaded only %s at submission"
                            .formatted(
                                    glob, inputsByKey.keySet().stream().map(Key::glob).toList()));
        }
        try {
            List<ObjectInfo> objects =
                    Globs.expandGlob(
                            store,
                            StorageUris.resolveGlob(glob, Path.of("")),
                            localInputs,
                            plainDirectories,
                            outputUris::add);
            if (objects.isEmpty() && !key.headerFormat().equals(VERSIONS_FORMAT)) {
                throw new IllegalArgumentException("No file matches glob=" + glob);
            }
            return PinnedInput.newBuilder()
                    .setGlob(glob)
                    .setHeaderFormat(key.headerFormat())
                    .addAllFiles(loader.loadFiles(store, objects))
                    .build();
        } catch (MalformedRecordException | IOException exception) {
            throw new IllegalArgumentException(describeLoadFailure(glob, exception), exception);
        }
    }

    private static String describeLoadFailure(String glob, Exception exception) {
        return "Cannot load glob=" + glob + ": " + exception.getMessage();
    }
}
