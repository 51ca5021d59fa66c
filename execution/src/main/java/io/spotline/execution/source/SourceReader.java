package io.spotline.execution.source;

import io.spotline.api.Emitter;
import io.spotline.api.InputFormat;
import io.spotline.api.MalformedRecordException;
import io.spotline.execution.TaskEnvironment;
import io.spotline.protocol.message.InputSplit;
import java.io.IOException;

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
        try {
            format.readRecords(new ObjectSplit(split, environment), output);
        } catch (MalformedRecordException exception) {
            MalformedRecordException located =
                    new MalformedRecordException(split.getUri() + ": " + exception.getMessage());
            located.setStackTrace(exception.getStackTrace());
            throw located;
        }
    }

    /** Returns the name of the split's object without its directory. */
    public static String getFileName(InputSplit split) {
        return split.getUri().substring(split.getUri().lastIndexOf('/') + 1);
    }
}
