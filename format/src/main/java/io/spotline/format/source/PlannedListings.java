package io.spotline.format.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.PlannedListing;
import io.spotline.storage.directory.LocalInputs;
import io.spotline.storage.object.ObjectInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** A query's plan has the schemas and statistics of one listing, so its job reads only that. */
public final class PlannedListings {
    private PlannedListings() {}

    public static PlannedListing describeListing(String glob, List<ObjectInfo> objects) {
        PlannedListing.Builder listing = PlannedListing.newBuilder().setGlob(glob);
        objects.forEach(
                object ->
                        listing.addVersionHashes(hashVersion(InputSplits.convertToSplit(object))));
        return listing.build();
    }

    /**
     * Returns the {@code files} of a later listing without those that have been added, or none if a
     * planned file has been changed or removed.
     */
    public static Optional<List<InputSplit>> selectPlannedFiles(
            PlannedListing listing, List<InputSplit> files) {
        Set<Long> hashes = new HashSet<>(listing.getVersionHashesList());
        List<InputSplit> planned =
                files.stream().filter(file -> hashes.contains(hashVersion(file))).toList();
        return planned.size() == listing.getVersionHashesCount()
                ? Optional.of(planned)
                : Optional.empty();
    }

    private static long hashVersion(InputSplit file) {
        String etag = LocalInputs.removeDigest(InputSplits.convertToObject(file));
        String version =
                String.join(
                        "\0",
                        file.getUri(),
                        file.getLogicalUri(),
                        Long.toString(file.getObjectLength()),
                        etag);
        return UUID.nameUUIDFromBytes(version.getBytes(UTF_8)).getMostSignificantBits();
    }
}
