package io.spotline.coordinator.leader;

import io.spotline.coordinator.metadata.DecisionLog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees old decision log entries, jars and task logs. What it selects stays unused under any later
 * leader.
 */
final class GarbageCollector {
    private static final Logger LOG = LoggerFactory.getLogger(GarbageCollector.class);

    /** A takeover has the store to itself, and a short tenure still has a collection. */
    private static final Duration INITIAL_DELAY = Duration.ofSeconds(10);

    private static final Duration INTERVAL = Duration.ofMinutes(5);

    private GarbageCollector() {}

    /** Runs until the thread is interrupted. */
    static void runCollections(Leader leader, LeaderContext context) throws InterruptedException {
        for (Duration delay = INITIAL_DELAY; ; delay = INTERVAL) {
            Thread.sleep(delay);
            try {
                new DecisionLog(context.store(), context.layout())
                        .emptyOldEntries(leader.getState().getDecisionNumberHint());
                long generation = leader.getState().findOldestJarGeneration();
                // A recovery must not return to a state in which an older generation is in use.
                leader.getDecisions().awaitLogged(leader.getState().getPosition().getSequence());
                context.planner().getJars().deleteJarsBefore(generation);
                deleteExpiredTaskLogs(leader);
            } catch (IOException e) {
                LOG.warn("cannot free old objects in the store: {}", e.toString());
            }
        }
    }

    private static void deleteExpiredTaskLogs(Leader leader)
            throws IOException, InterruptedException {
        List<Long> jobIds = leader.getTaskLogs().listJobIds();
        // A former leader would not know the latest jobs.
        leader.getAppender().confirmLeadership();
        // A fenced group still has its Raft quorum.
        leader.getDecisions().probeLog();
        for (long jobId : jobIds) {
            if (leader.getState().findJob(jobId).isEmpty()) {
                leader.getTaskLogs().deleteLogs(jobId);
            }
        }
    }
}
