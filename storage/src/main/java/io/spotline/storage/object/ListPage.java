package io.spotline.storage.object;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a listing, in {@link StorageUris#NAME_ORDER}.
 *
 * @param directoryUris each ends with a slash; empty in a recursive listing
 * @param nextToken null on the last page
 */
public record ListPage(
        List<ObjectInfo> objects, List<String> directoryUris, @Nullable String nextToken) {}
