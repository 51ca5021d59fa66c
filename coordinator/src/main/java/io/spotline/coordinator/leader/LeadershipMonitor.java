package io.spotline.coordinator.leader;

import io.spotline.coordinator.metadata.UnusableStateException;
import io.spotline.coordinator.planning.PlanningService;
import io.spotline.coordinator.replication.MemberSupervisor;
import io.spotline.coordinator.replication.NotLeaderException;
import io.spotline.coordinator.replication.RaftMember;
import io.spotline.coordinator.tenure.FencedException;
import io.spotline.coordinator.tenure.LeaderContext;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one tenure after another for as long as this coordinator's member leads. */
public final class LeadershipMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(LeadershipMonitor.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    private final LeaderContext context;
    private final Semaphore signals = new Semaphore(0);
    private volatile @Nullable LeaderService service;
    private volatile boolean isStopRequested;

    public LeadershipMonitor(LeaderContext context) {
        this.context = context;
    }

    public Optional<LeaderService> findService() {
        return Optional.ofNullable(service);
    }

    /** Call when the member or its role may have changed. */
    public void signalChange() {
        signals.release();
    }

    public void requestStop() {
        isStopRequested = true;
        signalChange();
    }

    /** Runs until {@link #requestStop}, or throws an error that the operator must correct. */
    public void monitorLeadership(MemberSupervisor supervisor, WorkerEndpoint workerEndpoint)
            throws UnusableStateException, InterruptedException {
        while (!isStopRequested) {
            RaftMember member = supervisor.findMember().orElse(null);
            OptionalLong term = member == null ? OptionalLong.empty() : member.findLeaderTerm();
            if (member != null && term.isPresent()) {
                handleFailure(runTenure(supervisor, member, term, workerEndpoint), supervisor);
            }
            awaitSignal();
        }
    }

    /** Returns the error that ended the tenure, if any. */
    private @Nullable Throwable runTenure(
            MemberSupervisor supervisor,
            RaftMember member,
            OptionalLong term,
            WorkerEndpoint workerEndpoint)
            throws InterruptedException {
        AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
        Leader leader =
                new Leader(
                        context,
                        member,
                        term.orElseThrow(),
                        workerEndpoint,
                        error -> {
                            failure.compareAndSet(null, error);
                            signalChange();
                        });
        try {
            leader.start();
            leader.startTask(() -> InputHasher.runHashing(leader.getState(), context));
            leader.startTask(() -> supervisor.runLeaseRenewals(member.getGroup()));
            leader.startVirtualTask(() -> supervisor.runLeaseCleanup(member.getGroup()));
            PlanningService plannings =
                    new PlanningService(leader, context, workerEndpoint.getPlanningWorkers());
            leader.startVirtualTask(plannings::runExpiry);
            service = new LeaderService(leader, context, plannings);
            while (!isStopRequested
                    && failure.get() == null
                    && member.findLeaderTerm().equals(term)) {
                awaitSignal();
            }
            return failure.get();
        } finally {
            service = null;
            leader.close();
        }
    }

    private static void handleFailure(@Nullable Throwable failure, MemberSupervisor supervisor)
            throws UnusableStateException {
        switch (failure) {
            case null -> LOG.info("stopped leading");
            case UnusableStateException e -> throw e;
            case NotLeaderException e -> LOG.info("stopped leading: {}", e.getMessage());
            case FencedException e -> {
                LOG.warn("stopped leading: {}", e.getMessage());
                supervisor.reportFencing();
            }
            default -> LOG.error("restarting the leader", failure);
        }
    }

    private void awaitSignal() throws InterruptedException {
        if (signals.tryAcquire(CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
            signals.drainPermits();
        }
    }
}
