package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import java.io.IOException;
import java.util.List;

/** What {@link RegionFormat} needs to know about one indexed format. */
interface RegionSource<T> {
    /** Returns the extensions of the index, the preferred one first. */
    List<String> listIndexExtensions();

    /** Returns the contigs that the header of the whole {@code file} defines. */
    List<String> readContigs(FileSplit file) throws IOException;

    /** Returns the contigs that have records, if the index names them. */
    default List<String> readIndexedContigs(FileSplit split, IndexedFile file) throws IOException {
        return List.of();
    }

    /** Returns whether the index has the extent that {@link #overlapsRegions} gives each record. */
    default boolean hasExtents(FileSplit split, IndexedFile file) throws IOException {
        return true;
    }

    boolean overlapsRegions(T record, Regions regions);

    /**
     * Emits the split's share of a superset of the records that overlap {@code regions}: each once,
     * in file order. The first split also checks that the index covers the file's first and last
     * records, which a changed file has at other offsets, and that the file has its end marker.
     */
    void readCandidates(FileSplit split, IndexedFile file, Regions regions, Emitter<T> output)
            throws IOException;
}
