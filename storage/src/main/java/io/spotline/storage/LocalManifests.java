package io.spotline.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The manifest of runs without a cluster, which can share a directory. It lists only the outputs
 * that have {@link TsvValues}, and exists only if there is one.
 */
public final class LocalManifests {
    private static final String JOB_ID = "local";

    private LocalManifests() {}

    /**
     * Replaces the entry of {@code outputName}, or removes it if {@code values} is null.
     *
     * @throws OutputConflictException if an entry is needed, and a cluster has committed {@code
     *     directory}
     */
    public static synchronized void updateOutput(
            ObjectStore store, Path directory, String outputName, @Nullable TsvValues values)
            throws IOException {
        String outputUri =
                StorageUris.joinUri(StorageUris.formatFileUri(directory.toRealPath()), "");
        OutputManifest previous = OutputManifest.findManifest(store, outputUri).orElse(null);
        if (previous != null && !previous.jobId().equals(JOB_ID)) {
            if (values == null) {
                return;
            }
            throw new OutputConflictException(
                    outputUri,
                    "it holds the manifest of job %s, and the TSV output \"%s\" needs its own; use another outputDirectory"
                            .formatted(previous.jobId(), outputName));
        }
        Map<String, TsvValues> valuesByOutput = new TreeMap<>();
        List<OutputManifest.Entry> files = new ArrayList<>();
        if (previous != null && previous.tsvValues() != null) {
            valuesByOutput.putAll(previous.tsvValues());
            valuesByOutput
                    .keySet()
                    .removeIf(
                            name ->
                                    name.equals(outputName)
                                            || !Files.exists(directory.resolve(name)));
            valuesByOutput
                    .keySet()
                    .forEach(name -> files.addAll(previous.selectOutputs(List.of(name)).files()));
        }
        if (values != null) {
            valuesByOutput.put(outputName, values);
            for (ObjectInfo file : store.listObjects(outputUri + outputName + "/")) {
                String path = file.uri().substring(outputUri.length());
                String digest = LocalInputs.computeDigest(directory.resolve(path));
                files.add(new OutputManifest.Entry(path, path, file.length(), digest, null));
            }
        }
        if (valuesByOutput.isEmpty()) {
            if (previous != null) {
                Files.delete(directory.resolve(OutputLayout.MANIFEST_NAME));
            }
            return;
        }
        store.putBytes(
                OutputLayout.getManifestUri(outputUri),
                OutputManifest.describeTsvOutputs(JOB_ID, valuesByOutput, files).encodeJson());
    }
}
