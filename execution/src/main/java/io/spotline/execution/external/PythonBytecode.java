package io.spotline.execution.external;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Python's cache of compiled modules, which appears with a module's first import. Python compares
 * an entry with its source, so the source stands for it. See PEP 3147 and PEP 552.
 */
public final class PythonBytecode {
    public static final String DIRECTORY_NAME = "__pycache__";

    /** The module, the interpreter's tag, and the suffix of a temporary file. */
    private static final Pattern ENTRY_NAME =
            Pattern.compile("[^.]+\\.(cpython|pypy|graalpy).*\\.pyc(\\.\\d+)?");

    private static final int FLAGS_OFFSET = 4;
    private static final int TIME_OFFSET = 8;
    private static final int SIZE_OFFSET = 12;
    private static final int HEADER_BYTES = 16;
    private static final int UNCHECKED_HASH_FLAGS = 1;

    private PythonBytecode() {}

    /** Includes the directory, and the temporary file of an entry. */
    public static boolean isCachePath(Path path) {
        Path parent = path.getParent();
        return path.endsWith(DIRECTORY_NAME)
                || (parent != null
                        && parent.endsWith(DIRECTORY_NAME)
                        && ENTRY_NAME.matcher(String.valueOf(path.getFileName())).matches());
    }

    /** Returns {@code m.py} for {@code __pycache__/m.cpython-311.pyc}. */
    public static Path getSourcePath(Path entry) {
        String name = String.valueOf(entry.getFileName());
        return entry.resolveSibling("../" + name.substring(0, name.indexOf('.')) + ".py")
                .normalize();
    }

    /** Returns whether Python runs {@code entry} whatever its source is. */
    static boolean isUnchecked(Path entry) throws IOException {
        ByteBuffer header = readHeader(entry);
        return header != null
                && (!Files.exists(getSourcePath(entry))
                        || header.getInt(FLAGS_OFFSET) == UNCHECKED_HASH_FLAGS);
    }

    /**
     * Returns whether Python runs {@code entry} although its source has changed since it was
     * written. Python compares only the source's size, and its modification time in seconds.
     */
    public static boolean canBeOutdated(Path entry, FileStatus sourceStatus) throws IOException {
        if (FileStatus.readStatus(entry).changeTime().isAfter(sourceStatus.changeTime())) {
            return false;
        }
        ByteBuffer header = readHeader(entry);
        return header != null
                && header.getInt(FLAGS_OFFSET) == 0
                && header.getInt(TIME_OFFSET)
                        == (int) sourceStatus.modificationTime().getEpochSecond()
                && header.getInt(SIZE_OFFSET) == (int) sourceStatus.size();
    }

    /** Returns null if {@code entry} cannot be read. A short header is padded with zeros. */
    private static @Nullable ByteBuffer readHeader(Path entry) throws IOException {
        if (!Files.isRegularFile(entry) || !Files.isReadable(entry)) {
            return null;
        }
        try (InputStream input = new FileInputStream(entry.toFile())) {
            return ByteBuffer.wrap(Arrays.copyOf(input.readNBytes(HEADER_BYTES), HEADER_BYTES))
                    .order(ByteOrder.LITTLE_ENDIAN);
        }
    }
}
