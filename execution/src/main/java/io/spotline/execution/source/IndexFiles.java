package io.spotline.execution.source;

import java.util.Set;

/** Recognizes the indexes and checksums that tools write beside a data file. */
final class IndexFiles {
    private static final Set<String> EXTENSIONS =
            Set.of(
                    "bai", "csi", "tbi", "crai", "pbi", "sbi", "fai", "gzi", "idx", "amb", "ann",
                    "bwt", "pac", "sa", "md5", "sha1", "sha256");

    private IndexFiles() {}

    /** Returns whether {@code uri} names an index or checksum of one of {@code inputUris}. */
    static boolean isIndexOfInput(String uri, Set<String> inputUris) {
        int periodIndex = uri.lastIndexOf('.');
        String extension = uri.substring(periodIndex + 1);
        if (periodIndex < 0 || !EXTENSIONS.contains(extension)) {
            return false;
        }
        String stem = uri.substring(0, periodIndex);
        return inputUris.contains(stem)
                || (extension.equals("bai") && inputUris.contains(stem + ".bam"));
    }
}
