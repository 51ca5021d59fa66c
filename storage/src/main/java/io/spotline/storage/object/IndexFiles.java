package io.spotline.storage.object;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Recognizes the indexes and checksums that tools write beside a data file. */
public final class IndexFiles {
    private static final Set<String> EXTENSIONS =
            Set.of(
                    "bai",
                    "csi",
                    "tbi",
                    "crai",
                    "pbi",
                    "sbi",
                    "splitting-bai",
                    "fai",
                    "gzi",
                    "idx",
                    "amb",
                    "ann",
                    "bwt",
                    "pac",
                    "sa",
                    "md5",
                    "sha1",
                    "sha256");

    private IndexFiles() {}

    /** Returns those {@code objects} that are no index or checksum of another. */
    public static List<ObjectInfo> removeIndexFiles(List<ObjectInfo> objects) {
        Set<String> uris = objects.stream().map(ObjectInfo::logicalUri).collect(Collectors.toSet());
        return objects.stream()
                .filter(object -> !isIndexOfInput(object.logicalUri(), uris))
                .toList();
    }

    /** Returns whether {@code uri} names an index or checksum of one of {@code inputUris}. */
    public static boolean isIndexOfInput(String uri, Set<String> inputUris) {
        int periodIndex = uri.lastIndexOf('.');
        String extension = uri.substring(periodIndex + 1);
        if (periodIndex < 0 || !EXTENSIONS.contains(extension)) {
            return false;
        }
        String stem = uri.substring(0, periodIndex);
        return inputUris.contains(stem)
                || (extension.equals("bai") && inputUris.contains(stem + ".bam"))
                || (extension.equals("crai") && inputUris.contains(stem + ".cram"))
                || (extension.equals("csi") && inputUris.contains(stem + ".bam"));
    }
}
