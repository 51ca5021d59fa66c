package io.spotline.testsupport;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;

/** Corrupts files in place. */
public final class FileFaults {
    private FileFaults() {}

    /** Inverts one bit of the middle byte of {@code file}. */
    public static void flipBit(Path file) throws IOException {
        try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
            long offset = content.length() / 2;
            content.seek(offset);
            int value = content.readByte();
            content.seek(offset);
            content.write(value ^ 1);
        }
    }
}
