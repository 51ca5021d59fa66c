package io.spotline.execution.source;

import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.TsvColumns;
import io.spotline.storage.ObjectInfo;
import io.spotline.storage.ObjectStore;
import io.spotline.storage.OutputManifest;
import io.spotline.storage.StorageUris;
import io.spotline.storage.StoreAccessDeniedException;
import io.spotline.storage.TsvValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Pins, with each input file, what the manifest of a committed output records about it. */
public final class CommittedInputs {
    private record ListedFile(long length, Optional<TsvValues> tsvValues) {}

    private final ObjectStore store;
    private final Map<String, Map<String, ListedFile>> filesByOutputUri = new HashMap<>();

    private CommittedInputs(ObjectStore store) {
        this.store = store;
    }

    /** Returns a split without a byte range for each of {@code objects}. */
    public static List<InputSplit> convertToSplits(ObjectStore store, List<ObjectInfo> objects)
            throws IOException {
        CommittedInputs inputs = new CommittedInputs(store);
        List<InputSplit> splits = new ArrayList<>();
        for (ObjectInfo object : objects) {
            InputSplit.Builder split = InputSplits.convertToSplit(object).toBuilder();
            inputs.findFile(object)
                    .ifPresent(
                            file -> {
                                split.setIsCommitted(true);
                                file.tsvValues()
                                        .map(CommittedInputs::convertToColumns)
                                        .ifPresent(split::setTsvColumns);
                            });
            splits.add(split.build());
        }
        return splits;
    }

    private static TsvColumns convertToColumns(TsvValues values) {
        return TsvColumns.newBuilder()
                .setHasAmbiguousValue(true)
                .addAllPeriodColumns(values.periodColumns())
                .addAllNullColumns(values.nullColumns())
                .build();
    }

    private Optional<ListedFile> findFile(ObjectInfo object) throws IOException {
        String uri = object.logicalUri();
        // Saves the requests for S3 objects that are neither in a job's output nor exported parts.
        if (StorageUris.isS3Uri(uri)
                && uri.equals(object.uri())
                && !StorageUris.getFileName(uri).startsWith("part-")) {
            return Optional.empty();
        }
        // A listed path starts with the output's name, so the file's own directory has no manifest.
        for (int index = uri.indexOf('/', uri.indexOf("//") + 2);
                index >= 0 && index < uri.lastIndexOf('/');
                index = uri.indexOf('/', index + 1)) {
            ListedFile file = listFiles(uri.substring(0, index + 1)).get(uri.substring(index + 1));
            if (file != null && file.length() == object.length()) {
                return Optional.of(file);
            }
        }
        return Optional.empty();
    }

    /** Returns the files of the output by path; none if {@code outputUri} has no manifest. */
    private Map<String, ListedFile> listFiles(String outputUri) throws IOException {
        Map<String, ListedFile> filesByPath = filesByOutputUri.get(outputUri);
        if (filesByPath != null) {
            return filesByPath;
        }
        filesByPath = new HashMap<>();
        try {
            OutputManifest manifest = OutputManifest.findManifest(store, outputUri).orElse(null);
            if (manifest != null) {
                for (OutputManifest.Entry file : manifest.files()) {
                    filesByPath.put(
                            file.path(),
                            new ListedFile(file.length(), manifest.findTsvValues(file)));
                }
            }
        } catch (StoreAccessDeniedException _) {
            // Credentials can be limited to a prefix below this directory.
        }
        filesByOutputUri.put(outputUri, filesByPath);
        return filesByPath;
    }
}
