package io.spotline.coordinator.submission;

import io.spotline.format.source.CommittedInputs;
import io.spotline.format.source.InputSplits;
import io.spotline.format.source.MateFiles;
import io.spotline.format.source.PlannedListings;
import io.spotline.format.source.SideFilePlanner;
import io.spotline.format.source.SplitPlanner;
import io.spotline.plan.ConditionalStages;
import io.spotline.plan.GraphSources;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.PlannedListing;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.storage.directory.LocalInputs;
import io.spotline.storage.input.ConcurrentLookups;
import io.spotline.storage.input.PlainDirectories;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lists the files of one submission's sources, and divides them into tasks. */
final class SourcePinner {

    private final ObjectStore store;
    private final long unpinnedPlanBytes;
    private final ByteBudget.Reservation memory;
    private final LocalInputs localInputs;
    private final PlainDirectories plainDirectories = new PlainDirectories();
    private final Map<Listing, PlannedListing> plannedListings = new HashMap<>();

    /** {@code directoryName} is empty unless {@code glob} names a side directory. */
    private record Listing(String glob, String directoryName) {
        Listing(Source source) {
            this(source.getGlob(), source.getSideFiles().getDirectoryName());
        }

        static Stream<Listing> streamListings(Source source) {
            return source.getMateGlob().isEmpty()
                    ? Stream.of(new Listing(source))
                    : Stream.of(new Listing(source), new Listing(source.getMateGlob(), ""));
        }
    }

    @FunctionalInterface
    private interface StoreFunction<K, V> {
        V applyTo(K key) throws IOException;
    }

    /** {@code unpinnedPlanBytes} is the size of the submission without the sources' tasks. */
    SourcePinner(ObjectStore store, long unpinnedPlanBytes, ByteBudget.Reservation memory) {
        this.store = store;
        this.memory = memory;
        this.unpinnedPlanBytes = unpinnedPlanBytes;
        localInputs = new LocalInputs(store);
    }

    /** Sets the tasks of each source. A conditional stage shares those of another stage. */
    void pinSources(StageGraph.Builder graph) throws IOException {
        PlanLimits.checkPlanBytes(
                "the plan size in bytes, even without its input files,", unpinnedPlanBytes);
        graph.getPlannedListingsList()
                .forEach(
                        listing ->
                                plannedListings.put(new Listing(listing.getGlob(), ""), listing));
        graph.clearPlannedListings();
        List<Integer> conditionalIndexes =
                IntStream.range(0, graph.getStagesCount())
                        .filter(
                                index ->
                                        graph.getStages(index).hasSource()
                                                && ConditionalStages.isConditional(
                                                        graph.getStages(index)))
                        .boxed()
                        .toList();
        Map<Integer, Stage> conditionalStages =
                conditionalIndexes.stream()
                        .collect(Collectors.toMap(index -> index, graph::getStages));
        conditionalStages.forEach(
                (index, stage) -> graph.setStages(index, stage.toBuilder().clearSource()));
        List<Source> sources = GraphSources.streamSources(graph.build()).toList();
        // Sources with the same glob must see the same versions of the same objects.
        Map<Listing, Long> sourceCountsByListing =
                countOccurrences(sources.stream().flatMap(Listing::streamListings));
        Map<Source, Source> pinnedSources =
                planSources(sources, listObjects(sourceCountsByListing));
        GraphSources.updateSources(
                graph, source -> Objects.requireNonNull(pinnedSources.get(source)));
        conditionalStages.forEach(graph::setStages);
        try {
            plainDirectories.checkReusedDirectories(store);
            SideFilePlanner.checkPaths(graph.build());
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID_REQUEST.createException(String.valueOf(e.getMessage()));
        }
    }

    /** Beyond the limit, files are only counted, so that the refusal has the full count. */
    private Map<Listing, List<InputSplit>> listObjects(Map<Listing, Long> sourceCountsByListing)
            throws IOException {
        long globCount =
                sourceCountsByListing.entrySet().stream()
                        .filter(entry -> !entry.getKey().glob().isEmpty())
                        .mapToLong(Map.Entry::getValue)
                        .sum();
        PlanLimits.checkFileCount("the count of input paths and globs", globCount);
        AtomicLong fileCount = new AtomicLong();
        Map<Listing, List<InputSplit>> objectsByListing =
                computeValues(
                        sourceCountsByListing.keySet(),
                        Listing::glob,
                        listing -> {
                            List<InputSplit> objects =
                                    listing.glob().isEmpty()
                                            ? List.of()
                                            : listPlannedInputs(listing);
                            long sourceCount = sourceCountsByListing.getOrDefault(listing, 0L);
                            if (fileCount.addAndGet(objects.size() * sourceCount)
                                    > SizeLimits.MAX_INPUT_FILE_COUNT) {
                                return List.of();
                            }
                            memory.addBytes(
                                    objects.stream().mapToLong(InputSplit::getSerializedSize).sum()
                                            * sourceCount);
                            return objects;
                        });
        PlanLimits.checkFileCount("the input file count", fileCount.get());
        return objectsByListing;
    }

    /** Beyond the limit, tasks are only measured, so that the refusal has the full size. */
    private Map<Source, Source> planSources(
            List<Source> sources, Map<Listing, List<InputSplit>> objectsByListing)
            throws IOException {
        Map<Source, Long> countsBySource = countOccurrences(sources.stream());
        AtomicLong planBytes = new AtomicLong(unpinnedPlanBytes);
        Map<Source, Source> pinnedSources =
                computeValues(
                        countsBySource.keySet(),
                        Source::getGlob,
                        source -> {
                            Source pinned =
                                    SplitPlanner.planSource(
                                            source,
                                            selectObjects(source, objectsByListing),
                                            this::readPrefix);
                            long addedBytes =
                                    Math.max(
                                                    0,
                                                    pinned.getSerializedSize()
                                                            - source.getSerializedSize())
                                            * countsBySource.getOrDefault(source, 0L);
                            return planBytes.addAndGet(addedBytes) > SizeLimits.MAX_PLAN_BYTES
                                    ? source
                                    : pinned;
                        });
        PlanLimits.checkPlanBytes("the plan size in bytes", planBytes.get());
        return pinnedSources;
    }

    private static <T> Map<T, Long> countOccurrences(Stream<T> values) {
        return values.collect(
                Collectors.groupingBy(value -> value, LinkedHashMap::new, Collectors.counting()));
    }

    private static List<InputSplit> selectObjects(
            Source source, Map<Listing, List<InputSplit>> objectsByListing)
            throws RequestRefusedException {
        List<List<InputSplit>> objects =
                Listing.streamListings(source)
                        .map(listing -> Objects.requireNonNull(objectsByListing.get(listing)))
                        .toList();
        try {
            return objects.size() == 1
                    ? objects.getFirst()
                    : MateFiles.assignMates(source, objects.getFirst(), objects.getLast());
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID_REQUEST.createException(String.valueOf(e.getMessage()));
        }
    }

    /**
     * Calls {@code function} in order for local globs, whose state is not thread-safe, and
     * concurrently for S3.
     */
    private static <K, V> Map<K, V> computeValues(
            Collection<K> keys, Function<K, String> getGlob, StoreFunction<K, V> function)
            throws IOException {
        Map<K, V> valuesByKey = new ConcurrentHashMap<>();
        List<K> s3Keys = new ArrayList<>();
        for (K key : keys) {
            if (StorageUris.isS3Uri(getGlob.apply(key))) {
                s3Keys.add(key);
            } else {
                valuesByKey.put(key, function.applyTo(key));
            }
        }
        ConcurrentLookups.lookUpAll(s3Keys, key -> valuesByKey.put(key, function.applyTo(key)));
        return valuesByKey;
    }

    private List<InputSplit> listPlannedInputs(Listing listing) throws IOException {
        List<InputSplit> objects = listInputs(listing.glob(), listing.directoryName());
        PlannedListing planned = plannedListings.get(listing);
        return planned == null
                ? objects
                : PlannedListings.selectPlannedFiles(planned, objects)
                        .orElseThrow(() -> new StalePlanException(listing.glob()));
    }

    private List<InputSplit> listInputs(String glob, String directoryName) throws IOException {
        List<InputSplit> objects;
        try {
            objects =
                    directoryName.isEmpty()
                            ? CommittedInputs.expandGlob(store, glob, localInputs, plainDirectories)
                            : SideFilePlanner.listDirectory(
                                    store, glob, directoryName, localInputs);
        } catch (ObjectNotFoundException e) {
            throw ErrorCode.MISSING_INPUT.createException("input " + glob + ": " + e.getMessage());
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "input " + glob + ": " + e.getMessage());
        }
        if (objects.isEmpty()) {
            throw ErrorCode.MISSING_INPUT.createException("no file matches the input " + glob);
        }
        return objects;
    }

    private byte[] readPrefix(InputSplit split, int byteCount) throws IOException {
        ObjectInfo object = InputSplits.convertToObject(split);
        try (InputStream input = store.openRange(object, 0, byteCount)) {
            return input.readAllBytes();
        }
    }
}
