package io.spotline.worker.job;

import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_ENVIRONMENT;

import io.spotline.execution.Secrets;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.external.DependencyDigester;
import io.spotline.protocol.message.Dependency;
import io.spotline.protocol.message.DependencyChanges;
import io.spotline.protocol.message.DependencyCheck;
import io.spotline.protocol.message.DependencyRecord;
import io.spotline.protocol.message.DependencyRecordId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Answers one {@code DependencyCheck}. It reads the distinct records concurrently, and compares
 * each distinct dependency once.
 */
final class DependencyComparison {
    private static final int THREAD_COUNT = 32;

    /** Bounds the memory of records that have little in common. */
    private static final int MAX_MEMOIZED_COUNT = 100_000;

    /** {@code environmentDigest} is absent unless the record is that of a command. */
    private record Difference(String description, Optional<Long> environmentDigest) {}

    private final DependencyDigester digester;
    private final Function<DependencyRecordId, Optional<DependencyRecord>> readRecord;
    private final Map<Dependency, CompletableFuture<Optional<String>>> differencesByDependency =
            new ConcurrentHashMap<>();
    private final Map<DependencyRecordId, CompletableFuture<Optional<Difference>>>
            comparisonsByBlockId = new ConcurrentHashMap<>();

    DependencyComparison(
            DependencyDigester digester,
            Function<DependencyRecordId, Optional<DependencyRecord>> readRecord) {
        this.digester = digester;
        this.readRecord = readRecord;
    }

    private static DependencyChanges.Builder createReply(DependencyCheck check) {
        return DependencyChanges.newBuilder()
                .setJobId(check.getJobId())
                .setScatterIndex(check.getScatterIndex());
    }

    /** Returns the reply that confirms nothing. */
    static DependencyChanges createLoadFailure(DependencyCheck check, TaskFailedException failure) {
        String difference =
                "a worker could not load the job: %.200s"
                        .formatted(Secrets.redactText(String.valueOf(failure.getMessage())));
        DependencyChanges.Builder reply = createReply(check);
        check.getSummariesByStageIndexMap()
                .keySet()
                .forEach(index -> reply.putDifferencesByStageIndex(index, difference));
        return reply.build();
    }

    DependencyChanges compareRecords(DependencyCheck check) {
        Map<Integer, List<CompletableFuture<Optional<Difference>>>> resultsByIndex =
                new TreeMap<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            Map<DependencyRecordId, CompletableFuture<Optional<Difference>>> resultsById =
                    new HashMap<>();
            Function<DependencyRecordId, CompletableFuture<Optional<Difference>>> startComparison =
                    id -> CompletableFuture.supplyAsync(() -> compareRecord(id), executor);
            for (var entry : check.getSummariesByStageIndexMap().entrySet()) {
                Optional<Difference> difference = compareEnvironment(check, entry.getKey());
                resultsByIndex.put(
                        entry.getKey(),
                        difference.isPresent()
                                ? List.of(CompletableFuture.completedFuture(difference))
                                : entry.getValue().getRecordIdsList().stream()
                                        .map(id -> resultsById.computeIfAbsent(id, startComparison))
                                        .toList());
            }
        }
        DependencyChanges.Builder reply = createReply(check);
        resultsByIndex.forEach(
                (index, results) ->
                        results.stream()
                                .flatMap(result -> result.join().stream())
                                .findFirst()
                                .ifPresentOrElse(
                                        difference -> addDifference(reply, index, difference),
                                        () -> reply.addConfirmedStageIndexes(index)));
        return reply.build();
    }

    private static void addDifference(
            DependencyChanges.Builder reply, int index, Difference difference) {
        reply.putDifferencesByStageIndex(index, difference.description());
        difference
                .environmentDigest()
                .ifPresent(digest -> reply.putEnvironmentDigestsByStageIndex(index, digest));
    }

    /** Finds a difference without the records, if another worker has read them. */
    private Optional<Difference> compareEnvironment(DependencyCheck check, int index) {
        return Optional.ofNullable(check.getEnvironmentDigestsByStageIndexMap().get(index))
                .flatMap(
                        digest ->
                                compareDependency(
                                        Dependency.newBuilder()
                                                .setKind(DEPENDENCY_KIND_ENVIRONMENT)
                                                .setDigest(digest)
                                                .build()))
                .map(description -> new Difference(description, Optional.empty()));
    }

    private Optional<Difference> compareRecord(DependencyRecordId id) {
        Optional<DependencyRecord> record = readRecord.apply(id);
        if (record.isEmpty()) {
            return Optional.of(
                    new Difference(
                            "the record of its dependencies is missing or damaged",
                            Optional.empty()));
        }
        List<Dependency> dependencies = record.get().getDependenciesList();
        return dependencies.stream()
                .flatMap(dependency -> compareDependency(dependency).stream())
                .findFirst()
                .or(() -> compareIncludedRecords(id, record.get()))
                .map(description -> new Difference(description, findEnvironment(dependencies)));
    }

    /** Starts with the newest block, so that concurrent comparisons read different ones. */
    private Optional<String> compareIncludedRecords(
            DependencyRecordId id, DependencyRecord record) {
        return record.getIncludedDigestsList().reversed().stream()
                .map(digest -> id.toBuilder().setDigest(digest).build())
                .flatMap(blockId -> compareBlock(blockId).stream())
                .findFirst()
                .map(Difference::description);
    }

    private Optional<Difference> compareBlock(DependencyRecordId id) {
        return compareOnce(comparisonsByBlockId, id, () -> compareRecord(id));
    }

    private static Optional<Long> findEnvironment(List<Dependency> dependencies) {
        return dependencies.stream()
                .filter(dependency -> dependency.getKind() == DEPENDENCY_KIND_ENVIRONMENT)
                .map(Dependency::getDigest)
                .findFirst();
    }

    private Optional<String> compareDependency(Dependency dependency) {
        if (differencesByDependency.size() > MAX_MEMOIZED_COUNT) {
            differencesByDependency.clear();
        }
        return compareOnce(
                differencesByDependency, dependency, () -> digester.findDifference(dependency));
    }

    /**
     * Compares outside computeIfAbsent, which would block other keys while a large file is read.
     */
    private static <K, V> V compareOnce(
            Map<K, CompletableFuture<V>> resultsByKey, K key, Supplier<V> comparison) {
        CompletableFuture<V> result = new CompletableFuture<>();
        CompletableFuture<V> earlierResult = resultsByKey.putIfAbsent(key, result);
        return (earlierResult != null
                        ? earlierResult
                        : result.completeAsync(comparison, Runnable::run))
                .join();
    }
}
