package io.spotline.format.source;

import com.google.protobuf.ByteString;
import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.MalformedRecordException;
import io.spotline.protocol.DefinitionSet;
import io.spotline.protocol.message.HeaderDefinition;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.PinnedFile;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the records of one split. */
public final class SourceReader {
    /** Opens a local file at its first byte. */
    @FunctionalInterface
    public interface FileOpener {
        InputStream openStream() throws IOException;
    }

    /** Reads metadata, such as a header, from a whole file. */
    @FunctionalInterface
    public interface Inspector<T> {
        T inspectFile(FileSplit file) throws IOException;
    }

    /** See {@link SourceEnvironment#openSource}. */
    @FunctionalInterface
    public interface PinnedFileOpener {
        InputStream openSource(InputSplit object, long offset) throws IOException;
    }

    private SourceReader() {}

    /**
     * Emits the records of {@code split} in file order. Exceptions of {@code output} pass through.
     *
     * @param firstObject the first non-empty object of the source, if the source has several
     * @param rejectHandler receives the bad records; null if they fail the task
     * @throws MalformedRecordException for bad content or the format's own I/O exception; the
     *     message starts with the object's URI
     * @throws IOException if {@link SourceEnvironment#openSource} or its stream fails
     */
    public static <T> void readSplit(
            InputSplit split,
            @Nullable InputSplit firstObject,
            InputFormat<T> format,
            SourceEnvironment environment,
            @Nullable BiConsumer<byte[], MalformedRecordException> rejectHandler,
            Emitter<T> output)
            throws IOException {
        readSplit(
                split, firstObject, List.of(), _ -> {}, format, environment, rejectHandler, output);
    }

    /**
     * Reads a split of a source whose non-empty objects after the first are {@code laterObjects}.
     */
    public static <T> void readSplit(
            InputSplit split,
            @Nullable InputSplit firstObject,
            List<InputSplit> laterObjects,
            Consumer<HeaderDefinition> definitionHandler,
            InputFormat<T> format,
            SourceEnvironment environment,
            @Nullable BiConsumer<byte[], MalformedRecordException> rejectHandler,
            Emitter<T> output)
            throws IOException {
        long memoryBudgetBytes = environment.getMemoryBudgetBytes();
        readRecords(
                new ObjectSplit(
                        split,
                        firstObject,
                        new TrackingOpener(
                                environment::openSource, environment.getInputAnnotations()),
                        memoryBudgetBytes,
                        rejectHandler,
                        laterObjects,
                        definitionHandler),
                format,
                output);
    }

    /** Like {@link #readSplit}, for a whole local file that errors call {@code description}. */
    public static <T> void readFile(
            FileOpener file,
            long length,
            String description,
            InputFormat<T> format,
            Emitter<T> output)
            throws IOException {
        readFile(file, length, description, SourceReader::refusePinnedFile, format, output);
    }

    /** Like the other method, for a format that may also read pinned files. */
    public static <T> void readFile(
            FileOpener file,
            long length,
            String description,
            PinnedFileOpener pinnedFiles,
            InputFormat<T> format,
            Emitter<T> output)
            throws IOException {
        readObject(
                description,
                length,
                (object, offset) -> {
                    if (!object.getUri().equals(description)) {
                        return pinnedFiles.openSource(object, offset);
                    }
                    InputStream input = file.openStream();
                    input.skipNBytes(offset);
                    return input;
                },
                format,
                output);
    }

    private static InputStream refusePinnedFile(InputSplit object, long offset) {
        throw new MalformedRecordException(
                "the format needs "
                        + object.getUri()
                        + ", which only a task can read; use read instead of load");
    }

    /**
     * Returns what {@code reader} finds in {@code object}, outside a task. Errors name the file.
     */
    public static <T> T inspectObject(ObjectStore store, ObjectInfo object, Inspector<T> reader)
            throws IOException {
        InputSplit split = ObjectSplit.extendToWholeObject(InputSplits.convertToSplit(object));
        TrackingOpener opener = new TrackingOpener((_, offset) -> store.openObject(object, offset));
        try {
            return reader.inspectFile(
                    new ObjectSplit(split, null, opener, /* memoryBudgetBytes= */ 0));
        } catch (MalformedRecordException exception) {
            opener.checkFailure();
            throw new MalformedRecordException(object.logicalUri() + ": " + exception.getMessage());
        }
    }

    static <T> void readObject(
            String uri,
            long length,
            StoredInput.Opener objectOpener,
            InputFormat<T> format,
            Emitter<T> output)
            throws IOException {
        InputSplit split = createWholeSplit(uri, length);
        TrackingOpener opener = new TrackingOpener(objectOpener);
        readRecords(
                new ObjectSplit(split, null, opener, /* memoryBudgetBytes= */ 0), format, output);
    }

    /** Like {@link #readSplit}, for each of {@code files} in turn. */
    public static <T> void readPinnedFiles(
            List<PinnedFile> files, InputFormat<T> format, Emitter<T> output) throws IOException {
        Map<String, ByteString> contentsByUri = new HashMap<>();
        TrackingOpener opener =
                new TrackingOpener(
                        (split, offset) ->
                                contentsByUri.containsKey(split.getUri())
                                        ? contentsByUri
                                                .get(split.getUri())
                                                .substring((int) offset)
                                                .newInput()
                                        : refusePinnedFile(split, offset));
        files.forEach(file -> contentsByUri.put(file.getUri(), file.getContent()));
        List<InputSplit> splits =
                files.stream()
                        .map(
                                file ->
                                        createWholeSplit(file.getUri(), file.getContent().size())
                                                .toBuilder()
                                                .setTsvColumns(file.getTsvColumns())
                                                .setIsCommitted(file.getIsCommitted())
                                                .setIsText(file.getIsText())
                                                .setMayBeText(file.getMayBeText())
                                                .build())
                        .toList();
        List<InputSplit> laterObjects = new ArrayList<>(splits);
        laterObjects.removeIf(split -> split.getObjectLength() == 0);
        InputSplit firstObject = laterObjects.isEmpty() ? null : laterObjects.removeFirst();
        DefinitionSet definitions = new DefinitionSet();
        for (InputSplit split : splits) {
            readRecords(
                    new ObjectSplit(
                            split,
                            firstObject,
                            opener,
                            /* memoryBudgetBytes= */ 0,
                            null,
                            laterObjects,
                            definitions::addDefinition),
                    format,
                    output);
        }
        Optional<String> conflict = DefinitionSet.findConflict(definitions.listDefinitions());
        if (conflict.isPresent()) {
            throw new MalformedRecordException(conflict.get());
        }
    }

    private static InputSplit createWholeSplit(String uri, long length) {
        return InputSplit.newBuilder()
                .setUri(uri)
                .setObjectLength(length)
                .setEndOffset(length)
                .build();
    }

    private static <T> void readRecords(
            ObjectSplit object, InputFormat<T> format, Emitter<T> output) throws IOException {
        try {
            format.readRecords(object, output);
        } catch (IOException | RuntimeException exception) {
            object.opener().checkFailure();
            String cause;
            if (exception instanceof MalformedRecordException) {
                cause = exception.getMessage();
            } else if (exception instanceof IOException
                    || exception instanceof UncheckedIOException) {
                cause = format.getClass().getName() + " threw " + exception;
            } else {
                throw exception;
            }
            MalformedRecordException located =
                    new MalformedRecordException(object.describeFile() + ": " + cause);
            located.setStackTrace(exception.getStackTrace());
            throw located;
        }
        // Scanner and GZIPInputStream, for example, take a failed read for the end of the file.
        object.opener().checkFailure();
    }

    /** Opens the split's whole object without decompression. */
    public static InputStream openStoredBytes(InputSplit split, SourceEnvironment environment)
            throws IOException {
        return new StoredInput(split, new TrackingOpener(environment::openSource), 0);
    }

    /** Returns the name of the split's object without its directory. */
    public static String getFileName(InputSplit split) {
        return split.getUri().substring(split.getUri().lastIndexOf('/') + 1);
    }
}
