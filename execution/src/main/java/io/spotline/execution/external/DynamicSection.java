package io.spotline.execution.external;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads which libraries an ELF file requests. The offsets and tags are those of elf(5). */
final class DynamicSection {
    private static final short LITTLE_ENDIAN_64_BIT = 0x0102;
    private static final int PROGRAM_HEADER_BYTES = 56;
    private static final int ENTRY_BYTES = 16;
    private static final int BLOCK_BYTES = 8192;
    private static final int PT_LOAD = 1;
    private static final int PT_DYNAMIC = 2;
    private static final int DT_NULL = 0;
    private static final int DT_NEEDED = 1;
    private static final int DT_STRTAB = 5;
    private static final int DT_RPATH = 15;
    private static final int DT_RUNPATH = 29;

    private DynamicSection() {}

    /**
     * Returns each needed library with the file's search path. For another word size or byte order,
     * or a malformed file, returns {@code path}, which no other file requests.
     */
    static List<String> readRequests(Path path) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            ByteBuffer header = readBlock(file, 0);
            if (header.getShort(4) != LITTLE_ENDIAN_64_BIT) {
                return List.of(path.toString());
            }
            ByteBuffer segments = readBlock(file, header.getLong(32));
            int segmentCount = Math.min(header.getShort(56), BLOCK_BYTES / PROGRAM_HEADER_BYTES);
            TreeMap<Long, Long> offsetsByAddress = new TreeMap<>();
            ByteBuffer entries = ByteBuffer.allocate(0);
            for (int index = 0; index < segmentCount; index++) {
                int start = index * PROGRAM_HEADER_BYTES;
                if (segments.getInt(start) == PT_LOAD) {
                    offsetsByAddress.put(segments.getLong(start + 16), segments.getLong(start + 8));
                } else if (segments.getInt(start) == PT_DYNAMIC) {
                    entries = readBlock(file, segments.getLong(start + 8));
                }
            }
            List<String> requests = new ArrayList<>();
            for (long address : findValues(entries, DT_STRTAB)) {
                Map.Entry<Long, Long> segment = offsetsByAddress.floorEntry(address);
                if (segment == null) {
                    return List.of(path.toString());
                }
                long tableOffset = address - segment.getKey() + segment.getValue();
                String searchPath =
                        readStrings(file, tableOffset, findValues(entries, DT_RPATH))
                                + ":"
                                + readStrings(file, tableOffset, findValues(entries, DT_RUNPATH));
                readStrings(file, tableOffset, findValues(entries, DT_NEEDED))
                        .forEach(name -> requests.add(name + searchPath));
            }
            return requests;
        }
    }

    private static List<Long> findValues(ByteBuffer entries, int tag) {
        List<Long> values = new ArrayList<>();
        for (int start = 0;
                start < entries.limit() && entries.getLong(start) != DT_NULL;
                start += ENTRY_BYTES) {
            if (entries.getLong(start) == tag) {
                values.add(entries.getLong(start + Long.BYTES));
            }
        }
        return values;
    }

    private static List<String> readStrings(
            RandomAccessFile file, long tableOffset, List<Long> offsets) throws IOException {
        List<String> strings = new ArrayList<>();
        for (long offset : offsets) {
            byte[] bytes = readBlock(file, tableOffset + offset).array();
            strings.add(new String(bytes, ISO_8859_1).split("\0", 2)[0]);
        }
        return strings;
    }

    /** The bytes beyond the end of the file are 0. */
    private static ByteBuffer readBlock(RandomAccessFile file, long offset) throws IOException {
        byte[] bytes = new byte[BLOCK_BYTES];
        file.seek(offset);
        file.readFully(bytes, 0, Math.clamp(file.length() - offset, 0, BLOCK_BYTES));
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
