package io.spotline.worker.planning;

import io.spotline.protocol.message.PlanningError.Kind;
import io.spotline.protocol.message.PlanningOrder;
import io.spotline.protocol.message.PlanningReply;
import io.spotline.protocol.message.WorkerMessage;
import io.spotline.protocol.transport.ControlConnection;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each order in a planner process. A jar gets a new one, because its code can change the JVM.
 * One that has planned SQL stays for the next query. The leader limits the orders. Thread-safe.
 */
public final class PlannerPool implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PlannerPool.class);
    private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);
    private static final Duration EXPIRY_INTERVAL = Duration.ofMinutes(1);

    private record OrderKey(ControlConnection<WorkerMessage> connection, long planningId) {}

    private record IdlePlanner(PlannerProcess process, long idleStartNanos) {}

    private final @Nullable Path launcher;
    private final WorkerLoop loop;
    private final DataDirectory directory;
    private final Map<OrderKey, Thread> threadsByOrder = new ConcurrentHashMap<>();

    /** The most recently used one is last. */
    private final Deque<IdlePlanner> idlePlanners = new ArrayDeque<>();

    private boolean isClosed;

    /** Without a {@code launcher}, which is {@code bin/spotline}, every order fails. */
    public PlannerPool(@Nullable Path launcher, WorkerLoop loop, DataDirectory directory) {
        this.launcher = launcher;
        this.loop = loop;
        this.directory = directory;
        loop.scheduleAction(EXPIRY_INTERVAL, this::closeExpiredPlanners);
    }

    /** Replies on {@code connection}, unless the order is cancelled. */
    public void startOrder(ControlConnection<WorkerMessage> connection, PlanningOrder order) {
        OrderKey key = new OrderKey(connection, order.getPlanningId());
        Thread thread =
                Thread.ofPlatform().daemon().name("planning").unstarted(() -> runOrder(key, order));
        threadsByOrder.put(key, thread);
        thread.start();
    }

    public void cancelOrder(ControlConnection<WorkerMessage> connection, long planningId) {
        cancelOrders(new OrderKey(connection, planningId)::equals);
    }

    public void cancelOrders(ControlConnection<WorkerMessage> connection) {
        cancelOrders(key -> key.connection.equals(connection));
    }

    private void cancelOrders(Predicate<OrderKey> isCancelled) {
        threadsByOrder.forEach(
                (key, thread) -> {
                    if (isCancelled.test(key)) {
                        thread.interrupt();
                    }
                });
    }

    private void runOrder(OrderKey key, PlanningOrder order) {
        try {
            PlanningReply reply =
                    planOrder(order).toBuilder().setPlanningId(key.planningId).build();
            key.connection.sendMessage(WorkerMessage.newBuilder().setPlanningReply(reply).build());
        } catch (InterruptedException _) {
            LOG.debug("Planning {} is cancelled", key.planningId);
        } finally {
            threadsByOrder.remove(key);
        }
    }

    private PlanningReply planOrder(PlanningOrder order) throws InterruptedException {
        PlannerProcess process = order.hasSql() ? takeIdlePlanner() : null;
        try {
            process = process == null ? startPlanner(order) : process;
        } catch (IOException e) {
            return PlannerProcess.createError(
                    Kind.KIND_PLANNER_LOST, "cannot start a planner: " + e.getMessage());
        }
        boolean isReusable = false;
        try {
            PlanningReply reply = process.planOrder(order);
            Kind kind = reply.getError().getKind();
            isReusable =
                    order.hasSql() && kind != Kind.KIND_PLANNER_LOST && kind != Kind.KIND_TIMEOUT;
            return reply;
        } finally {
            if (!isReusable || !addIdlePlanner(process)) {
                process.close();
            }
        }
    }

    private PlannerProcess startPlanner(PlanningOrder order) throws IOException {
        if (launcher == null) {
            throw new IOException("the worker was not started by bin/spotline");
        }
        // A definition loads files relative to its process's directory.
        Path workingDirectory = Path.of(order.getWorkingDirectory());
        return new PlannerProcess(
                List.of(launcher.toString(), order.hasSql() ? "plan-sql" : "plan-jar"),
                directory.allocatePath("planner", ""),
                !order.hasSql() && Files.isDirectory(workingDirectory) ? workingDirectory : null);
    }

    private synchronized @Nullable PlannerProcess takeIdlePlanner() {
        for (IdlePlanner idle; (idle = idlePlanners.pollLast()) != null; idle.process.close()) {
            if (idle.process.isAlive()) {
                return idle.process;
            }
        }
        return null;
    }

    private synchronized boolean addIdlePlanner(PlannerProcess process) {
        return !isClosed && idlePlanners.add(new IdlePlanner(process, System.nanoTime()));
    }

    private synchronized void closeExpiredPlanners() {
        while (!idlePlanners.isEmpty()
                && System.nanoTime() - idlePlanners.getFirst().idleStartNanos
                        > IDLE_TIMEOUT.toNanos()) {
            loop.runBlocking(idlePlanners.removeFirst().process::close);
        }
        loop.scheduleAction(EXPIRY_INTERVAL, this::closeExpiredPlanners);
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        cancelOrders(_ -> true);
        idlePlanners.forEach(idle -> idle.process.close());
        idlePlanners.clear();
    }
}
