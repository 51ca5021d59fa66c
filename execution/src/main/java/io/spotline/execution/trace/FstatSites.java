package io.spotline.execution.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Learns the calls by which glibc 2.33 to 2.38 implements {@code fstat}: {@code newfstatat} with
 * the constant "" as its path. They are a third of a program's stops, and show no dependency. A
 * filter cannot read the path, but the distance from the calling instruction to a constant of the
 * same library is the same in every process. Thread-safe.
 */
final class FstatSites {
    private static final int MAX_SITE_COUNT = 32;
    private static final long MAX_DISTANCE_BYTES = 16 << 20;
    private static final Map<Integer, Boolean> IS_CONSTANT_BY_DISTANCE = new ConcurrentHashMap<>();

    private FstatSites() {}

    /** Call for a {@code newfstatat} whose path at {@code pathAddress} is empty. */
    static void addCall(int pid, long instructionAddress, long pathAddress) throws IOException {
        long distance = pathAddress - instructionAddress;
        if (Math.abs(distance) < MAX_DISTANCE_BYTES
                && IS_CONSTANT_BY_DISTANCE.size() < MAX_SITE_COUNT
                && !IS_CONSTANT_BY_DISTANCE.containsKey((int) distance)) {
            List<String> mappings = Files.readAllLines(Path.of("/proc/" + pid, "maps"), ISO_8859_1);
            String file = findReadOnlyFile(mappings, pathAddress);
            IS_CONSTANT_BY_DISTANCE.put(
                    (int) distance,
                    file.startsWith("/")
                            && file.equals(findReadOnlyFile(mappings, instructionAddress)));
        }
    }

    static List<Integer> listDistances() {
        return IS_CONSTANT_BY_DISTANCE.entrySet().stream()
                .filter(Map.Entry::getValue)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns "" unless {@code address} is in a read-only mapping of a file. */
    private static String findReadOnlyFile(List<String> mappings, long address) {
        for (String mapping : mappings) {
            // Start, end, permissions, offset, device, inode and path.
            String[] fields = mapping.replaceFirst("-", " ").split(" +", 7);
            if (fields.length == 7
                    && Long.parseUnsignedLong(fields[0], 16) <= address
                    && address < Long.parseUnsignedLong(fields[1], 16)
                    && !fields[2].contains("w")) {
                return fields[6];
            }
        }
        return "";
    }
}
