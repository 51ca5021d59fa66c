package io.spotline.storage.output;

import io.spotline.storage.directory.DirectoryObjectStore;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.WriteGuard;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Publishes all outputs of a job in one atomic step, and deletes the attempts that remain.
 *
 * <p>Every method is idempotent, and any number of current and former leaders may call them at
 * once. The package comment describes the protocol.
 */
public final class OutputPublisher {
    private static final Pattern NESTED_ATTEMPT_PATH =
            Pattern.compile("(^|/)" + OutputLayout.S3_ATTEMPTS_DIRECTORY + "/[0-9a-f]{16}/");

    private final ObjectStore store;
    private final AttemptFiles attemptFiles;

    public OutputPublisher(ObjectStore store) {
        this(new AttemptFiles(store));
    }

    /** Creates a publisher for the job of {@code attemptFiles}. */
    public OutputPublisher(AttemptFiles attemptFiles) {
        this.attemptFiles = attemptFiles;
        store = attemptFiles.store;
    }

    /**
     * Returns whether {@code outputUri} holds data, in which case a submission must be refused. An
     * empty directory, the attempts of unpublished jobs and an orphaned manifest do not count.
     *
     * @throws StorageException if no output could be published there, as in an absent bucket
     */
    public boolean isOutputPresent(String outputUri) throws IOException {
        if (!StorageUris.isS3Uri(outputUri)) {
            Path directory = StorageUris.getPath(outputUri);
            if (LocalFiles.hasContent(directory)) {
                return true;
            }
            checkRenameTarget(outputUri, directory);
            return false;
        }
        String prefix = StorageUris.joinUri(outputUri, "");
        String attemptsPrefix = prefix + OutputLayout.S3_ATTEMPTS_DIRECTORY + "/";
        String manifestUri = OutputLayout.getManifestUri(outputUri);
        Set<String> entryUris = new HashSet<>();
        // The S3 console represents an empty directory as an object named like the prefix.
        if (store.containsEntry(
                prefix,
                false,
                uri -> {
                    entryUris.add(uri);
                    return !uri.endsWith("/") && !uri.equals(manifestUri);
                })) {
            return true;
        }
        for (String uri : entryUris) {
            // In a versioned bucket, MinIO also lists a prefix whose objects are all deleted.
            if (uri.endsWith("/")
                    && !uri.equals(prefix)
                    && !uri.equals(attemptsPrefix)
                    && holdsData(uri)) {
                return true;
            }
        }
        return (entryUris.contains(manifestUri) && findOrphanedManifest(outputUri).isEmpty())
                || store.findObject(outputUri).filter(_ -> !outputUri.equals(prefix)).isPresent();
    }

    /**
     * Ignores attempts, such as the late upload of an ended job whose output was below {@code
     * prefix}.
     */
    private boolean holdsData(String prefix) throws IOException {
        return store.containsEntry(
                prefix,
                true,
                uri -> !NESTED_ATTEMPT_PATH.matcher(uri.substring(prefix.length())).find());
    }

    /**
     * Returns whether the job of {@code commit} has published its output, and false if it still
     * can.
     *
     * @throws OutputConflictException if the output URI holds something else
     */
    public boolean holdsOutput(OutputCommit commit) throws IOException {
        // The order matters: another leader can publish between the two checks.
        if (!isOutputPresent(commit.outputUri())) {
            return false;
        }
        if (!isPublished(commit)) {
            throw createConflict(commit.outputUri());
        }
        return true;
    }

    /** Returns whether {@code outputUri} holds a published output of {@code jobId}. */
    public boolean isPublishedBy(String outputUri, long jobId) throws IOException {
        return findOwnManifest(outputUri, jobId).isPresent()
                && findOrphanedManifest(outputUri).isEmpty();
    }

    /** Returns whether {@code outputUri} has a manifest of {@code jobId}, even an orphaned one. */
    public boolean hasOwnManifest(String outputUri, long jobId) throws IOException {
        return findOwnManifest(outputUri, jobId).isPresent();
    }

    /** Returns whether the S3 output has the manifest of {@code commit}, but none of its files. */
    public boolean hasOrphanedManifest(OutputCommit commit) throws IOException {
        String outputUri = commit.outputUri();
        if (!StorageUris.isS3Uri(outputUri)) {
            return false;
        }
        List<OutputManifest.Entry> parts = OutputManifest.createManifest(commit, outputUri).files();
        // The lookup of one part usually spares the download of the manifest.
        return !parts.isEmpty()
                && store.findObject(StorageUris.joinUri(outputUri, parts.getFirst().object()))
                        .isEmpty()
                && findOrphanedManifest(outputUri).isPresent()
                && hasOwnManifest(outputUri, commit.jobId());
    }

    /** Throws if the bucket of an S3 output is absent, which a lookup reports as an absent key. */
    public void verifyBucket(String outputUri) throws IOException {
        if (StorageUris.isS3Uri(outputUri)) {
            var _ = store.listPage(OutputLayout.getManifestUri(outputUri), false, null);
        }
    }

    /**
     * As {@link #holdsOutput}, but the job's own orphaned manifest counts, because {@link
     * #publishOutput} would accept it as the result of {@code commit}.
     */
    public boolean holdsEarlierOutput(OutputCommit commit) throws IOException {
        return holdsOutput(commit)
                || (StorageUris.isS3Uri(commit.outputUri())
                        && hasOwnManifest(commit.outputUri(), commit.jobId()));
    }

    /** As {@link #isPublishedBy}, and reads every file to verify its length and checksum. */
    public boolean holdsIntactOutput(String outputUri, long jobId) throws IOException {
        Optional<OutputManifest> manifest = findOwnManifest(outputUri, jobId);
        return manifest.isPresent()
                && new ListedOutput(store, outputUri, manifest.get()).areAllFilesIntact();
    }

    public Optional<OutputManifest> findOwnManifest(String outputUri, long jobId)
            throws IOException {
        return OutputManifest.findManifest(store, outputUri)
                .filter(manifest -> manifest.jobId().equals(HexFormat.of().toHexDigits(jobId)));
    }

    /**
     * Takes every step of a publication but the atomic one. Returns the name of the staging
     * directory for {@link #publishOutput(OutputCommit, String, PublicationGuard)}; "" on S3.
     */
    public String stageOutput(OutputCommit commit) throws IOException {
        String outputUri = commit.outputUri();
        if (StorageUris.isS3Uri(outputUri)) {
            // This enforces the limit on the manifest's size.
            var _ =
                    FileLists.expandLists(
                            attemptFiles.lists,
                            OutputManifest.createManifest(commit, outputUri),
                            outputUri);
            return "";
        }
        return DirectoryObjectStore.runOperation(
                outputUri, directory -> stageDirectory(commit, directory));
    }

    /**
     * Throws {@link ObjectChangedException} if a part is damaged while the atomic step is pending.
     * Reads only the versions that have not been verified.
     *
     * @return whether the step is pending, and every part is intact
     */
    public boolean verifyPendingParts(OutputCommit commit, String stagingName) throws IOException {
        if (!isPublicationPending(commit, stagingName)) {
            return false;
        }
        String attemptsUri = OutputLayout.getAttemptsUri(commit.outputUri(), commit.jobId());
        try {
            boolean isIntact =
                    new PartVerifier(attemptFiles, commit, Map.of()).findDamagedParts().isEmpty();
            // Only on S3 does the move of a published output remove the parts.
            if (!isIntact && !(StorageUris.isS3Uri(attemptsUri) && areAllPartsAbsent(commit))) {
                throw new ObjectChangedException(attemptsUri, null);
            }
            if (!stagingName.isEmpty()) {
                OutputManifest manifest =
                        FileLists.expandLists(
                                attemptFiles.lists,
                                OutputManifest.createManifest(commit, attemptsUri),
                                attemptsUri);
                StagingDirectory.verifyDirectory(store, attemptsUri, stagingName, manifest);
            }
            return isIntact;
        } catch (ObjectChangedException | ObjectNotFoundException e) {
            // Another leader can publish during the verification, and a user then move the parts.
            if (isPublicationPending(commit, stagingName)) {
                throw e;
            }
            return false;
        }
    }

    private boolean isPublicationPending(OutputCommit commit, String stagingName)
            throws IOException {
        String attemptsUri = OutputLayout.getAttemptsUri(commit.outputUri(), commit.jobId());
        return (StorageUris.isS3Uri(attemptsUri)
                        || DirectoryObjectStore.runOperation(
                                attemptsUri,
                                directory -> Files.isDirectory(directory.resolve(stagingName))))
                && !holdsOutput(commit);
    }

    /**
     * Returns whether {@code commit} has parts, and neither they nor the files that they are known
     * to list exist among the attempts.
     */
    public boolean areAllPartsAbsent(OutputCommit commit) throws IOException {
        String attemptsUri = OutputLayout.getAttemptsUri(commit.outputUri(), commit.jobId());
        List<OutputManifest.Entry> parts =
                OutputManifest.createManifest(commit, attemptsUri).files();
        Map<String, ObjectInfo> objectsByUri = attemptFiles.listObjects(attemptsUri, parts);
        return !parts.isEmpty()
                && parts.stream()
                        .flatMap(part -> attemptFiles.lists.listKnownFiles(part).stream())
                        .map(file -> StorageUris.joinUri(attemptsUri, file.object()))
                        .noneMatch(objectsByUri::containsKey);
    }

    /**
     * Makes exactly the files of {@code commit} visible, or returns if they already are.
     *
     * @throws OutputConflictException if the output URI holds something else
     * @throws ObjectNotFoundException if a listed part is absent
     * @throws ObjectChangedException if a listed part has another length
     * @throws OutputLimitException if the file lists have too many files, or two with one path
     * @throws StoreUnavailableException if the outcome is unknown; call again
     */
    public void publishOutput(OutputCommit commit) throws IOException {
        publishOutput(commit, "", () -> false);
    }

    /**
     * As {@link #publishOutput(OutputCommit)}. Unless {@link PublicationGuard#isCurrentLeader}
     * holds after the manifest's PUT, that manifest may be stale, and is withdrawn if a part is
     * absent.
     *
     * @param stagingName from {@link #stageOutput}, or "". That directory is published at most
     *     once.
     */
    public void publishOutput(OutputCommit commit, String stagingName, PublicationGuard guard)
            throws IOException {
        if (StorageUris.isS3Uri(commit.outputUri())) {
            publishManifest(commit, guard);
        } else {
            DirectoryObjectStore.runOperation(
                    commit.outputUri(),
                    directory -> publishDirectory(commit, stagingName, directory, guard));
        }
    }

    /**
     * Deletes the attempts that {@code commit} does not list. On S3 the listed parts are the
     * output, so they stay whatever has happened to the manifest, as do files that a user has put
     * beside them. Call it only after {@link #publishOutput} has returned or failed for good. A
     * later call also removes what a stale worker has written since.
     */
    public void deleteUncommittedAttempts(OutputCommit commit) throws IOException {
        String outputUri = commit.outputUri();
        String attemptsUri = OutputLayout.getAttemptsUri(outputUri, commit.jobId());
        if (!StorageUris.isS3Uri(outputUri)) {
            StagingDirectory.deleteAttemptsDirectory(StorageUris.getPath(attemptsUri));
            return;
        }
        store.abortUploads(attemptsUri);
        for (OutputCommit.Output output : commit.outputs()) {
            if (output.fileSuffix().equals(FileLists.SUFFIX)) {
                deleteSegments(FileLists.getSegmentsPrefix(attemptsUri, output.name()));
            }
        }
        Set<String> presentUris = listObjects(attemptsUri).keySet();
        Set<String> uris = new HashSet<>(presentUris);
        uris.removeIf(OutputLayout.createAttemptMatcher(commit).negate());
        OutputManifest parts = OutputManifest.createManifest(commit, outputUri);
        uris.removeAll(listPartUris(outputUri, parts));
        // A committed file list stands for its whole directory. Only the publication reads it.
        NavigableSet<String> sortedUris = new TreeSet<>(uris);
        for (OutputManifest.Entry part : parts.files()) {
            if (FileLists.isFileList(part)) {
                String prefix =
                        FileLists.getDirectory(StorageUris.joinUri(outputUri, part.object()));
                sortedUris.tailSet(prefix).stream()
                        .takeWhile(uri -> uri.startsWith(prefix))
                        .forEach(uris::remove);
                String listUri = StorageUris.joinUri(outputUri, part.object());
                if (presentUris.contains(listUri)) {
                    uris.add(listUri);
                }
            }
        }
        deleteUnlistedObjects(outputUri, uris);
    }

    /** Holds one page in memory, since a large output has hundreds of thousands of segments. */
    private void deleteSegments(String prefix) throws IOException {
        String token = null;
        do {
            ListPage page = store.listPage(prefix, true, token);
            store.deleteObjects(page.objects().stream().map(ObjectInfo::uri).toList());
            token = page.nextToken();
        } while (token != null);
    }

    /**
     * Deletes the attempts of a job that ended without a commit, once its end is replicated. The
     * attempts that the output's manifest lists stay, with the files that a user has added.
     */
    public void deleteUnpublishedAttempts(String outputUri, long jobId) throws IOException {
        deleteUnlistedAttempts(outputUri, jobId, /* requiresManifest= */ false);
    }

    /**
     * As {@link #deleteUnpublishedAttempts}, for a job of which another execution has published.
     * Only the manifest names the committed parts, so on S3 nothing is deleted once it is moved.
     */
    public void deleteRepeatedAttempts(String outputUri, long jobId) throws IOException {
        deleteUnlistedAttempts(outputUri, jobId, /* requiresManifest= */ true);
    }

    private void deleteUnlistedAttempts(String outputUri, long jobId, boolean requiresManifest)
            throws IOException {
        String attemptsUri = OutputLayout.getAttemptsUri(outputUri, jobId);
        if (!StorageUris.isS3Uri(outputUri)) {
            StagingDirectory.deleteAttemptsDirectory(StorageUris.getPath(attemptsUri));
            return;
        }
        store.abortUploads(attemptsUri);
        Set<String> uris = new HashSet<>(listObjects(attemptsUri).keySet());
        Optional<OutputManifest> manifest = findOwnManifest(outputUri, jobId);
        if (manifest.isPresent()) {
            Set<String> publishedDirectoryUris =
                    listPartUris(outputUri, manifest.get()).stream()
                            .map(uri -> getAttemptDirectory(attemptsUri, uri))
                            .collect(Collectors.toSet());
            uris.removeIf(OutputLayout.createAttemptMatcher(outputUri, jobId).negate());
            uris.removeIf(
                    uri -> publishedDirectoryUris.contains(getAttemptDirectory(attemptsUri, uri)));
        }
        if (manifest.isPresent() || !requiresManifest) {
            store.deleteObjects(uris);
        }
    }

    /** Returns the prefix of {@code uri} that ends with its output name and object id. */
    private static String getAttemptDirectory(String attemptsUri, String uri) {
        int nameEndIndex = uri.indexOf('/', attemptsUri.length() + 1);
        return uri.substring(0, uri.indexOf('/', nameEndIndex + 1) + 1);
    }

    /** Deletes those of {@code uris} that the output's present manifest does not list. */
    private void deleteUnlistedObjects(String outputUri, Set<String> uris) throws IOException {
        OutputManifest.findManifest(store, outputUri)
                .ifPresent(manifest -> uris.removeAll(listPartUris(outputUri, manifest)));
        store.deleteObjects(uris);
    }

    private static Set<String> listPartUris(String outputUri, OutputManifest manifest) {
        return manifest.files().stream()
                .map(file -> StorageUris.joinUri(outputUri, file.object()))
                .collect(Collectors.toSet());
    }

    private void publishManifest(OutputCommit commit, PublicationGuard guard) throws IOException {
        String outputUri = commit.outputUri();
        String manifestUri = OutputLayout.getManifestUri(outputUri);
        OutputManifest parts = OutputManifest.createManifest(commit, outputUri);
        if (holdsOutput(commit)) {
            return;
        }
        OutputManifest manifest;
        while (true) {
            try {
                if (isPublished(commit)) {
                    return;
                }
                manifest = FileLists.expandLists(attemptFiles.lists, parts, outputUri);
                if (putManifest(commit, manifest, guard) || isPublished(commit)) {
                    break;
                }
                if (store.findObject(manifestUri).isPresent() && !isPublished(commit)) {
                    throw new OutputConflictException(
                            outputUri, manifestUri + " has another origin");
                }
            } catch (ObjectNotFoundException | ObjectChangedException e) {
                // Another leader can have published the output, and deleted its file lists.
                if (!isPublished(commit)) {
                    throw e;
                }
                return;
            } catch (OutputConflictException e) {
                if (!deleteOrphanedManifest(outputUri)) {
                    throw e;
                }
            }
        }
        if (!guard.isCurrentLeader()) {
            withdrawStaleManifest(commit, manifest, guard);
        }
    }

    private boolean putManifest(
            OutputCommit commit, OutputManifest manifest, PublicationGuard guard)
            throws IOException {
        var partGuard =
                new WriteGuard() {
                    boolean mayBeApplied;

                    @Override
                    public boolean wasRefused() {
                        return guard.wasRefused();
                    }

                    @Override
                    public void beginAttempt() throws IOException {
                        guard.beginAttempt();
                        try {
                            if (!guard.hasVerifiedParts()) {
                                checkParts(commit, manifest, commit.outputUri());
                            }
                        } catch (IOException e) {
                            guard.abortAttempt();
                            throw e;
                        }
                        mayBeApplied = true;
                    }

                    @Override
                    public void recordRefusal() throws IOException {
                        mayBeApplied = false;
                        guard.recordRefusal();
                    }
                };
        try {
            return store.putIfAbsent(
                    OutputLayout.getManifestUri(commit.outputUri()),
                    manifest.encodeJson(),
                    partGuard);
        } catch (IOException e) {
            // A former leader does not call again.
            if (partGuard.mayBeApplied && !guard.isCurrentLeader()) {
                withdrawStaleManifest(commit, manifest, () -> false);
            }
            throw e;
        }
    }

    /**
     * While this process was paused before its PUT, another leader may have published the output
     * and a user deleted it. Then {@code manifest} lists absent parts.
     */
    private void withdrawStaleManifest(
            OutputCommit commit, OutputManifest manifest, PublicationGuard guard)
            throws IOException {
        String outputUri = commit.outputUri();
        try {
            checkParts(commit, manifest, outputUri);
        } catch (ObjectNotFoundException e) {
            if (guard.isCurrentLeader()) {
                return;
            }
            Optional<ObjectInfo> version = store.findObject(OutputLayout.getManifestUri(outputUri));
            if (version.isPresent()
                    && OutputManifest.findManifest(store, outputUri)
                            .equals(Optional.of(manifest))) {
                store.deleteVersion(version.get());
            }
            throw e;
        }
    }

    /** Returns whether the output has no manifest afterwards. */
    private boolean deleteOrphanedManifest(String outputUri) throws IOException {
        Optional<ObjectInfo> orphan = findOrphanedManifest(outputUri);
        if (orphan.isPresent()) {
            store.deleteVersion(orphan.get());
        }
        return store.findObject(OutputLayout.getManifestUri(outputUri)).isEmpty();
    }

    /**
     * Returns the manifest if it lists parts and none of them exists. A former leader writes one if
     * it was paused before its PUT while the job completed and a user deleted the output.
     */
    private Optional<ObjectInfo> findOrphanedManifest(String outputUri) throws IOException {
        Optional<ObjectInfo> version = store.findObject(OutputLayout.getManifestUri(outputUri));
        List<OutputManifest.Entry> files =
                OutputManifest.findManifest(store, outputUri)
                        .map(OutputManifest::files)
                        .orElse(List.of());
        for (OutputManifest.Entry file : files) {
            if (store.findObject(StorageUris.joinUri(outputUri, file.object())).isPresent()) {
                return Optional.empty();
            }
        }
        return files.isEmpty() ? Optional.empty() : version;
    }

    /** Returns the name of a complete copy of the output among the job's attempts. */
    private String stageDirectory(OutputCommit commit, Path outputDirectory) throws IOException {
        String attemptsUri = OutputLayout.getAttemptsUri(commit.outputUri(), commit.jobId());
        Path attemptsDirectory = StorageUris.getPath(attemptsUri);
        OutputManifest manifest =
                FileLists.expandLists(
                        attemptFiles.lists,
                        OutputManifest.createManifest(commit, attemptsUri),
                        attemptsUri);
        checkParts(commit, manifest, attemptsUri);
        // Links, not renames: the attempts stay complete for a concurrent or later leader.
        try (var staging = new StagingDirectory(attemptsDirectory, manifest, outputDirectory)) {
            for (OutputManifest.Entry file : manifest.files()) {
                staging.linkFile(file, attemptsDirectory.resolve(file.object()));
            }
            return staging.keepDirectory();
        }
    }

    private Path publishDirectory(
            OutputCommit commit, String stagingName, Path outputDirectory, PublicationGuard guard)
            throws IOException {
        String outputUri = commit.outputUri();
        Path attemptsDirectory =
                StorageUris.getPath(OutputLayout.getAttemptsUri(outputUri, commit.jobId()));
        try {
            if (!isPublished(commit)) {
                StagingDirectory.renameDirectory(
                        attemptsDirectory.resolve(
                                stagingName.isEmpty()
                                        ? stageDirectory(commit, outputDirectory)
                                        : stagingName),
                        outputDirectory,
                        guard);
            }
        } catch (IOException e) {
            if (!stagingName.isEmpty() && Files.notExists(attemptsDirectory.resolve(stagingName))) {
                // On the right volume, only the publication removes it. A user may have moved that.
                new OutputMarker(outputUri, commit.jobId()).verifyMarker();
                if (!isPublished(commit) && (guard.isUnpublished() || areAllPartsAbsent(commit))) {
                    throw new ObjectNotFoundException(
                            StorageUris.formatFileUri(attemptsDirectory.resolve(stagingName)), e);
                }
            } else {
                // The order matters: another leader can publish between the two checks.
                boolean hasContent = LocalFiles.hasContent(outputDirectory);
                if (!isPublished(commit)) {
                    throw hasContent ? createConflict(outputUri) : e;
                }
            }
        }
        // The leader that renamed may have stopped before its own fsync.
        LocalFiles.syncPath(LocalFiles.getParent(StagingDirectory.resolveTarget(outputDirectory)));
        return outputDirectory;
    }

    private static OutputConflictException createConflict(String outputUri) {
        return new OutputConflictException(
                outputUri,
                StorageUris.isS3Uri(outputUri)
                        ? "it holds objects of another writer"
                        : "it is not an empty directory");
    }

    /**
     * Returns false if there is no manifest, and throws if there is one of another job. A job that
     * runs again after the restore of a backup finds its own first commit, which stands.
     */
    private boolean isPublished(OutputCommit commit) throws IOException {
        String outputUri = commit.outputUri();
        Optional<OutputManifest> manifest = OutputManifest.findManifest(store, outputUri);
        if (manifest.isPresent()
                && !manifest.get().jobId().equals(HexFormat.of().toHexDigits(commit.jobId()))) {
            throw new OutputConflictException(
                    outputUri,
                    "it holds commit "
                            + manifest.get().commitId()
                            + " of job "
                            + manifest.get().jobId());
        }
        return manifest.isPresent();
    }

    private void checkParts(OutputCommit commit, OutputManifest manifest, String baseUri)
            throws IOException {
        String attemptsUri = OutputLayout.getAttemptsUri(commit.outputUri(), commit.jobId());
        Map<String, ObjectInfo> objectsByUri =
                attemptFiles.listObjects(
                        attemptsUri, OutputManifest.createManifest(commit, attemptsUri).files());
        for (OutputManifest.Entry file : manifest.files()) {
            String uri = StorageUris.joinUri(baseUri, file.object());
            // Listings of some S3-compatible servers lag behind writes.
            ObjectInfo listed = objectsByUri.get(uri);
            long length = (listed == null ? store.headObject(uri) : listed).length();
            if (length != file.length()) {
                throw new ObjectChangedException(uri, null);
            }
        }
    }

    private Map<String, ObjectInfo> listObjects(String directoryUri) throws IOException {
        Map<String, ObjectInfo> objectsByUri = new HashMap<>();
        store.listObjects(directoryUri + "/")
                .forEach(object -> objectsByUri.put(object.uri(), object));
        return objectsByUri;
    }

    private static void checkRenameTarget(String outputUri, Path directory) throws IOException {
        Path ancestor = LocalFiles.findExistingAncestor(LocalFiles.getParent(directory));
        if (!Files.isDirectory(ancestor) || !Files.isWritable(ancestor)) {
            throw new StorageException(
                    outputUri,
                    "cannot create output "
                            + outputUri
                            + ": "
                            + ancestor
                            + " is not a writable directory",
                    null);
        }
        for (Path name : ancestor.relativize(directory)) {
            try {
                Files.readAttributes(ancestor.resolve(name), BasicFileAttributes.class);
            } catch (NoSuchFileException _) {
                // The file system accepts the name.
            } catch (FileSystemException e) {
                throw new StorageException(
                        outputUri, "cannot create output " + outputUri + ": " + e.getReason(), e);
            }
        }
        if (Files.exists(directory)
                && !Files.getFileStore(directory).equals(Files.getFileStore(ancestor))) {
            throw new StorageException(
                    outputUri,
                    "output "
                            + outputUri
                            + " is on another file system than its parent, so it cannot be published by a rename; use a subdirectory of it",
                    null);
        }
    }
}
