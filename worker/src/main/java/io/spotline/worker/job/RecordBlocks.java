package io.spotline.worker.job;

import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_CONTENT;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_HASHED_PATH;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_TYPE;

import io.spotline.protocol.DependencyRecords;
import io.spotline.protocol.message.Dependency;
import io.spotline.protocol.message.DependencyKind;
import io.spotline.protocol.message.DependencyRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Shortens records that repeat most of their predecessors. A function's record has every file that
 * tasks have looked up in its JVM, so with a file per task the records would grow quadratically.
 * The repeated files become a <i>block</i>, which later records include. Thread-safe.
 */
final class RecordBlocks {
    private static final int MIN_BLOCK_SIZE = 32;

    /** The first records of a series are stored whole, so that those of all workers are equal. */
    private static final int MAX_WHOLE_RECORD_COUNT = 8;

    /** More than the reads that one JVM records for its functions. */
    private static final int MAX_RETAINED_DEPENDENCY_COUNT = 20_000;

    /** The environment stays in the record itself, where a check and a cache look for it. */
    private static final Set<DependencyKind> BLOCK_KINDS =
            Set.of(DEPENDENCY_KIND_TYPE, DEPENDENCY_KIND_HASHED_PATH, DEPENDENCY_KIND_CONTENT);

    private record Block(long digest, List<Dependency> dependencies) {}

    private final Deque<Block> blocks = new ArrayDeque<>();
    private final Map<Integer, Integer> recordCountsBySeries = new HashMap<>();
    private Set<Dependency> previousRemainder = Set.of();
    private int retainedCount;

    /**
     * Counts the new {@code record}, and returns whether its series is long enough to be shortened.
     * The records of a series differ only in what a block can have.
     */
    synchronized boolean countInSeries(DependencyRecord record) {
        int series =
                record.getDependenciesList().stream()
                        .filter(dependency -> !BLOCK_KINDS.contains(dependency.getKind()))
                        .toList()
                        .hashCode();
        return recordCountsBySeries.merge(series, 1, Integer::sum) > MAX_WHOLE_RECORD_COUNT;
    }

    /** Returns a record with the same dependencies. {@code blockListener} gets each new block. */
    synchronized DependencyRecord shortenRecord(
            DependencyRecord record, Consumer<DependencyRecord> blockListener) {
        Set<Dependency> remainder = new HashSet<>(record.getDependenciesList());
        DependencyRecord.Builder result = DependencyRecord.newBuilder();
        blocks.forEach(block -> includeIfContained(block, remainder, result));
        List<Dependency> repeated =
                record.getDependenciesList().stream()
                        .filter(dependency -> BLOCK_KINDS.contains(dependency.getKind()))
                        .filter(remainder::contains)
                        .filter(previousRemainder::contains)
                        .toList();
        if (repeated.size() >= MIN_BLOCK_SIZE) {
            DependencyRecord content =
                    DependencyRecord.newBuilder().addAllDependencies(repeated).build();
            blockListener.accept(content);
            Block block =
                    new Block(
                            DependencyRecords.createId(0, content.toByteArray()).getDigest(),
                            repeated);
            includeIfContained(block, remainder, result);
            blocks.add(block);
            retainedCount += repeated.size();
            while (retainedCount > MAX_RETAINED_DEPENDENCY_COUNT) {
                retainedCount -= blocks.remove().dependencies.size();
            }
        }
        previousRemainder = remainder;
        record.getDependenciesList().stream()
                .filter(remainder::contains)
                .forEach(result::addDependencies);
        return result.build();
    }

    private static void includeIfContained(
            Block block, Set<Dependency> remainder, DependencyRecord.Builder record) {
        if (remainder.containsAll(block.dependencies)) {
            block.dependencies.forEach(remainder::remove);
            record.addIncludedDigests(block.digest);
        }
    }
}
