package io.spotline.coordinator.leader;

import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.execution.source.InputSplits;
import io.spotline.protocol.message.StageGraph;
import io.spotline.storage.InputDigests;
import io.spotline.storage.ObjectInfo;
import io.spotline.storage.StoreUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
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
final class InputHasher {
    private static final Logger LOG = LoggerFactory.getLogger(InputHasher.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final LeaderContext context;
    private final LongPredicate isJobUnfinished;
    private final ScheduledExecutorService executor =
            new ScheduledThreadPoolExecutor(
                    1,
                    Thread.ofPlatform().daemon().name("input-hasher").factory(),
                    new ThreadPoolExecutor.DiscardPolicy());

    private InputHasher(LeaderContext context, LongPredicate isJobUnfinished) {
        this.context = context;
        this.isJobUnfinished = isJobUnfinished;
    }

    /** Runs until the thread is interrupted. */
    static void runHashing(MetadataState state, LeaderContext context) throws InterruptedException {
        InputHasher hasher = new InputHasher(context, state::isJobUnfinished);
        Set<Long> startedJobIds = new HashSet<>();
        try {
            while (true) {
                startedJobIds.removeIf(jobId -> !state.isJobUnfinished(jobId));
                for (JobMetadata job : state.getJobs()) {
                    if (!job.isEnded() && startedJobIds.add(job.getJobId())) {
                        StageGraph graph = job.getSubmission().getJobSubmitted().getGraph();
                        hasher.executor.execute(
                                () ->
                                        hasher.hashNextInput(
                                                job.getJobId(), listInputsWithoutDigest(graph)));
                    }
                }
                Thread.sleep(POLL_INTERVAL);
            }
        } finally {
            hasher.executor.shutdownNow();
        }
    }

    private static Queue<ObjectInfo> listInputsWithoutDigest(StageGraph graph) {
        return graph.getStagesList().stream()
                .flatMap(stage -> stage.getSource().getTasksList().stream())
                .flatMap(task -> task.getSplitsList().stream())
                .map(InputSplits::convertToObject)
                .distinct()
                .filter(InputDigests::lacksDigest)
                .collect(Collectors.toCollection(ArrayDeque::new));
    }

    private void hashNextInput(long jobId, Queue<ObjectInfo> inputs) {
        ObjectInfo input = inputs.poll();
        if (input == null || !isJobUnfinished.test(jobId)) {
            return;
        }
        Duration delay = Duration.ZERO;
        try {
            new InputDigests(context.store(), context.layout().getCheckpointUri(jobId))
                    .storeDigest(input, () -> isJobUnfinished.test(jobId));
        } catch (StoreUnavailableException _) {
            inputs.add(input);
            delay = RETRY_DELAY;
        } catch (IOException e) {
            // The task that reads a changed or unreadable input reports it.
            LOG.debug("cannot store the digest of {}", input.uri(), e);
        }
        var _ =
                executor.schedule(
                        () -> hashNextInput(jobId, inputs),
                        delay.toMillis(),
                        TimeUnit.MILLISECONDS);
    }
}
