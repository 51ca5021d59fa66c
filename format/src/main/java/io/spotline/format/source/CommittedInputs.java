package io.spotline.format.source;

import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.TsvColumns;
import io.spotline.storage.directory.LocalInputs;
import io.spotline.storage.input.ArchivedInputs;
import io.spotline.storage.input.DeniedManifests;
import io.spotline.storage.input.Globs;
import io.spotline.storage.input.PlainDirectories;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.manifest.TsvValues;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Pins, with each input file, what the manifest of a committed output records about it. */
public final class CommittedInputs {
    private record ListedFile(OutputManifest.Entry entry, Optional<TsvValues> tsvValues) {}

    private final ObjectStore store;
    private final DeniedManifests deniedManifests;
    private final Predicate<String> canBeOutput;
    private final Map<String, Map<String, ListedFile>> filesByOutputUri = new HashMap<>();

    private CommittedInputs(ObjectStore store, Predicate<String> canBeOutput) {
        this.canBeOutput = canBeOutput;
        this.store = store;
        deniedManifests = new DeniedManifests(store);
    }

    /** Returns a split without a byte range for each of {@code objects}. */
    public static List<InputSplit> convertToSplits(ObjectStore store, List<ObjectInfo> objects)
            throws IOException {
        return new CommittedInputs(store, _ -> true).convertObjects(objects);
    }

    /**
     * Like {@link #convertToSplits} for {@link Globs#expandGlob}, which finds the outputs on S3.
     */
    public static List<InputSplit> expandGlob(
            ObjectStore store,
            String glob,
            LocalInputs localInputs,
            PlainDirectories plainDirectories)
            throws IOException {
        Set<String> outputUris = new HashSet<>();
        List<ObjectInfo> objects =
                Globs.expandGlob(store, glob, localInputs, plainDirectories, outputUris::add);
        ArchivedInputs.checkObjects(store, objects);
        return createForOutputs(store, outputUris).convertObjects(objects);
    }

    /**
     * Returns an instance that reads each manifest once. On S3, it looks only at {@code
     * outputUris}.
     */
    static CommittedInputs createForOutputs(ObjectStore store, Set<String> outputUris) {
        return new CommittedInputs(
                store, uri -> !StorageUris.isS3Uri(uri) || outputUris.contains(uri));
    }

    List<InputSplit> convertObjects(List<ObjectInfo> objects) throws IOException {
        List<InputSplit> splits = new ArrayList<>();
        for (ObjectInfo object : objects) {
            InputSplit.Builder split = InputSplits.convertToSplit(object).toBuilder();
            findFile(object)
                    .ifPresent(
                            file -> {
                                split.setIsCommitted(true)
                                        .setDigest(file.entry().getDigest())
                                        .setIsText(file.entry().isText())
                                        .setMayBeText(file.entry().mayBeText());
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
                .setHasCsvRows(values.hasCsvRows())
                .addAllPeriodColumns(values.periodColumns())
                .addAllNullColumns(values.nullColumns())
                .build();
    }

    private Optional<ListedFile> findFile(ObjectInfo object) throws IOException {
        String uri = object.logicalUri();
        Optional<ListedFile> file = findFile(uri, object.length());
        if (file.isPresent() || StorageUris.isS3Uri(uri)) {
            return file;
        }
        return findFile(
                StorageUris.formatFileUri(StorageUris.getPath(uri).toRealPath()), object.length());
    }

    private Optional<ListedFile> findFile(String uri, long length) throws IOException {
        // A listed path starts with the output's name, so the file's own directory has no manifest.
        for (int index = uri.indexOf('/', uri.indexOf("//") + 2);
                index >= 0 && index < uri.lastIndexOf('/');
                index = uri.indexOf('/', index + 1)) {
            String outputUri = uri.substring(0, index + 1);
            ListedFile file = listFiles(outputUri).get(uri.substring(index + 1));
            deniedManifests.checkDirectory(
                    outputUri,
                    uri.substring(index + 1, uri.lastIndexOf('/') + 1),
                    /* recursive= */ false);
            if (file != null && file.entry().length() == length) {
                return Optional.of(file);
            }
        }
        return Optional.empty();
    }

    /**
     * Returns the files of the output by path and by object; none if {@code outputUri} has no
     * manifest.
     */
    private Map<String, ListedFile> listFiles(String outputUri) throws IOException {
        if (!canBeOutput.test(outputUri)) {
            return Map.of();
        }
        Map<String, ListedFile> filesByPath = filesByOutputUri.get(outputUri);
        if (filesByPath != null) {
            return filesByPath;
        }
        filesByPath = new HashMap<>();
        try {
            OutputManifest manifest = OutputManifest.findManifest(store, outputUri).orElse(null);
            if (manifest != null) {
                for (OutputManifest.Entry file : manifest.files()) {
                    ListedFile listed = new ListedFile(file, manifest.findTsvValues(file));
                    filesByPath.put(file.path(), listed);
                    filesByPath.put(file.object(), listed);
                }
            }
        } catch (StoreAccessDeniedException denial) {
            deniedManifests.recordDenial(outputUri, denial);
        }
        filesByOutputUri.put(outputUri, filesByPath);
        return filesByPath;
    }
}
