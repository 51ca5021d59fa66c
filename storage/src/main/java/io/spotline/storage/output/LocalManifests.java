package io.spotline.storage.output;

import io.spotline.storage.directory.LocalInputs;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.manifest.TsvValues;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The manifest of runs without a cluster, which can share a directory. It lists only the outputs
 * that need it to be read back, and exists only if there is one.
 */
public final class LocalManifests {
    static final String JOB_ID = "local";

    private LocalManifests() {}

    /**
     * Replaces the entry of {@code outputName}, or removes it unless {@code isListed}.
     *
     * @param isText see {@link OutputManifest.Entry#isText}
     * @throws OutputConflictException if an entry is needed, and a cluster has committed {@code
     *     directory}
     */
    public static synchronized void updateOutput(
            ObjectStore store,
            Path directory,
            String outputName,
            boolean isListed,
            boolean isText,
            @Nullable TsvValues values)
            throws IOException {
        String outputUri =
                StorageUris.joinUri(StorageUris.formatFileUri(directory.toRealPath()), "");
        OutputManifest previous = OutputManifest.findManifest(store, outputUri).orElse(null);
        if (previous != null && !previous.jobId().equals(JOB_ID)) {
            if (!isListed) {
                return;
            }
            throw new OutputConflictException(
                    outputUri,
                    "it holds the manifest of job %s, and the output \"%s\" needs its own; use another outputDirectory"
                            .formatted(previous.jobId(), outputName));
        }
        Set<String> outputNames = new TreeSet<>();
        Map<String, TsvValues> valuesByOutput = new TreeMap<>();
        List<OutputManifest.Entry> files = new ArrayList<>();
        if (previous != null) {
            outputNames.addAll(previous.outputs());
            outputNames.removeIf(
                    name -> name.equals(outputName) || !Files.exists(directory.resolve(name)));
            outputNames.forEach(
                    name -> files.addAll(previous.selectOutputs(List.of(name)).files()));
            if (previous.tsvValues() != null) {
                valuesByOutput.putAll(previous.tsvValues());
                valuesByOutput.keySet().retainAll(outputNames);
            }
        }
        if (isListed) {
            outputNames.add(outputName);
            if (values != null) {
                valuesByOutput.put(outputName, values);
            }
            for (ObjectInfo file : store.listObjects(outputUri + outputName + "/")) {
                String path = file.uri().substring(outputUri.length());
                String digest = LocalInputs.computeDigest(directory.resolve(path));
                files.add(
                        new OutputManifest.Entry(path, path, file.length(), digest, null, isText));
            }
        }
        if (outputNames.isEmpty()) {
            if (previous != null) {
                Files.delete(directory.resolve(OutputLayout.MANIFEST_NAME));
            }
            return;
        }
        store.putBytes(
                OutputLayout.getManifestUri(outputUri),
                OutputManifest.describeOutputs(
                                JOB_ID, List.copyOf(outputNames), valuesByOutput, files)
                        .encodeJson());
    }
}
