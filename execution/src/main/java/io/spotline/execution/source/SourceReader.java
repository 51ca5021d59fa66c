package io.spotline.execution.source;

import io.spotline.api.Emitter;
import io.spotline.api.InputFormat;
import io.spotline.api.MalformedRecordException;
import io.spotline.execution.TaskEnvironment;
import io.spotline.protocol.message.InputSplit;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the records of one split. */
public final class SourceReader {
    private SourceReader() {}

    /**
     * Emits the records of {@code split} in file order. Exceptions of {@code output} pass through.
     *
     * @throws MalformedRecordException for bad content; the message starts with the object's URI
     * @throws IOException if {@link TaskEnvironment#openSource} or its stream fails
     */
    public static <T> void readSplit(
            InputSplit split, InputFormat<T> format, TaskEnvironment environment, Emitter<T> output)
            throws IOException {
        long memoryBudgetBytes = environment.getMemoryBudgetBytes();
        readRecords(
                new ObjectSplit(split, environment::openSource, memoryBudgetBytes), format, output);
    }

    /** Like {@link #readSplit}, for a whole local file that errors call {@code description}. */
    public static <T> void readFile(
            Path file, String description, InputFormat<T> format, Emitter<T> output)
            throws IOException {
        long length = Files.size(file);
        InputSplit split =
                InputSplit.newBuilder()
                        .setUri(description)
                        .setObjectLength(length)
                        .setEndOffset(length)
                        .build();
        StoredInput.Opener opener = (_, _) -> Files.newInputStream(file);
        readRecords(new ObjectSplit(split, opener, /* memoryBudgetBytes= */ 0), format, output);
    }

    private static <T> void readRecords(
            ObjectSplit object, InputFormat<T> format, Emitter<T> output) throws IOException {
        try {
            format.readRecords(object, output);
        } catch (MalformedRecordException exception) {
            MalformedRecordException located =
                    new MalformedRecordException(
                            object.split().getUri() + ": " + exception.getMessage());
            located.setStackTrace(exception.getStackTrace());
            throw located;
        }
    }

    /** Opens the split's whole object without decompression. */
    public static InputStream openStoredBytes(InputSplit split, TaskEnvironment environment)
            throws IOException {
        return new StoredInput(split, environment::openSource, 0);
    }

    /** Returns the name of the split's object without its directory. */
    public static String getFileName(InputSplit split) {
        return split.getUri().substring(split.getUri().lastIndexOf('/') + 1);
    }
}
