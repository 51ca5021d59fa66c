package io.spotline.storage.object;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
        return findIndexedUri(uri, inputUris).isPresent();
    }

    /** Returns the one of {@code inputUris} whose index or checksum {@code uri} names. */
    public static Optional<String> findIndexedUri(String uri, Set<String> inputUris) {
        int periodIndex = uri.lastIndexOf('.');
        String extension = uri.substring(periodIndex + 1);
        if (periodIndex < 0 || !EXTENSIONS.contains(extension)) {
            return Optional.empty();
        }
        String stem = uri.substring(0, periodIndex);
        String replacedExtension =
                switch (extension) {
                    case "bai", "csi" -> ".bam";
                    case "crai" -> ".cram";
                    default -> "";
                };
        return Stream.of(stem, stem + replacedExtension).filter(inputUris::contains).findFirst();
    }
}
