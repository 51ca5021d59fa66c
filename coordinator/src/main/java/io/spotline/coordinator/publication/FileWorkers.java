package io.spotline.coordinator.publication;

import io.spotline.protocol.message.FileOrder;
import io.spotline.protocol.message.FileReply;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.transport.ControlConnection;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The registered workers, and the file orders that each has yet to answer. Thread-safe. */
public final class FileWorkers {
    private static final Logger LOG = LoggerFactory.getLogger(FileWorkers.class);
    private static final int MAX_ATTEMPT_COUNT = 3;

    private static final int MAX_ORDERS_PER_WORKER = 16;

    private static final Duration DEFAULT_BASE_TIMEOUT = Duration.ofSeconds(10);
    private static final long MIN_BYTES_PER_SECOND = 10_000_000;

    private record Attempt(Queue<FileReply> replies, long deadlineNanos) {}

    private static final class Worker {
        final ControlConnection<LeaderMessage> connection;
        final Map<Long, Attempt> attemptsByOrderId = new HashMap<>();

        /** A worker that fails at once would otherwise always be the least busy one. */
        boolean hasFailed;

        Worker(ControlConnection<LeaderMessage> connection) {
            this.connection = connection;
        }

        boolean isOverdue(long nowNanos) {
            return attemptsByOrderId.values().stream()
                    .anyMatch(attempt -> nowNanos - attempt.deadlineNanos >= 0);
        }

        boolean isFull() {
            return attemptsByOrderId.size() >= MAX_ORDERS_PER_WORKER;
        }
    }

    private final Map<ControlConnection<LeaderMessage>, Worker> workersByConnection =
            new LinkedHashMap<>();
    private final Duration baseTimeout;

    public FileWorkers() {
        this(DEFAULT_BASE_TIMEOUT);
    }

    FileWorkers(Duration baseTimeout) {
        this.baseTimeout = baseTimeout;
    }

    public synchronized void addWorker(ControlConnection<LeaderMessage> connection) {
        workersByConnection.put(connection, new Worker(connection));
        notifyAll();
    }

    public synchronized void removeWorker(ControlConnection<LeaderMessage> connection) {
        Worker worker = workersByConnection.remove(connection);
        if (worker != null) {
            FileReply loss = FileReply.newBuilder().setError("the worker is lost").build();
            worker.attemptsByOrderId.values().forEach(attempt -> attempt.replies.add(loss));
            notifyAll();
        }
    }

    public synchronized void handleReply(
            ControlConnection<LeaderMessage> connection, FileReply reply) {
        Worker worker = workersByConnection.get(connection);
        Attempt attempt =
                worker == null ? null : worker.attemptsByOrderId.remove(reply.getOrderId());
        if (worker != null && attempt != null) {
            worker.hasFailed = reply.hasError();
            attempt.replies.add(reply);
            notifyAll();
        }
    }

    /**
     * Returns the first reply without an error, or empty if the caller has to do the work. After an
     * error or a timeout another worker gets the order, and a late reply still counts.
     */
    Optional<FileReply> runOrder(FileOrder.Builder order) throws InterruptedIOException {
        Duration timeout = baseTimeout.plusSeconds(order.getLength() / MIN_BYTES_PER_SECOND);
        BlockingQueue<FileReply> replies = new LinkedBlockingQueue<>();
        List<Worker> askedWorkers = new ArrayList<>();
        try {
            while (askedWorkers.size() < MAX_ATTEMPT_COUNT) {
                // Random, because a worker's reply to an earlier tenure must match no order.
                order.setOrderId(ThreadLocalRandom.current().nextLong());
                Worker worker = assignOrder(order.getOrderId(), askedWorkers, replies, timeout);
                if (worker == null) {
                    break;
                }
                askedWorkers.add(worker);
                worker.connection.sendMessage(
                        LeaderMessage.newBuilder().setFileOrder(order).build());
                FileReply reply = replies.poll(timeout.toMillis(), TimeUnit.MILLISECONDS);
                if (reply != null && !reply.hasError()) {
                    return Optional.of(reply);
                }
                LOG.info(
                        "A worker has not processed {}: {}",
                        order.getUri(),
                        reply == null ? "no reply within timeout=" + timeout : reply.getError());
            }
            return Optional.empty();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while a worker reads " + order.getUri());
        }
    }

    /** Waits while all candidates are full. Returns null if there is no candidate. */
    private synchronized @Nullable Worker assignOrder(
            long orderId, List<Worker> askedWorkers, Queue<FileReply> replies, Duration timeout)
            throws InterruptedException {
        while (true) {
            long nowNanos = System.nanoTime();
            Worker worker =
                    workersByConnection.values().stream()
                            .filter(
                                    other ->
                                            !other.isOverdue(nowNanos)
                                                    && !askedWorkers.contains(other))
                            .min(
                                    Comparator.comparing(Worker::isFull)
                                            .thenComparing(other -> other.hasFailed)
                                            .thenComparingInt(
                                                    other -> other.attemptsByOrderId.size()))
                            .orElse(null);
            if (worker == null) {
                return null;
            }
            if (!worker.isFull()) {
                worker.attemptsByOrderId.put(
                        orderId, new Attempt(replies, nowNanos + timeout.toNanos()));
                // Equally busy workers take turns.
                workersByConnection.remove(worker.connection);
                workersByConnection.put(worker.connection, worker);
                return worker;
            }
            wait(baseTimeout.toMillis());
        }
    }
}
