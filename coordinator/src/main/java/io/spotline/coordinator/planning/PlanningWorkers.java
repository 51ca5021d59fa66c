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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The registered workers, and the orders that each is planning. Thread-safe. */
public final class PlanningWorkers {
    /** Counted separately for SQL and for jars, so that a hanging definition delays no query. */
    private static final int MAX_ORDERS_PER_WORKER = 2;

    /** The worker's own timeout comes first, because its reply has the planner's output. */
    private static final long TIMEOUT_MARGIN_MILLIS = 10_000;

    /** {@code reply} is cancelled if the worker is lost. */
    private record Attempt(boolean isSql, CompletableFuture<PlanningReply> reply) {}

    private record Candidate(
            ControlConnection<LeaderMessage> connection,
            long workerId,
            long startMicros,
            Map<Long, Attempt> attemptsById) {}

    private final Map<ControlConnection<LeaderMessage>, Candidate> workersByConnection =
            new HashMap<>();

    /** The workers that have failed an order which another worker has then planned. */
    private final Set<Long> suspectWorkerIds = new HashSet<>();

    /** Of the orders that are being planned. */
    private final Set<PlanningFailures> openFailures = new HashSet<>();

    private long lastPlanningId;

    public synchronized void addWorker(
            ControlConnection<LeaderMessage> connection, Registration registration) {
        openFailures.forEach(failures -> failures.addCrash(registration.getCrash()));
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
            suspectWorkerIds.remove(worker.workerId);
            worker.attemptsById.values().forEach(attempt -> attempt.reply.cancel(false));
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

    /**
     * Waits for a worker, and tries others until {@link PlanningFailures} ends the order. An
     * interrupt cancels it.
     */
    PlanningReply planOrder(PlanningOrder order) throws InterruptedException {
        PlanningFailures failures = new PlanningFailures();
        synchronized (this) {
            openFailures.add(failures);
        }
        try {
            return tryWorkers(order, failures);
        } finally {
            synchronized (this) {
                openFailures.remove(failures);
            }
        }
    }

    private PlanningReply tryWorkers(PlanningOrder order, PlanningFailures failures)
            throws InterruptedException {
        while (true) {
            Attempt attempt = new Attempt(order.hasSql(), new CompletableFuture<>());
            Candidate worker;
            long planningId;
            synchronized (this) {
                worker = awaitWorker(attempt.isSql, failures);
                if (worker == null) {
                    return createReply(
                            failures.findKillError().or(failures::findRefusal).orElseThrow());
                }
                failures.addAttempt(worker.workerId);
                planningId = ++lastPlanningId;
                worker.attemptsById.put(planningId, attempt);
            }
            PlanningReply reply =
                    runAttempt(
                            worker, attempt, order.toBuilder().setPlanningId(planningId).build());
            if (reply == null) {
                continue;
            } else if (!reply.hasError()) {
                updateSuspects(worker, failures);
                return reply;
            }
            Optional<PlanningError> error = failures.addError(worker.workerId, reply.getError());
            if (error.isPresent()) {
                return createReply(error.get());
            }
        }
    }

    /** Returns null if {@code worker} is lost. */
    private @Nullable PlanningReply runAttempt(
            Candidate worker, Attempt attempt, PlanningOrder order) throws InterruptedException {
        try {
            worker.connection.sendMessage(
                    LeaderMessage.newBuilder().setPlanningOrder(order).build());
            return attempt.reply.get(
                    order.getTimeoutMillis() + TIMEOUT_MARGIN_MILLIS, TimeUnit.MILLISECONDS);
        } catch (CancellationException _) {
            return null;
        } catch (ExecutionException | TimeoutException _) {
            return createReply(
                    PlanningError.newBuilder()
                            .setKind(Kind.KIND_PLANNER_LOST)
                            .setMessage("the planning worker did not reply")
                            .build());
        } finally {
            if (!attempt.reply.isDone()) {
                worker.connection.sendMessage(
                        LeaderMessage.newBuilder()
                                .setCancelledPlanningId(order.getPlanningId())
                                .build());
            }
            synchronized (this) {
                worker.attemptsById.remove(order.getPlanningId());
                notifyAll();
            }
        }
    }

    private synchronized void updateSuspects(Candidate planner, PlanningFailures failures) {
        workersByConnection.values().stream()
                .map(Candidate::workerId)
                .filter(failures::hasFailed)
                .forEach(suspectWorkerIds::add);
        suspectWorkerIds.remove(planner.workerId);
    }

    /**
     * The oldest worker has the warm planner, whichever coordinator leads. Returns null if the
     * order keeps killing its workers, or has a refusal that no registered worker is left to
     * confirm.
     */
    private synchronized @Nullable Candidate awaitWorker(boolean isSql, PlanningFailures failures)
            throws InterruptedException {
        Comparator<Candidate> preference =
                Comparator.<Candidate, Boolean>comparing(
                                worker -> failures.isDeferred(worker.workerId))
                        .thenComparing(worker -> suspectWorkerIds.contains(worker.workerId))
                        .thenComparingLong(Candidate::startMicros);
        while (true) {
            List<Candidate> candidates =
                    workersByConnection.values().stream()
                            .filter(worker -> !failures.hasRefused(worker.workerId))
                            .toList();
            if (failures.findKillError().isPresent()
                    || (candidates.isEmpty() && failures.findRefusal().isPresent())) {
                return null;
            }
            Optional<Candidate> choice =
                    candidates.stream()
                            .filter(worker -> countAttempts(worker, isSql) < MAX_ORDERS_PER_WORKER)
                            .min(preference);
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

    private static PlanningReply createReply(PlanningError error) {
        return PlanningReply.newBuilder().setError(error).build();
    }
}
