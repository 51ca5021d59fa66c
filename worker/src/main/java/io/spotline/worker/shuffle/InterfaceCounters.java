package io.spotline.worker.shuffle;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The bytes that each network interface has received and sent, for all processes. */
record InterfaceCounters(Map<String, Long> byteCountsByDirection) {
    private static final int RECEIVED_BYTES_COLUMN = 0;
    private static final int SENT_BYTES_COLUMN = 8;

    /** Returns no counters on other systems than Linux. */
    static InterfaceCounters readCounters() {
        Map<String, Long> byteCounts = new HashMap<>();
        try {
            for (String line : Files.readAllLines(Path.of("/proc/net/dev"))) {
                int nameEnd = line.lastIndexOf(':');
                if (nameEnd >= 0) {
                    String[] columns = line.substring(nameEnd + 1).strip().split(" +", -1);
                    for (int column : List.of(RECEIVED_BYTES_COLUMN, SENT_BYTES_COLUMN)) {
                        byteCounts.put(
                                line.substring(0, nameEnd) + ":" + column,
                                Long.parseUnsignedLong(columns[column]));
                    }
                }
            }
        } catch (IOException _) {
            // Not Linux.
        }
        return new InterfaceCounters(byteCounts);
    }

    /** Returns the largest increase of one counter. A sum would count a tunnel's bytes twice. */
    long findMaxIncrease(InterfaceCounters earlier) {
        return byteCountsByDirection.entrySet().stream()
                .mapToLong(
                        entry ->
                                entry.getValue()
                                        - earlier.byteCountsByDirection.getOrDefault(
                                                entry.getKey(), entry.getValue()))
                .max()
                .orElse(0);
    }
}
