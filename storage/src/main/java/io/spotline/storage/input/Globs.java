package io.spotline.storage.input;

import io.spotline.storage.directory.DirectoryListing;
import io.spotline.storage.directory.DirectoryObjectStore;
import io.spotline.storage.directory.LocalInputs;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.GlobPattern;
import io.spotline.storage.object.IndexFiles;
import io.spotline.storage.object.InputNames;
import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers.Transfer;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.output.DestinationClaim;
import io.spotline.storage.output.ListedOutput;
import io.spotline.storage.output.MountTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Expands globs to pinned objects.
 *
 * <p>{@code *}, {@code ?} and {@code [a-z]} match within a name, {@code **} matches across
 * directories, <code>{a,b}</code> gives alternatives, and a backslash escapes a character. No
 * wildcard matches the leading {@code .} of a name, a marker or a temporary file. A matched
 * directory stands for the files in it. A committed output appears with the paths that its manifest
 * lists.
 *
 * <p>A glob that would leave out a file that may be data is refused.
 */
public final class Globs {
    /** Real and manifest-listed entries. A key of {@code objects} is the URI that globs match. */
    private record Listing(
            SortedMap<String, ObjectInfo> objects, SortedSet<String> directoryUris) {}

    /**
     * Ends the expansions while files are being added. One outage that hides a file from all four
     * spans the second and third, which then agree.
     */
    private static final int MAX_EXPANSION_COUNT = 4;

    private final ObjectStore store;
    private final DeniedManifests deniedManifests;
    private final TableLogs tableLogs;
    private final PlainDirectories plainDirectories;
    // Several threads expand the directories of one S3 glob.
    private final SortedMap<String, ObjectInfo> matches =
            new ConcurrentSkipListMap<>(StorageUris.NAME_ORDER);
    // Files that may be data, and that the glob does not select unless they are in matches too.
    private final SortedMap<String, String> omissionCausesByUri = new ConcurrentSkipListMap<>();
    private final Map<String, Optional<OutputManifest>> manifestsByOutputUri =
            new ConcurrentHashMap<>();
    private final Map<String, ListedOutput> listedOutputsByUri = new ConcurrentHashMap<>();
    // Objects in the directories of a committed output that its manifest does not list.
    private final Set<String> unlistedUris = ConcurrentHashMap.newKeySet();
    private final SortedSet<String> unlistedMatchUris = new ConcurrentSkipListSet<>();
    private final Set<String> wildcardMatchUris = ConcurrentHashMap.newKeySet();
    private final Set<String> listedUris = ConcurrentHashMap.newKeySet();
    private final Map<String, IOException> errorsByUri = new ConcurrentHashMap<>();
    private final Set<String> listedDirectoryUris = ConcurrentHashMap.newKeySet();
    private final Set<String> recursivePrefixUris = ConcurrentHashMap.newKeySet();

    /** Each listed directory with the pattern of the subdirectories that the glob enters. */
    private final Queue<Map.Entry<String, GlobPattern>> directoryPatterns =
            new ConcurrentLinkedQueue<>();

    // Read before the first listing of a local directory.
    private @Nullable List<Path> initialMountPoints;
    // The state of the current alternative.
    private InputNames names = new InputNames("");
    private volatile boolean hasMatch;
    private GlobPattern wholePattern = GlobPattern.compileGlob("");

    private Globs(ObjectStore store, PlainDirectories plainDirectories) {
        this.plainDirectories = plainDirectories;
        this.store = store;
        deniedManifests = new DeniedManifests(store);
        tableLogs = new TableLogs(store);
    }

    /**
     * Returns the objects that match {@code glob}, each once and in name order; possibly none.
     *
     * @param glob an absolute URI, as from {@link StorageUris#resolveGlob}
     * @throws IllegalArgumentException if {@code glob} is malformed or would omit a data file
     * @throws ObjectNotFoundException if only some of its alternatives exist
     */
    public static List<ObjectInfo> expandGlob(ObjectStore store, String glob) throws IOException {
        return expandGlob(store, glob, new LocalInputs(store), new PlainDirectories(), _ -> {});
    }

    /**
     * Pins local files with {@code localInputs}, and passes the URI of each S3 output around a
     * match, with a final slash, to {@code outputListener}.
     */
    public static List<ObjectInfo> expandGlob(
            ObjectStore store,
            String glob,
            LocalInputs localInputs,
            PlainDirectories plainDirectories,
            Consumer<String> outputListener)
            throws IOException {
        Globs expansion =
                StorageUris.isS3Uri(glob)
                        ? findMatches(store, glob, plainDirectories)
                        : findStableMatches(store, glob, plainDirectories, MountTable.SYSTEM);
        LiteralNames.checkBraces(store, glob);
        expansion.tableLogs.checkFiles(
                glob,
                expansion.wildcardMatchUris.stream()
                        .filter(uri -> !expansion.listedUris.contains(uri))
                        .toList());
        expansion.manifestsByOutputUri.forEach(
                (uri, manifest) -> manifest.ifPresent(_ -> outputListener.accept(uri)));
        List<ObjectInfo> objects = new ArrayList<>();

        for (ObjectInfo object : expansion.matches.values()) {
            IOException error = expansion.errorsByUri.get(object.logicalUri());
            if (error != null) {
                throw error;
            }
            LocalFiles.checkRegularFile(object);
            ObjectInfo pinned =
                    StorageUris.isS3Uri(object.uri())
                            ? object
                            : DirectoryObjectStore.runOperation(object.uri(), localInputs::pinFile);
            objects.add(
                    new ObjectInfo(
                            pinned.uri(),
                            pinned.length(),
                            pinned.etag(),
                            object.logicalUri(),
                            object.storageClass(),
                            object.uploadMillis()));
        }
        return List.copyOf(objects);
    }

    /**
     * A local listing is no snapshot: it misses a directory that is renamed or unmounted meanwhile,
     * and no error tells that from a deletion. So the glob is expanded until two results agree.
     */
    static Globs findStableMatches(
            ObjectStore store, String glob, PlainDirectories plainDirectories, MountTable mounts)
            throws IOException {
        Globs previous = findMatches(store, glob, plainDirectories);
        List<Path> initialMountPoints = previous.initialMountPoints;
        if (initialMountPoints == null) {
            // The glob names files, so nothing was listed.
            return previous;
        }
        for (int expansionCount = 2; ; expansionCount++) {
            Globs current = findMatches(store, glob, plainDirectories);
            for (String uri : previous.matches.keySet()) {
                if (!current.matches.containsKey(uri)) {
                    throw createInterruptionException(glob, uri);
                }
            }
            current.checkMountPoints(glob, initialMountPoints);
            current.checkConfiguredVolumes(glob, mounts);
            if (current.matches.size() == previous.matches.size()
                    || expansionCount == MAX_EXPANSION_COUNT) {
                return current;
            }
            previous = current;
        }
    }

    /** Refuses the loss of a volume in a listed directory, even before any of its files matched. */
    private void checkMountPoints(String glob, List<Path> initialMountPoints) throws IOException {
        Set<Path> lostPoints = new HashSet<>(initialMountPoints);
        MountTable.SYSTEM.readActiveMountPoints().forEach(lostPoints::remove);
        for (Path lostPoint : lostPoints) {
            for (String uri : listedDirectoryUris) {
                Path directory = StorageUris.getPath(StorageUris.resolveLinks(uri));
                if (lostPoint.startsWith(directory) || directory.startsWith(lostPoint)) {
                    throw createInterruptionException(glob, lostPoint.toString());
                }
            }
        }
    }

    private void checkConfiguredVolumes(String glob, MountTable mounts) throws IOException {
        if (mounts.readInactiveMountPoints().isEmpty()) {
            return;
        }
        List<String> linkUris = new ArrayList<>();
        for (String prefixUri : recursivePrefixUris) {
            linkUris.addAll(DirectoryListing.listFollowedLinks(prefixUri));
        }
        List<String> treePrefixes = new ArrayList<>();
        for (String prefixUri :
                Stream.concat(recursivePrefixUris.stream(), linkUris.stream()).toList()) {
            int nameIndex = prefixUri.lastIndexOf('/') + 1;
            String directoryUri = prefixUri.substring(0, nameIndex);
            for (String uri : List.of(directoryUri, StorageUris.resolveLinks(directoryUri))) {
                treePrefixes.add(
                        StorageUris.joinUri(StorageUris.getPath(uri).toString(), "")
                                + prefixUri.substring(nameIndex));
            }
        }
        List<Path> directories = listMatchedMountDirectories(mounts.readInactiveMountPoints());
        Stream.concat(listedDirectoryUris.stream(), linkUris.stream())
                .forEach(uri -> directories.add(StorageUris.getPath(uri)));
        Optional<Path> point = mounts.findBareMountPoint(directories, treePrefixes);
        if (point.isPresent()) {
            throw new IllegalArgumentException(
                    "glob=%s: %s".formatted(glob, mounts.describeBareMountPoint(point.get())));
        }
    }

    /** Returns those of {@code points} that a wildcard would enter if their directory existed. */
    private List<Path> listMatchedMountDirectories(List<Path> points) throws IOException {
        List<Path> matchedPoints = new ArrayList<>();
        for (Map.Entry<String, GlobPattern> entry : directoryPatterns) {
            for (String uri : List.of(entry.getKey(), StorageUris.resolveLinks(entry.getKey()))) {
                Path parent = StorageUris.getPath(uri);
                for (Path point : points) {
                    if (point.startsWith(parent) && !point.equals(parent)) {
                        Path name = point.getName(parent.getNameCount());
                        if (entry.getValue().matchesPath(name.toString())
                                && Files.notExists(parent.resolve(name))) {
                            matchedPoints.add(point);
                        }
                    }
                }
            }
        }
        return matchedPoints;
    }

    /** A client repeats a request after an I/O error, and would then omit the same files. */
    private static IllegalArgumentException createInterruptionException(String glob, String name) {
        return new IllegalArgumentException(
                "glob=%s: %s was unmounted, moved or deleted during the listing"
                        .formatted(glob, name));
    }

    private static Globs findMatches(
            ObjectStore store, String glob, PlainDirectories plainDirectories) throws IOException {
        Globs expansion = new Globs(store, plainDirectories);
        // Alternatives that differ only after a wildcard, as in *.{fq,fastq}, need one match in
        // all.
        Map<String, Boolean> hasMatchByPrefix = new LinkedHashMap<>();
        try {
            for (String alternative : GlobPattern.expandBraces(glob)) {
                GlobPattern pattern = GlobPattern.compileGlob(alternative);
                hasMatchByPrefix.merge(
                        pattern.literalPrefix() + (pattern.isLiteral() ? "" : "*"),
                        expansion.addAlternative(alternative),
                        Boolean::logicalOr);
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "glob=" + glob + " is invalid: " + e.getMessage(), e);
        }
        expansion.checkUnlistedMatches(glob);
        for (Map.Entry<String, String> omission : expansion.omissionCausesByUri.entrySet()) {
            if (!expansion.matches.containsKey(omission.getKey())) {
                throw new IllegalArgumentException(
                        "glob=%s would skip %s, %s"
                                .formatted(glob, omission.getKey(), omission.getValue()));
            }
        }
        for (Map.Entry<String, Boolean> prefix : hasMatchByPrefix.entrySet()) {
            if (!prefix.getValue() && !expansion.matches.isEmpty()) {
                throw new ObjectNotFoundException(prefix.getKey(), null);
            }
        }
        return expansion;
    }

    /** Users put derived files into a local output, which a glob may read apart from the output. */
    private void checkUnlistedMatches(String glob) {
        if (!unlistedMatchUris.isEmpty()
                && (StorageUris.isS3Uri(unlistedMatchUris.first())
                        || matches.keySet().stream().anyMatch(listedUris::contains))) {
            throw new IllegalArgumentException(
                    "glob=%s matches %s, which is inside a committed output whose manifest does not list it; move it away, or name it without a wildcard"
                            .formatted(glob, unlistedMatchUris.first()));
        }
    }

    /** Returns whether {@code glob}, which has no braces, matches a file. */
    private boolean addAlternative(String glob) throws IOException {
        names = new InputNames(glob);
        hasMatch = false;
        wholePattern = GlobPattern.compileGlob(glob);
        if (StorageUris.isS3Uri(glob)) {
            addMatches("s3://" + StorageUris.getBucket(glob) + "/", StorageUris.getKey(glob));
        } else {
            String path = StorageUris.getPath(glob).toString();
            addMatches(
                    "file:///",
                    (glob.endsWith("/") ? StorageUris.joinUri(path, "") : path).substring(1));
        }
        return hasMatch;
    }

    /** Matches the first segment of {@code glob} in {@code directoryUri}, which ends in a slash. */
    private void addMatches(String directoryUri, String glob) throws IOException {
        if (glob.isEmpty()) {
            addDirectory(directoryUri);
            return;
        }
        String[] segments = glob.split("/", 2);
        boolean isLastSegment = segments.length == 1;
        GlobPattern pattern = GlobPattern.compileGlob(segments[0]);
        String prefix = directoryUri + pattern.literalPrefix();
        if (pattern.isRecursive()) {
            addRecursiveMatches(directoryUri, glob);
            return;
        }
        if (pattern.isLiteral() && !isLastSegment) {
            recordDanglingLink(prefix);
            addMatches(prefix + "/", segments[1]);
            return;
        }
        Optional<ObjectInfo> object =
                pattern.isLiteral() ? store.findObject(prefix) : Optional.empty();
        if (object.isPresent()) {
            Listing file =
                    new Listing(new TreeMap<>(Map.of(prefix, object.get())), new TreeSet<>());
            addEnclosingOutputs(directoryUri, prefix, /* recursive= */ false, file);
            addFile(prefix, Objects.requireNonNull(file.objects().get(prefix)));
            // On S3, an empty object can stand for the directory of the same name.
            if (object.get().length() > 0 || !StorageUris.isS3Uri(prefix)) {
                return;
            }
        }
        Listing listing = listEntries(directoryUri, pattern);
        if (!isLastSegment) {
            directoryPatterns.add(Map.entry(directoryUri, pattern));
        }
        recordLiteralNames(
                directoryUri, segments[0], isLastSegment ? listing.objects().keySet() : Set.of());
        recordLiteralNames(directoryUri, segments[0] + "/", listing.directoryUris());
        for (Map.Entry<String, ObjectInfo> file : listing.objects().entrySet()) {
            if (!pattern.matchesPath(file.getKey().substring(directoryUri.length()))) {
                continue;
            }
            if (isLastSegment) {
                addFile(file.getKey(), file.getValue());
            } else if (!file.getValue().isRegularFile()
                    && new UnresolvedEntries(directoryUri, glob).mayContainMatch(file.getKey())) {
                recordUnresolvedEntry(file.getKey());
            }
        }
        visitDirectories(
                listing,
                uri -> {
                    if (pattern.matchesPath(uri.substring(directoryUri.length(), uri.length() - 1))
                            && names.classifyFile(uri, 1) != InputNames.Kind.AUXILIARY) {
                        addMatches(uri, isLastSegment ? "" : segments[1]);
                    }
                });
    }

    private static void visitDirectories(Listing listing, Transfer<String> visitor)
            throws IOException {
        List<String> uris = List.copyOf(listing.directoryUris());
        if (!uris.isEmpty() && StorageUris.isS3Uri(uris.getFirst())) {
            ConcurrentLookups.lookUpAll(uris, visitor);
        } else {
            for (String uri : uris) {
                visitor.transferItem(uri);
            }
        }
    }

    private void addDirectory(String directoryUri) throws IOException {
        GlobPattern anyName = GlobPattern.compileGlob("*");
        Listing listing = listEntries(directoryUri, anyName);
        listing.objects()
                .forEach(
                        (uri, object) -> {
                            if (anyName.matchesPath(uri.substring(directoryUri.length()))) {
                                addFile(uri, object);
                            }
                        });
        GlobPattern anyPath = GlobPattern.compileGlob("**");
        visitDirectories(
                listing,
                subdirectoryUri -> {
                    if (!subdirectoryUri.startsWith(".", directoryUri.length())
                            && names.classifyFile(subdirectoryUri, 1)
                                    != InputNames.Kind.AUXILIARY) {
                        listEntries(subdirectoryUri, anyPath)
                                .objects()
                                .forEach(
                                        (uri, object) -> {
                                            if (anyPath.matchesPath(
                                                    uri.substring(directoryUri.length()))) {
                                                recordNestedFile(uri, object);
                                            }
                                        });
                    }
                });
    }

    private void addRecursiveMatches(String directoryUri, String glob) throws IOException {
        String directoryPrefix = glob.endsWith("/") ? glob : glob + "/";
        GlobPattern file = GlobPattern.compileGlob(glob);
        GlobPattern fileInDirectory = GlobPattern.compileGlob(directoryPrefix + "*");
        GlobPattern nestedFile = GlobPattern.compileGlob(directoryPrefix + "**");
        GlobPattern anyPath = GlobPattern.compileGlob("**");
        SortedMap<String, ObjectInfo> objects = listEntries(directoryUri, file).objects();
        recordLiteralNames(directoryUri, glob, objects.keySet());
        recordLiteralNames(directoryUri, directoryPrefix + "*", objects.keySet());
        for (Map.Entry<String, ObjectInfo> entry : objects.entrySet()) {
            String uri = entry.getKey();
            ObjectInfo object = entry.getValue();
            String path = uri.substring(directoryUri.length());
            if (file.matchesPath(path) || fileInDirectory.matchesPath(path)) {
                addFile(uri, object);
            } else if (nestedFile.matchesPath(path)) {
                recordNestedFile(uri, object);
            } else if (!object.isRegularFile()
                    && anyPath.matchesPath(path)
                    && new UnresolvedEntries(directoryUri, glob).mayContainMatch(uri)) {
                recordUnresolvedEntry(uri);
            }
        }
    }

    private void recordLiteralNames(String directoryUri, String glob, Set<String> uris) {
        LiteralNames.selectBracketedUris(directoryUri, glob, uris)
                .forEach(
                        uri ->
                                omissionCausesByUri.put(
                                        uri,
                                        "whose name has brackets, which are a wildcard in a glob; write \\[ for the character"));
    }

    private void recordDanglingLink(String uri) {
        if (!StorageUris.isS3Uri(uri)
                && UnresolvedEntries.isDanglingLink(StorageUris.getPath(uri))) {
            recordUnresolvedEntry(uri);
        }
    }

    /** The glob would continue below the local {@code uri} if that could be resolved. */
    private void recordUnresolvedEntry(String uri) {
        if (names.classifyFile(uri, 1) != InputNames.Kind.AUXILIARY) {
            omissionCausesByUri.put(
                    uri,
                    "which may be a directory, and is a dangling link or has a name that is not UTF-8");
        }
    }

    private void addFile(String uri, ObjectInfo object) {
        switch (names.classifyFile(uri, object.length())) {
            case DATA -> {
                if (!(wholePattern.isLiteral() && wholePattern.literalPrefix().equals(uri))) {
                    wildcardMatchUris.add(uri);
                    if (unlistedUris.contains(uri)) {
                        unlistedMatchUris.add(uri);
                    }
                }
                matches.put(uri, object);
                hasMatch = true;
            }
            case AMBIGUOUS ->
                    omissionCausesByUri.put(
                            uri,
                            "because a name in its path starts with '_' or is that of a temporary directory; write {*,_name} to read it, or a pattern such as [!_]* to exclude it");
            case AUXILIARY -> {}
        }
    }

    private void recordNestedFile(String uri, ObjectInfo object) {
        if (names.classifyFile(uri, object.length()) != InputNames.Kind.AUXILIARY) {
            omissionCausesByUri.put(
                    uri,
                    "which is in a subdirectory of a matched directory; write DIRECTORY/** to read every level, or match the files by name, as in DIRECTORY/*.txt");
        }
    }

    private Listing listEntries(String directoryUri, GlobPattern pattern) throws IOException {
        String prefix = directoryUri + pattern.literalPrefix();
        if (!StorageUris.isS3Uri(directoryUri) && initialMountPoints == null) {
            initialMountPoints = MountTable.SYSTEM.readActiveMountPoints();
        }
        listedDirectoryUris.add(directoryUri);
        if (pattern.isRecursive()) {
            recursivePrefixUris.add(prefix);
        }
        ListPage page = store.listAllPages(prefix, pattern.isRecursive());
        tableLogs.recordListing(prefix, pattern.isRecursive(), page);
        Listing listing = new Listing(new TreeMap<>(), new TreeSet<>(page.directoryUris()));
        for (ObjectInfo object : page.objects()) {
            // A key that ends in a slash marks a directory.
            if (!object.uri().endsWith("/")) {
                listing.objects().put(object.uri(), object);
            }
        }
        if (pattern.literalPrefix().isEmpty()
                && !listing.objects().containsKey(OutputLayout.getManifestUri(directoryUri))) {
            // The listing would include a manifest, so no request for it is needed.
            manifestsByOutputUri.putIfAbsent(directoryUri, Optional.empty());
        }
        for (String uri : listing.objects().keySet()) {
            String parentUri = uri.substring(0, uri.lastIndexOf('/') + 1);
            if (uri.equals(parentUri + DestinationClaim.NAME)
                    && !listing.objects().containsKey(OutputLayout.getManifestUri(parentUri))) {
                throw createUnfinishedExportException(parentUri);
            }
        }
        addEnclosingOutputs(directoryUri, prefix, pattern.isRecursive(), listing);
        for (ObjectInfo object : page.objects()) {
            if (StorageUris.getFileName(object.uri()).equals(OutputLayout.MANIFEST_NAME)
                    && !object.uri().equals(OutputLayout.getManifestUri(directoryUri))) {
                String outputUri = object.uri().substring(0, object.uri().lastIndexOf('/') + 1);
                addOutput(outputUri, "", outputUri, prefix, pattern.isRecursive(), listing);
            }
        }
        Set<String> visitedUris = new HashSet<>(Set.of(directoryUri));
        for (ObjectInfo object : page.objects()) {
            String parentUri = object.uri().substring(0, object.uri().lastIndexOf('/') + 1);
            if (visitedUris.add(parentUri)) {
                addLinkedOutputs(parentUri, prefix, pattern.isRecursive(), listing);
            }
        }
        return listing;
    }

    /** Outputs can be nested, and can have real objects beside the files of their manifests. */
    private void addEnclosingOutputs(
            String directoryUri, String prefix, boolean recursive, Listing listing)
            throws IOException {
        addLinkedOutputs(directoryUri, prefix, recursive, listing);
        addAncestorOutputs(directoryUri, directoryUri, prefix, recursive, listing);
    }

    /** A symbolic link in {@code directoryUri} can lead into an output, below its manifest. */
    private void addLinkedOutputs(
            String directoryUri, String prefix, boolean recursive, Listing listing)
            throws IOException {
        if (!StorageUris.isS3Uri(directoryUri)) {
            String targetUri =
                    StorageUris.joinUri(
                            DirectoryObjectStore.runOperation(
                                    directoryUri, _ -> StorageUris.resolveLinks(directoryUri)),
                            "");
            if (!targetUri.equals(directoryUri)) {
                addAncestorOutputs(targetUri, directoryUri, prefix, recursive, listing);
            }
        }
    }

    /**
     * Adds the outputs around {@code targetUri}, which the glob reaches as {@code directoryUri}.
     */
    private void addAncestorOutputs(
            String targetUri,
            String directoryUri,
            String prefix,
            boolean recursive,
            Listing listing)
            throws IOException {
        for (int index = targetUri.length() - 1;
                index > targetUri.indexOf("//") + 1;
                index = targetUri.lastIndexOf('/', index - 1)) {
            String outputUri = targetUri.substring(0, index + 1);
            try {
                findManifest(outputUri);
            } catch (StoreAccessDeniedException e) {
                if (!deniedManifests.recordDenial(outputUri, e)
                        && deniedManifests.isListed(outputUri + DestinationClaim.NAME)) {
                    throw createUnfinishedExportException(outputUri);
                }
                manifestsByOutputUri.put(outputUri, Optional.empty());
            }
            deniedManifests.checkDirectory(outputUri, targetUri.substring(index + 1), recursive);
            addOutput(
                    outputUri,
                    targetUri.substring(index + 1),
                    directoryUri,
                    prefix,
                    recursive,
                    listing);
        }
    }

    private Optional<OutputManifest> findManifest(String outputUri) throws IOException {
        Optional<OutputManifest> manifest = manifestsByOutputUri.get(outputUri);
        if (manifest == null) {
            manifest =
                    plainDirectories.reuseDirectory(outputUri)
                            ? Optional.empty()
                            : readManifest(outputUri);
            manifestsByOutputUri.put(outputUri, manifest);
        }
        return manifest;
    }

    private Optional<OutputManifest> readManifest(String outputUri) throws IOException {
        Optional<OutputManifest> manifest = OutputManifest.findManifest(store, outputUri);
        if (manifest.isEmpty()) {
            if (store.findObject(outputUri + DestinationClaim.NAME).isPresent()) {
                throw createUnfinishedExportException(outputUri);
            }
            plainDirectories.addDirectory(outputUri);
        }
        return manifest;
    }

    private static IllegalArgumentException createUnfinishedExportException(String directoryUri) {
        return new IllegalArgumentException(
                directoryUri
                        + " holds an unfinished export or upload; repeat that command, or delete its files including "
                        + DestinationClaim.NAME);
    }

    /**
     * Adds the files under {@code prefix} if {@code outputUri} is an output. The glob reaches its
     * directory {@code basePath} as {@code baseUri}.
     */
    private void addOutput(
            String outputUri,
            String basePath,
            String baseUri,
            String prefix,
            boolean recursive,
            Listing listing)
            throws IOException {
        Optional<OutputManifest> manifest = findManifest(outputUri);
        if (manifest.isEmpty()) {
            return;
        }
        String pathPrefix =
                basePath + prefix.substring(Math.min(prefix.length(), baseUri.length()));
        ListedOutput output = listedOutputsByUri.get(outputUri);
        if (output == null) {
            output = new ListedOutput(store, outputUri, manifest.get());
            listedOutputsByUri.put(outputUri, output);
        }
        Set<String> listedPaths = output.getPaths();
        for (String name : manifest.get().outputs()) {
            if (!basePath.isEmpty() && !basePath.startsWith(name + "/")) {
                continue;
            }
            String directoryUri = basePath.isEmpty() ? baseUri + name + "/" : baseUri;
            listing.objects().tailMap(directoryUri).keySet().stream()
                    .takeWhile(uri -> uri.startsWith(directoryUri))
                    .map(uri -> basePath + uri.substring(baseUri.length()))
                    .filter(
                            path ->
                                    !listedPaths.contains(path)
                                            && !IndexFiles.isIndexOfInput(path, listedPaths))
                    .forEach(path -> unlistedUris.add(baseUri + path.substring(basePath.length())));
        }
        for (OutputManifest.Entry file : output.listFiles(pathPrefix)) {
            String uri = baseUri + file.path().substring(basePath.length());
            int slashIndex = recursive ? -1 : uri.indexOf('/', prefix.length());
            if (slashIndex < 0) {
                listedUris.add(uri);
                listing.objects().put(uri, pinListedFile(output, file, uri));
            } else {
                listing.directoryUris().add(uri.substring(0, slashIndex + 1));
            }
        }
    }

    /** Defers the error for a damaged file until the glob has matched its {@code uri}. */
    private ObjectInfo pinListedFile(ListedOutput output, OutputManifest.Entry file, String uri) {
        try {
            ObjectInfo object = output.pinFile(file);
            String objectUri = file.object().equals(file.path()) ? uri : object.uri();
            return new ObjectInfo(
                    objectUri, object.length(), object.etag(), uri, object.storageClass());
        } catch (IOException e) {
            errorsByUri.put(uri, e);
            return new ObjectInfo(uri, file.length(), "damaged");
        }
    }
}
