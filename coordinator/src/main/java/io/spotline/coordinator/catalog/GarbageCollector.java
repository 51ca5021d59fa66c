package io.spotline.coordinator.catalog;

import io.spotline.coordinator.cache.CacheCatalog;
import io.spotline.coordinator.metadata.DecisionLog;
import io.spotline.coordinator.submission.JarRepository;
import io.spotline.coordinator.tenure.LeaderContext;
import io.spotline.coordinator.tenure.Tenure;
import io.spotline.protocol.message.StateRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees old decision log entries, jars, task logs, query results and cache entries. What it selects
 * stays unused under any later leader.
 */
public final class GarbageCollector {
    private static final Logger LOG = LoggerFactory.getLogger(GarbageCollector.class);

    /** A takeover has the store to itself, and a short tenure still has a collection. */
    private static final Duration INITIAL_DELAY = Duration.ofSeconds(10);

    private GarbageCollector() {}

    /** Runs until the thread is interrupted. */
    public static void runCollections(Tenure leader, LeaderContext context, CacheCatalog caches)
            throws InterruptedException {
        JarRepository jars = context.planner().getJars();
        boolean hadUnfinishedJobs = true;
        for (Duration delay = INITIAL_DELAY; ; delay = context.collectionInterval()) {
            Thread.sleep(delay);
            boolean hasUnfinishedJobs = leader.getState().hasUnfinishedJobs();
            boolean isIdle = !jars.pollActivity() && !hadUnfinishedJobs && !hasUnfinishedJobs;
            hadUnfinishedJobs = hasUnfinishedJobs;
            runStep(
                    () ->
                            new DecisionLog(context.store(), context.layout())
                                    .emptyOldEntries(leader.getState().getDecisionNumberHint()));
            runStep(
                    () -> {
                        if (isIdle) {
                            endJarGeneration(leader, jars);
                        }
                        long generation = leader.getState().findOldestJarGeneration();
                        awaitLoggedState(leader);
                        jars.deleteJarsBefore(generation);
                    });
            runStep(() -> deleteExpiredTaskLogs(leader));
            runStep(
                    () -> {
                        confirmState(leader);
                        QueryResults.deleteExpiredResults(leader, context);
                    });
            runStep(
                    () -> {
                        for (String name : caches.listNames()) {
                            runStep(() -> caches.collectCache(name));
                        }
                    });
        }
    }

    /** A lasting error for one kind of object, or for one cache, must not keep the others. */
    private static void runStep(Tenure.Task step) throws InterruptedException {
        try {
            step.runTask();
        } catch (IOException e) {
            LOG.warn("cannot free old objects in the store: {}", e.toString());
        } catch (RuntimeException e) {
            LOG.error("cannot free old objects in the store", e);
        }
    }

    /** A recovery must not return to a state in which a deleted object is in use. */
    private static void awaitLoggedState(Tenure leader) throws IOException, InterruptedException {
        leader.getDecisions().awaitLogged(leader.getState().getPosition().getSequence());
    }

    private static void confirmState(Tenure leader) throws IOException, InterruptedException {
        awaitLoggedState(leader);
        // A former leader would not know the latest jobs.
        leader.getAppender().confirmLeadership();
        // A fenced group still has its Raft quorum.
        leader.getDecisions().probeLog();
    }

    /** An idle cluster adds no records, so its generation would otherwise never end. */
    private static void endJarGeneration(Tenure leader, JarRepository jars)
            throws IOException, InterruptedException {
        long generation = leader.getState().getJarGeneration();
        if (jars.hasJars(generation) || jars.hasJars(generation - 1)) {
            leader.getAppender()
                    .commitProposal(
                            StateRecord.newBuilder()
                                    .setRecord(leader.getClock().createRecord(0))
                                    .setIdleJarGenerationCount(
                                            leader.getState().getIdleJarGenerationCount() + 1)
                                    .build());
        }
    }

    private static void deleteExpiredTaskLogs(Tenure leader)
            throws IOException, InterruptedException {
        List<Long> jobIds = leader.getTaskLogs().listJobIds();
        confirmState(leader);
        for (long jobId : jobIds) {
            if (leader.getState().findJob(jobId).isEmpty()) {
                leader.getTaskLogs().deleteLogs(jobId);
            }
        }
    }
}
