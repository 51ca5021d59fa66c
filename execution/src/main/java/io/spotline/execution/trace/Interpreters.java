package io.spotline.execution.trace;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Finds the file that the kernel runs for a script or a dynamically linked program. */
final class Interpreters {
    /** Up to four scripts and the dynamic loader can follow a program. */
    static final int MAX_DEPTH = 6;

    private static final int HEADER_BYTES = 256;
    private static final int MAX_PATH_BYTES = 4096;
    private static final int PROGRAM_HEADER_BYTES = 56;
    private static final int PT_INTERP = 3;

    private Interpreters() {}

    /** Returns the path after "#!" or in the PT_INTERP segment of a 64-bit ELF file. */
    static @Nullable String findInterpreter(Path program) throws IOException {
        if (!Files.isRegularFile(program) || !Files.isExecutable(program)) {
            return null;
        }
        try (RandomAccessFile file = new RandomAccessFile(program.toFile(), "r")) {
            ByteBuffer header = readBytes(file, 0, HEADER_BYTES);
            String text = UTF_8.decode(header.duplicate()).toString();
            if (text.startsWith("#!")) {
                return text.substring(2).stripLeading().split("[ \t\n\0]", 2)[0];
            }
            if (!text.startsWith("\177ELF\2")) {
                return null;
            }
            // e_phoff and e_phnum, then p_type and p_offset.
            int tableBytes = PROGRAM_HEADER_BYTES * Short.toUnsignedInt(header.getShort(56));
            ByteBuffer table = readBytes(file, header.getLong(32), tableBytes);
            for (int offset = 0; offset < tableBytes; offset += PROGRAM_HEADER_BYTES) {
                if (table.getInt(offset) == PT_INTERP) {
                    ByteBuffer path = readBytes(file, table.getLong(offset + 8), MAX_PATH_BYTES);
                    return UTF_8.decode(path).toString().split("\0", 2)[0];
                }
            }
            return null;
        }
    }

    /** Bytes beyond the file's end are 0. */
    private static ByteBuffer readBytes(RandomAccessFile file, long offset, int byteCount)
            throws IOException {
        byte[] bytes = new byte[byteCount];
        file.seek(offset);
        file.readFully(bytes, 0, Math.clamp(file.length() - offset, 0, byteCount));
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
