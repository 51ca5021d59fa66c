package io.spotline.sql.table;

import io.spotline.format.source.SourceReader;
import io.spotline.sql.plan.QueryException;
import io.spotline.storage.directory.LocalInputs;
import io.spotline.storage.input.Globs;
import io.spotline.storage.input.PlainDirectories;
import io.spotline.storage.object.IndexFiles;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/** The files that a glob matches now. There is at least one. */
record InputFiles(ObjectStore store, String glob, List<ObjectInfo> objects) {
    static final int MAX_CONCURRENT_READ_COUNT = 32;
    private static final int ESTIMATED_COMPRESSION_RATIO = 4;

    @FunctionalInterface
    interface ObjectFunction<T> {
        T apply(ObjectInfo object) throws IOException;
    }

    /** Lists {@code glob} unless it is in {@code listingsByGlob}, whose globs are absolute. */
    static InputFiles listFiles(
            ObjectStore store,
            String glob,
            Path workingDirectory,
            Map<String, List<ObjectInfo>> listingsByGlob) {
        try {
            String absoluteGlob = StorageUris.resolveGlob(glob, workingDirectory);
            List<ObjectInfo> objects = listingsByGlob.get(absoluteGlob);
            if (objects == null) {
                objects =
                        Globs.expandGlob(
                                store,
                                absoluteGlob,
                                new LocalInputs(store, /* addsDigests= */ false),
                                new PlainDirectories(),
                                _ -> {});
                listingsByGlob.put(absoluteGlob, objects);
            }
            if (objects.isEmpty()) {
                throw new QueryException("no file matches " + glob);
            }
            return new InputFiles(store, absoluteGlob, IndexFiles.removeIndexFiles(objects));
        } catch (IllegalArgumentException exception) {
            throw new QueryException(String.valueOf(exception.getMessage()));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Leaves out empty files, which have no header. */
    InputFiles selectNonEmpty(int maxCount) {
        return new InputFiles(
                store,
                glob,
                objects.stream().filter(object -> object.length() > 0).limit(maxCount).toList());
    }

    InputFiles skipFiles(int count) {
        return new InputFiles(
                store, glob, objects.subList(Math.min(count, objects.size()), objects.size()));
    }

    <T> List<T> inspectFiles(SourceReader.Inspector<T> inspector) {
        return mapObjects(object -> SourceReader.inspectObject(store, object, inspector));
    }

    <T> List<T> mapObjects(ObjectFunction<T> function) {
        return objects.stream()
                .gather(
                        Gatherers.mapConcurrent(
                                MAX_CONCURRENT_READ_COUNT,
                                object -> {
                                    try {
                                        return function.apply(object);
                                    } catch (IOException exception) {
                                        throw new UncheckedIOException(exception);
                                    }
                                }))
                .toList();
    }

    double estimateRowCount(double bytesPerRow) {
        return objects.stream()
                        .mapToDouble(
                                object ->
                                        (double) object.length()
                                                * (object.logicalUri()
                                                                .matches("(?s).*\\.(b?gz|zst)")
                                                        ? ESTIMATED_COMPRESSION_RATIO
                                                        : 1))
                        .sum()
                / bytesPerRow;
    }
}
