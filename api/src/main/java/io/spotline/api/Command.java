package io.spotline.api;

import java.util.List;
import java.util.stream.Stream;

/**
 * An external program for {@link Dataset#pipe}. It must be installed on every worker or be a side
 * file, and its output must depend only on its input.
 *
 * @param arguments the program and its arguments, which no shell interprets
 * @param sideFileGlobs files that the program finds, read-only, in its working directory
 * @param batchBytes a process gets records until it has received at least this many bytes
 */
public record Command(List<String> arguments, List<String> sideFileGlobs, long batchBytes) {
    public static final long DEFAULT_BATCH_BYTES = 256 << 20;

    public Command {
        arguments = List.copyOf(arguments);
        sideFileGlobs = List.copyOf(sideFileGlobs);
        if (arguments.isEmpty() || arguments.getFirst().isEmpty()) {
            throw new IllegalArgumentException("arguments=" + arguments + " lacks a program");
        }
        if (sideFileGlobs.stream().anyMatch(String::isBlank)) {
            throw new IllegalArgumentException(
                    "sideFileGlobs=" + sideFileGlobs + " has an empty glob");
        }
        if (batchBytes < 1) {
            throw new IllegalArgumentException("batchBytes=" + batchBytes + " must be positive");
        }
    }

    public static Command create(String... arguments) {
        return new Command(List.of(arguments), List.of(), DEFAULT_BATCH_BYTES);
    }

    /** Adds the files that match {@code glob}, under their names and without decompression. */
    public Command withSideFiles(String glob) {
        List<String> globs = Stream.concat(sideFileGlobs.stream(), Stream.of(glob)).toList();
        return new Command(arguments, globs, batchBytes);
    }

    public Command withBatchBytes(long batchBytes) {
        return new Command(arguments, sideFileGlobs, batchBytes);
    }
}
