package io.spotline.protocol;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.protocol.message.DependencyRecord;
import io.spotline.protocol.message.DependencyRecordId;
import io.spotline.protocol.message.DependencySummary;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Names the stored dependency records, and combines references to them; see dependency.proto. */
public final class DependencyRecords {
    private static final Comparator<DependencyRecordId> ID_ORDER =
            Comparator.comparingLong(DependencyRecordId::getOwnerJobId)
                    .thenComparingLong(DependencyRecordId::getDigest);

    private DependencyRecords() {}

    public static DependencyRecordId createId(long ownerJobId, byte[] recordBytes) {
        return DependencyRecordId.newBuilder()
                .setOwnerJobId(ownerJobId)
                .setDigest(Hashing.xxh3_64().hashBytesToLong(recordBytes))
                .build();
    }

    /** Returns empty unless {@code recordBytes} have the digest of {@code id}. */
    public static Optional<DependencyRecord> parseRecord(DependencyRecordId id, byte[] recordBytes)
            throws IOException {
        return Hashing.xxh3_64().hashBytesToLong(recordBytes) == id.getDigest()
                ? Optional.of(DependencyRecord.parseFrom(recordBytes))
                : Optional.empty();
    }

    /** {@code checkpointUri} is that of any job of the cluster. */
    public static String formatUri(String checkpointUri, DependencyRecordId id) {
        if (!id.getCachePath().isEmpty()) {
            return CacheEntries.formatCacheUri(checkpointUri, id.getCachePath())
                    + "dependencies/"
                    + Identifiers.formatId(id.getDigest());
        }
        return "%s%s/dependencies/%s"
                .formatted(
                        checkpointUri.substring(0, checkpointUri.lastIndexOf('/') + 1),
                        Identifiers.formatId(id.getOwnerJobId()),
                        Identifiers.formatId(id.getDigest()));
    }

    /** The result does not depend on the order of {@code summaries}. */
    public static DependencySummary combineSummaries(List<DependencySummary> summaries) {
        DependencySummary.Builder sum = DependencySummary.newBuilder();
        summaries.stream()
                .map(DependencySummary::getUnprovenReason)
                .filter(reason -> !reason.isEmpty())
                .min(Comparator.naturalOrder())
                .ifPresentOrElse(
                        sum::setUnprovenReason,
                        () ->
                                summaries.stream()
                                        .flatMap(summary -> summary.getRecordIdsList().stream())
                                        .distinct()
                                        .sorted(ID_ORDER)
                                        .forEach(sum::addRecordIds));
        return sum.build();
    }
}
