package io.spotline.coordinator.planning;

import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.PlanningError;
import io.spotline.protocol.message.PlanningError.Kind;
import io.spotline.protocol.message.PlanningOrder;
import io.spotline.protocol.message.PlanningReply;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.transport.ControlConnection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The registered workers, and the orders that each is planning. Thread-safe. */
public final class PlanningWorkers {
    /** Counted separately for SQL and for jars, so that a hanging definition delays no query. */
    private static final int MAX_ORDERS_PER_WORKER = 2;

    private static final int MAX_ATTEMPT_COUNT = 5;

    /** The worker's own timeout comes first, because its reply has the planner's output. */
    private static final long TIMEOUT_MARGIN_MILLIS = 10_000;

    private record Attempt(boolean isSql, CompletableFuture<PlanningReply> reply) {}

    private record Candidate(
            ControlConnection<LeaderMessage> connection,
            long workerId,
            long startMicros,
            Map<Long, Attempt> attemptsById) {}

    private final Map<ControlConnection<LeaderMessage>, Candidate> workersByConnection =
            new HashMap<>();
    private long lastPlanningId;

    public synchronized void addWorker(
            ControlConnection<LeaderMessage> connection, Registration registration) {
        if (!registration.getHasPlanner()) {
            return;
        }
        long startMicros = System.nanoTime() / 1000 - registration.getUptimeMicros();
        workersByConnection.put(
                connection,
                new Candidate(
                        connection,
                        registration.getPeer().getWorkerId(),
                        startMicros,
                        new HashMap<>()));
        notifyAll();
    }

    public synchronized void removeWorker(ControlConnection<LeaderMessage> connection) {
        Candidate worker = workersByConnection.remove(connection);
        if (worker != null) {
            PlanningReply loss =
                    createError(Kind.KIND_PLANNER_LOST, "the planning worker was lost");
            worker.attemptsById.values().forEach(attempt -> attempt.reply.complete(loss));
            notifyAll();
        }
    }

    public synchronized void handleReply(
            ControlConnection<LeaderMessage> connection, PlanningReply reply) {
        Optional.ofNullable(workersByConnection.get(connection))
                .map(worker -> worker.attemptsById.get(reply.getPlanningId()))
                .ifPresent(attempt -> attempt.reply.complete(reply));
    }

    synchronized boolean isEmpty() {
        return workersByConnection.isEmpty();
    }

    /** Waits for a worker, and tries others after its faults. An interrupt cancels the order. */
    PlanningReply planOrder(PlanningOrder order) throws InterruptedException {
        Set<Long> failedWorkerIds = new HashSet<>();
        for (int attemptCount = 1; ; attemptCount++) {
            PlanningReply reply = runAttempt(order, failedWorkerIds);
            PlanningError error = reply.getError();
            if (error.getKind() != Kind.KIND_PLANNER_LOST
                    && error.getKind() != Kind.KIND_STORE_UNREACHABLE) {
                return reply;
            } else if (attemptCount == MAX_ATTEMPT_COUNT) {
                return createError(
                        error.getKind(),
                        "planning failed %d times; the last cause: %s"
                                .formatted(attemptCount, error.getMessage()));
            }
        }
    }

    private PlanningReply runAttempt(PlanningOrder order, Set<Long> triedWorkerIds)
            throws InterruptedException {
        Attempt attempt = new Attempt(order.hasSql(), new CompletableFuture<>());
        Candidate worker;
        long planningId;
        synchronized (this) {
            worker = awaitWorker(attempt.isSql, triedWorkerIds);
            planningId = ++lastPlanningId;
            worker.attemptsById.put(planningId, attempt);
        }
        triedWorkerIds.add(worker.workerId);
        try {
            worker.connection.sendMessage(
                    LeaderMessage.newBuilder()
                            .setPlanningOrder(order.toBuilder().setPlanningId(planningId))
                            .build());
            return attempt.reply.get(
                    order.getTimeoutMillis() + TIMEOUT_MARGIN_MILLIS, TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException _) {
            return createError(Kind.KIND_PLANNER_LOST, "the planning worker did not reply");
        } finally {
            if (!attempt.reply.isDone()) {
                worker.connection.sendMessage(
                        LeaderMessage.newBuilder().setCancelledPlanningId(planningId).build());
            }
            synchronized (this) {
                worker.attemptsById.remove(planningId);
                notifyAll();
            }
        }
    }

    /** The oldest worker has the warm planner, whichever coordinator leads. */
    private synchronized Candidate awaitWorker(boolean isSql, Set<Long> triedWorkerIds)
            throws InterruptedException {
        while (true) {
            Optional<Candidate> choice =
                    workersByConnection.values().stream()
                            .filter(worker -> countAttempts(worker, isSql) < MAX_ORDERS_PER_WORKER)
                            .min(
                                    Comparator.<Candidate, Boolean>comparing(
                                                    worker ->
                                                            triedWorkerIds.contains(
                                                                    worker.workerId))
                                            .thenComparingLong(Candidate::startMicros));
            if (choice.isPresent()) {
                return choice.get();
            }
            wait();
        }
    }

    private static long countAttempts(Candidate worker, boolean isSql) {
        return worker.attemptsById.values().stream()
                .filter(attempt -> attempt.isSql == isSql)
                .count();
    }

    private static PlanningReply createError(Kind kind, String message) {
        return PlanningReply.newBuilder()
                .setError(PlanningError.newBuilder().setKind(kind).setMessage(message))
                .build();
    }
}
