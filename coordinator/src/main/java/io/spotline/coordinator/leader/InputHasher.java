package io.spotline.coordinator.leader;

import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.tenure.LeaderContext;
import io.spotline.format.source.InputSplits;
import io.spotline.plan.GraphSources;
import io.spotline.protocol.message.StageGraph;
import io.spotline.storage.input.InputDigests;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the {@link InputDigests} of unfinished jobs on one thread, one file of each job in turn.
 */
final class InputHasher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(InputHasher.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final ObjectStore store;
    private final StoreLayout layout;
    private final LongPredicate isJobUnfinished;
    private final ScheduledExecutorService executor =
            new ScheduledThreadPoolExecutor(
                    1,
                    Thread.ofPlatform().daemon().name("input-hasher").factory(),
                    new ThreadPoolExecutor.DiscardPolicy());

    InputHasher(ObjectStore store, StoreLayout layout, LongPredicate isJobUnfinished) {
        this.store = store;
        this.layout = layout;
        this.isJobUnfinished = isJobUnfinished;
    }

    /** Runs until the thread is interrupted. */
    static void runHashing(MetadataState state, LeaderContext context) throws InterruptedException {

        Set<Long> startedJobIds = new HashSet<>();
        try (var hasher =
                new InputHasher(context.store(), context.layout(), state::isJobUnfinished)) {
            while (true) {
                startedJobIds.removeIf(jobId -> !state.isJobUnfinished(jobId));
                for (JobMetadata job : state.getJobs()) {
                    if (!job.isEnded() && startedJobIds.add(job.getJobId())) {
                        StageGraph graph = job.getSubmission().getJobSubmitted().getGraph();
                        hasher.executor.execute(
                                () ->
                                        hasher.hashInputs(
                                                job.getJobId(), listInputsWithoutDigest(graph)));
                    }
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private static Queue<ObjectInfo> listInputsWithoutDigest(StageGraph graph) {
        return GraphSources.streamFiles(graph)
                .map(InputSplits::convertToObject)
                .distinct()
                .filter(InputDigests::lacksDigest)
                .collect(Collectors.toCollection(ArrayDeque::new));
    }

    /** Hashes the first of {@code inputs}, and schedules the others. */
    void hashInputs(long jobId, Queue<ObjectInfo> inputs) {
        hashNextInput(jobId, inputs, new HashMap<>());
    }

    /** {@code unstoredDigests} keeps each result until the store has accepted it. */
    private void hashNextInput(
            long jobId, Queue<ObjectInfo> inputs, Map<ObjectInfo, String> unstoredDigests) {
        ObjectInfo input = inputs.poll();
        if (input == null || !isJobUnfinished.test(jobId)) {
            return;
        }
        Duration delay = Duration.ZERO;
        try {
            InputDigests digests = new InputDigests(store, layout.getCheckpointUri(jobId));
            if (!unstoredDigests.containsKey(input)) {
                digests.computeMissingDigest(input, () -> isJobUnfinished.test(jobId))
                        .ifPresent(digest -> unstoredDigests.put(input, digest));
            }
            if (unstoredDigests.containsKey(input)) {
                digests.storeDigest(input, unstoredDigests.get(input));
                unstoredDigests.remove(input);
            }
        } catch (StoreUnavailableException | StoreAccessDeniedException _) {
            inputs.add(input);
            delay = RETRY_DELAY;
        } catch (IOException e) {
            // The task that reads a changed or unreadable input reports it.
            LOG.debug("cannot store the digest of {}", input.uri(), e);
        }
        var _ =
                executor.schedule(
                        () -> hashNextInput(jobId, inputs, unstoredDigests),
                        delay.toMillis(),
                        TimeUnit.MILLISECONDS);
    }
}
