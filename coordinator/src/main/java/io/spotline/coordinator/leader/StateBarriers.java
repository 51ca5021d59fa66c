package io.spotline.coordinator.leader;

import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.tenure.LeaderContext;
import java.io.IOException;
import java.time.Duration;

/** The waits that make a reply reflect the current state, and outlast a recovery. */
final class StateBarriers {
    private static final Duration DECISION_TIMEOUT = Duration.ofSeconds(20);

    private final Leader leader;
    private final LeaderContext context;

    StateBarriers(Leader leader, LeaderContext context) {
        this.leader = leader;
        this.context = context;
    }

    void confirmState() throws IOException, InterruptedException {
        awaitRestoredState();
        leader.getAppender().confirmLeadership();
    }

    void confirmJobState(long jobId) throws IOException, InterruptedException {
        confirmState();
        if (leader.getState().findJob(jobId).isEmpty()) {
            confirmNoFence();
        }
    }

    /** A fenced group keeps its Raft quorum, but lacks the jobs of its successor. */
    void confirmNoFence() throws IOException {
        String problem = "it is unreachable";
        if (leader.isStoreReachable()) {
            try {
                leader.getDecisions().probeLog();
                return;
            } catch (IOException e) {
                problem = e.toString();
            }
        }
        throw ErrorCode.STORE_UNREACHABLE.createException(
                "the leader cannot confirm in the store %s that it knows all jobs: %s"
                        .formatted(context.layout().storeUri(), problem));
    }

    /** Until the tenure has started, the decision log may hold records that the state lacks. */
    void awaitRestoredState() throws IOException, InterruptedException {
        if (!leader.awaitSchedulerStart()) {
            throw ErrorCode.STORE_UNREACHABLE.createException(
                    "all jobs are stalled: the leader cannot read the decision log in "
                            + context.layout().storeUri());
        }
    }

    void awaitDecision() throws IOException, InterruptedException {
        if (!leader.awaitLogged(leader.getState().getPosition().getSequence(), DECISION_TIMEOUT)) {
            throw ErrorCode.STORE_UNREACHABLE.createException(
                    "the request is replicated but not yet in the decision log in %s; repeat it"
                            .formatted(context.layout().storeUri()));
        }
    }
}
