package io.spotline.storage;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Expands globs to pinned objects.
 *
 * <p>{@code *}, {@code ?} and {@code [a-z]} match within a name, {@code **} matches across
 * directories, <code>{a,b}</code> gives alternatives, and a backslash escapes a character. No
 * wildcard matches the leading {@code .} or {@code _} of a name. A matched directory stands for the
 * files in it. A committed S3 output appears with the paths that its manifest lists.
 */
public final class Globs {
    /** Real and manifest-listed entries. A key of {@code objects} is the URI that globs match. */
    private record Listing(
            SortedMap<String, ObjectInfo> objects, SortedSet<String> directoryUris) {}

    private final ObjectStore store;
    private final SortedMap<String, ObjectInfo> matches = new TreeMap<>(StorageUris.NAME_ORDER);
    private final Map<String, Optional<OutputManifest>> manifestsByOutputUri = new HashMap<>();

    private Globs(ObjectStore store) {
        this.store = store;
    }

    /**
     * Returns the objects that match {@code glob}, each once and in name order; possibly none.
     *
     * @param glob an absolute URI, as from {@link StorageUris#resolveGlob}
     * @throws IllegalArgumentException if {@code glob} is malformed
     */
    public static List<ObjectInfo> expandGlob(ObjectStore store, String glob) throws IOException {
        Globs expansion = new Globs(store);
        try {
            for (String alternative : GlobPattern.expandBraces(glob)) {
                if (StorageUris.isS3Uri(alternative)) {
                    String bucketUri = "s3://" + StorageUris.getBucket(alternative) + "/";
                    expansion.addMatches(bucketUri, StorageUris.getKey(alternative));
                } else {
                    String path = StorageUris.getPath(alternative).toString();
                    expansion.addMatches("file:///", path.substring(1));
                }
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "glob=" + glob + " is invalid: " + e.getMessage(), e);
        }
        for (ObjectInfo object : expansion.matches.values()) {
            checkRegularFile(object);
        }
        return List.copyOf(expansion.matches.values());
    }

    static void checkRegularFile(ObjectInfo object) throws StorageException {
        if (!object.isRegularFile()) {
            throw new StorageException(
                    object.uri(), object.uri() + " is a dangling link or not a regular file", null);
        }
    }

    /** Matches the first segment of {@code glob} in {@code directoryUri}, which ends in a slash. */
    private void addMatches(String directoryUri, String glob) throws IOException {
        if (glob.isEmpty()) {
            addObjects(directoryUri, GlobPattern.compileGlob("*"));
            return;
        }
        String[] segments = glob.split("/", 2);
        boolean isLastSegment = segments.length == 1;
        GlobPattern pattern = GlobPattern.compileGlob(segments[0]);
        String prefix = directoryUri + pattern.literalPrefix();
        if (pattern.isRecursive()) {
            addObjects(
                    directoryUri, GlobPattern.compileGlob(glob.endsWith("/") ? glob + "*" : glob));
            return;
        }
        if (pattern.isLiteral() && !isLastSegment) {
            addMatches(prefix + "/", segments[1]);
            return;
        }
        Optional<ObjectInfo> object =
                pattern.isLiteral() ? store.findObject(prefix) : Optional.empty();
        if (object.isPresent()) {
            matches.put(prefix, object.get());
            return;
        }
        Listing listing =
                isLastSegment
                        ? addObjects(directoryUri, pattern)
                        : listEntries(directoryUri, pattern);
        for (String uri : listing.directoryUris()) {
            if (pattern.matchesPath(uri.substring(directoryUri.length(), uri.length() - 1))) {
                addMatches(uri, isLastSegment ? "" : segments[1]);
            }
        }
    }

    private Listing addObjects(String directoryUri, GlobPattern pattern) throws IOException {
        Listing listing = listEntries(directoryUri, pattern);
        listing.objects()
                .forEach(
                        (uri, object) -> {
                            if (pattern.matchesPath(uri.substring(directoryUri.length()))) {
                                matches.put(uri, object);
                            }
                        });
        return listing;
    }

    private Listing listEntries(String directoryUri, GlobPattern pattern) throws IOException {
        String prefix = directoryUri + pattern.literalPrefix();
        ListPage page = store.listAllPages(prefix, pattern.isRecursive());
        Listing listing = new Listing(new TreeMap<>(), new TreeSet<>(page.directoryUris()));
        for (ObjectInfo object : page.objects()) {
            // A key that ends in a slash marks a directory.
            if (!object.uri().endsWith("/")) {
                listing.objects().put(object.uri(), object);
            }
        }
        if (!StorageUris.isS3Uri(prefix)) {
            return listing;
        }
        // An S3 output has no real entry with a visible name, so only then can the prefix be in
        // one.
        boolean hasVisibleEntry =
                Stream.concat(listing.objects().keySet().stream(), listing.directoryUris().stream())
                        .anyMatch(
                                uri ->
                                        !uri.startsWith("_", directoryUri.length())
                                                && !uri.startsWith(".", directoryUri.length()));
        if (!hasVisibleEntry) {
            addEnclosingOutput(directoryUri, prefix, pattern.isRecursive(), listing);
        }
        for (ObjectInfo object : page.objects()) {
            if (StorageUris.getFileName(object.uri()).equals(OutputLayout.MANIFEST_NAME)) {
                String outputUri = object.uri().substring(0, object.uri().lastIndexOf('/') + 1);
                addOutput(outputUri, prefix, pattern.isRecursive(), listing);
            }
        }
        return listing;
    }

    private void addEnclosingOutput(
            String directoryUri, String prefix, boolean recursive, Listing listing)
            throws IOException {
        for (int index = directoryUri.length() - 1;
                index > "s3://".length();
                index = directoryUri.lastIndexOf('/', index - 1)) {
            try {
                if (addOutput(directoryUri.substring(0, index + 1), prefix, recursive, listing)) {
                    return;
                }
            } catch (StoreAccessDeniedException _) {
                // Credentials can be limited to a prefix below this directory.
                return;
            }
        }
    }

    /** Adds the files under {@code prefix}; returns false if {@code outputUri} is no output. */
    private boolean addOutput(String outputUri, String prefix, boolean recursive, Listing listing)
            throws IOException {
        Optional<OutputManifest> manifest = manifestsByOutputUri.get(outputUri);
        if (manifest == null) {
            manifest = OutputManifest.findManifest(store, outputUri);
            manifestsByOutputUri.put(outputUri, manifest);
        }
        if (manifest.isEmpty()) {
            return false;
        }
        String pathPrefix = prefix.substring(Math.min(prefix.length(), outputUri.length()));
        new OutputReader(store)
                .pinFiles(outputUri, manifest.get(), pathPrefix)
                .forEach(
                        (path, object) -> {
                            String uri = outputUri + path;
                            int slashIndex = recursive ? -1 : uri.indexOf('/', prefix.length());
                            if (slashIndex < 0) {
                                listing.objects().put(uri, object);
                            } else {
                                listing.directoryUris().add(uri.substring(0, slashIndex + 1));
                            }
                        });
        return true;
    }
}
