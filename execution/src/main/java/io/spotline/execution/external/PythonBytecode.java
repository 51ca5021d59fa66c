package io.spotline.execution.external;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Python's cache of compiled modules, which appears with a module's first import. Python compares
 * an entry with its source, so the source stands for it. See PEP 3147 and PEP 552.
 */
public final class PythonBytecode {
    static final String DIRECTORY_NAME = "__pycache__";

    private static final int FLAGS_OFFSET = 4;
    private static final int UNCHECKED_HASH_FLAGS = 1;

    private PythonBytecode() {}

    /** Includes the directory, and the temporary file of an entry. */
    public static boolean isCachePath(Path path) {
        Path parent = path.getParent();
        return path.endsWith(DIRECTORY_NAME)
                || (parent != null
                        && parent.endsWith(DIRECTORY_NAME)
                        && String.valueOf(path.getFileName()).contains(".pyc"));
    }

    /** Returns {@code m.py} for {@code __pycache__/m.cpython-311.pyc}. */
    public static Path getSourcePath(Path entry) {
        String name = String.valueOf(entry.getFileName());
        return entry.resolveSibling("../" + name.substring(0, name.indexOf('.')) + ".py")
                .normalize();
    }

    /** Returns whether Python runs {@code entry} whatever its source is. */
    static boolean isUnchecked(Path entry) throws IOException {
        if (!Files.isRegularFile(entry) || !Files.isReadable(entry)) {
            return false;
        }
        try (InputStream input = new FileInputStream(entry.toFile())) {
            byte[] header = input.readNBytes(FLAGS_OFFSET + 1);
            return !Files.exists(getSourcePath(entry))
                    || (header.length > FLAGS_OFFSET
                            && header[FLAGS_OFFSET] == UNCHECKED_HASH_FLAGS);
        }
    }
}
