package io.spotline.storage.output;

import io.spotline.storage.manifest.FileListReader;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** The accepted parts of a job that ended without a commit, which another job can publish. */
public final class UnpublishedParts {
    private final ObjectStore store;
    private final OutputCommit source;
    private final String attemptsUri;

    /** {@code source} lists the parts as that job would have committed them. */
    public UnpublishedParts(ObjectStore store, OutputCommit source) {
        this.store = store;
        this.source = source;
        attemptsUri = OutputLayout.getAttemptsUri(source.outputUri(), source.jobId());
    }

    /**
     * Returns whether the parts and the files that they list exist with their lengths. {@link
     * PartVerifier} checks their content before a commit.
     */
    public boolean arePresent() throws IOException {
        OutputManifest parts = OutputManifest.createManifest(source, attemptsUri);
        Set<OutputManifest.Entry> files = new LinkedHashSet<>(parts.files());
        try {
            files.addAll(
                    FileLists.expandLists(new FileListReader(store), parts, attemptsUri).files());
        } catch (ObjectNotFoundException | ObjectChangedException _) {
            return false;
        }
        Map<String, ObjectInfo> objectsByUri = new HashMap<>();
        for (OutputCommit.Output output : source.outputs()) {
            store.listObjects(attemptsUri + "/" + output.name() + "/")
                    .forEach(object -> objectsByUri.put(object.uri(), object));
        }
        for (OutputManifest.Entry file : files) {
            ObjectInfo object = objectsByUri.get(StorageUris.joinUri(attemptsUri, file.object()));
            if (object == null || object.length() != file.length()) {
                return false;
            }
        }
        return true;
    }
}
