package io.spotline.storage.output;

import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.manifest.OutputManifest.Entry;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ParallelTransfers;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.VersionDigests;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the parts of a commit that must be written again. A reused part is first copied to the
 * job's attempts. Each file is read, unless S3 has confirmed its checksum at this job's upload or
 * copy.
 */
public final class PartVerifier {
    /** One partition of the sink {@code outputName}. */
    public record PartId(String outputName, int partitionIndex) {}

    private final AttemptFiles attemptFiles;
    private final Map<PartId, String> sourceUrisByPart;
    private final String attemptsUri;
    private final Map<PartId, Entry> entriesByPart = new LinkedHashMap<>();
    private final Map<PartId, Long> versionDigestsByPart = new HashMap<>();
    private final Map<PartId, List<Entry>> filesByPart = new ConcurrentHashMap<>();
    private final Map<String, ObjectInfo> objectsByUri = new ConcurrentHashMap<>();

    /**
     * Creates a verifier for one check.
     *
     * @param sourceUrisByPart the attempts URI of the job that wrote each reused part
     */
    public PartVerifier(
            AttemptFiles attemptFiles, OutputCommit commit, Map<PartId, String> sourceUrisByPart) {
        this.attemptFiles = attemptFiles;
        this.sourceUrisByPart = sourceUrisByPart;
        attemptsUri = OutputLayout.getAttemptsUri(commit.outputUri(), commit.jobId());
        Iterator<Entry> entries =
                OutputManifest.createManifest(commit, attemptsUri).files().iterator();
        for (OutputCommit.Output output : commit.outputs()) {
            for (int index = 0; index < output.parts().size(); index++) {
                PartId part = new PartId(output.name(), index);
                entriesByPart.put(part, entries.next());
                long versionDigest = output.parts().get(index).versionDigest();
                if (versionDigest != VersionDigests.NONE
                        && StorageUris.isS3Uri(attemptsUri)
                        && !sourceUrisByPart.containsKey(part)) {
                    versionDigestsByPart.put(part, versionDigest);
                }
            }
        }
    }

    /** Returns the parts that are absent or damaged, or list such a file, in the commit's order. */
    public List<PartId> findDamagedParts() throws IOException {
        objectsByUri.putAll(attemptFiles.listObjects(attemptsUri, entriesByPart.values()));
        copyReusedParts();
        Set<PartId> damagedParts = ConcurrentHashMap.newKeySet();
        ParallelTransfers.requestAll(
                List.copyOf(entriesByPart.entrySet()),
                part -> {
                    try {
                        filesByPart.put(
                                part.getKey(),
                                attemptFiles.lists.listPartFiles(part.getValue(), attemptsUri));
                    } catch (ObjectNotFoundException | ObjectChangedException _) {
                        damagedParts.add(part.getKey());
                    }
                });
        List<Map.Entry<PartId, Entry>> unverifiedFiles = new ArrayList<>();
        filesByPart.forEach(
                (part, files) -> {
                    if (!Objects.equals(versionDigestsByPart.get(part), getVersionDigest(part))) {
                        files.forEach(file -> unverifiedFiles.add(Map.entry(part, file)));
                    } else {
                        files.forEach(
                                file ->
                                        attemptFiles.markVerified(
                                                Objects.requireNonNull(
                                                        objectsByUri.get(getUri(file)))));
                    }
                });
        ParallelTransfers.requestAll(
                unverifiedFiles,
                file -> {
                    if (!attemptFiles.isIntact(file.getValue(), attemptsUri, objectsByUri)) {
                        damagedParts.add(file.getKey());
                    }
                });
        return entriesByPart.keySet().stream().filter(damagedParts::contains).toList();
    }

    /** Returns that of the versions which {@link #findDamagedParts} has found intact. */
    public long getVersionDigest(PartId part) {
        long digest = 0;
        for (Entry file : Objects.requireNonNull(filesByPart.get(part))) {
            ObjectInfo object = objectsByUri.get(getUri(file));
            if (object == null || object.length() != file.length()) {
                return VersionDigests.NONE;
            }
            digest += VersionDigests.computeDigest(object, file.getDigest());
        }
        return digest;
    }

    private void copyReusedParts() throws IOException {
        Map<Entry, String> sourceUrisByEntry = new HashMap<>();
        sourceUrisByPart.forEach(
                (part, sourceUri) ->
                        sourceUrisByEntry.put(
                                Objects.requireNonNull(entriesByPart.get(part)), sourceUri));
        attemptFiles.copyParts(sourceUrisByEntry, attemptsUri, objectsByUri, () -> false);
    }

    private String getUri(Entry file) {
        return StorageUris.joinUri(attemptsUri, file.object());
    }
}
