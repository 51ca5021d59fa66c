package io.spotline.protocol;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Combines the digests of what commands and functions read, as in {@code SideOutput.file_digests}.
 */
public final class ProgramVersions {
    /** The entries pass through the leader and its replicated log. */
    public static final int MAX_FILE_COUNT = 256;

    /** Stands for all entries once they prove nothing. No file has an empty name. */
    public static final String UNPROVEN_NAME = "";

    private ProgramVersions() {}

    /** Adds {@code digests} to {@code sum}. The result does not depend on the order of calls. */
    public static void addDigests(Map<String, Long> sum, Map<String, Long> digests) {
        boolean hasConflict = false;
        for (Map.Entry<String, Long> entry : digests.entrySet()) {
            Long previous = sum.put(entry.getKey(), entry.getValue());
            hasConflict |= previous != null && !previous.equals(entry.getValue());
        }
        if (hasConflict || sum.size() > MAX_FILE_COUNT || sum.containsKey(UNPROVEN_NAME)) {
            sum.clear();
            sum.put(UNPROVEN_NAME, 0L);
        }
    }

    /**
     * Returns the digest of all entries; none if a file had two versions, or there are too many.
     */
    public static List<Long> combineDigests(Map<String, Long> digests) {
        if (digests.containsKey(UNPROVEN_NAME)) {
            return List.of();
        }
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        new TreeMap<>(digests).forEach((name, digest) -> hash.putString(name).putLong(digest));
        return List.of(hash.getAsLong());
    }
}
