package io.spotline.coordinator.tenure;

import io.spotline.coordinator.metadata.DecisionLog;
import io.spotline.coordinator.metadata.DecisionLog.NumberedEntry;
import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.metadata.RecordRelocator;
import io.spotline.coordinator.metadata.UnusableStateException;
import io.spotline.coordinator.replication.ClusterClock;
import io.spotline.coordinator.replication.RaftMember;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.protocol.message.StatePosition;
import io.spotline.protocol.message.StoreIdentity;
import io.spotline.protocol.message.TenureStart;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a tenure from the decision log, and then copies committed records to it on request. */
public final class DecisionWriter implements RecordFeed.DecisionFlusher {
    private static final Logger LOG = LoggerFactory.getLogger(DecisionWriter.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);
    private static final Duration DEFERRED_FLUSH_INTERVAL = Duration.ofMillis(500);
    private static final long MAX_LEADER_EPOCH = (1 << 27) - 1;

    @FunctionalInterface
    private interface StoreRequest<T> {
        T sendRequest() throws IOException;
    }

    private final LeaderContext context;
    private final RaftMember member;
    private final MetadataState state;
    private final RecordAppender appender;
    private final DecisionLog log;
    private StoreIdentity storeIdentity = StoreIdentity.getDefaultInstance();
    private final long tenureId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    private NumberedEntry lastEntry = DecisionLog.START;
    private volatile long attemptedNumber;
    private volatile long loggedSequence = -1;
    private volatile Map<Long, JobReport> loggedAccountingByJobId = Map.of();
    private volatile long deferredSequence = -1;
    private volatile boolean isRetrying;
    private CompletableFuture<Boolean> nextFlush = new CompletableFuture<>();
    private CompletableFuture<Boolean> runningFlush = nextFlush;
    private boolean isFlushRequested;

    public DecisionWriter(LeaderContext context, RaftMember member, RecordAppender appender) {
        this.context = context;
        this.member = member;
        this.appender = appender;
        state = member.getState();
        log = new DecisionLog(context.store(), context.layout());
    }

    /**
     * Completes the log, sets {@code clock} and returns the leader epoch. The epoch is in the log
     * before any worker sees it, so it increases across recoveries too. Waits out an outage of the
     * store.
     */
    public long startTenure(LeaderClock clock) throws IOException, InterruptedException {
        TenureStart.Builder start = TenureStart.newBuilder().setTenureId(tenureId);
        NumberedEntry last = retryRequest(() -> readLog(start));
        if (last.entry().getGroupEpoch() > member.getGroup().getGroupEpoch()) {
            throw new FencedException(last.number());
        }
        long leaderEpoch = Math.max(state.getLeaderEpoch(), last.getChanges().getLeaderEpoch()) + 1;
        if (leaderEpoch > MAX_LEADER_EPOCH) {
            throw new UnusableStateException("leaderEpoch=" + leaderEpoch + " is exhausted");
        }
        appender.commitTenureStart(start.setLeaderEpoch(leaderEpoch).build());
        lastEntry = last;
        long requestNanos = appendEntry();
        long replyNanos = System.nanoTime();
        StoreClockReading reading =
                new StoreClockReading(
                        requestNanos, replyNanos, retryRequest(() -> log.readWriteTime(lastEntry)));
        if (last.entry().hasLeaderClockOffset()) {
            ClusterClock clusterClock = context.clusterClock();
            if (start.hasRestoredState()) {
                clusterClock.discardLatestEntry();
            }
            clusterClock.correctOffset(
                    reading.measureOffset(clusterClock::estimateLeaderMicros),
                    last.entry().getLeaderClockOffset(),
                    start.hasRestoredState() && clock.mayAdvanceByStoreClock(state));
        }
        clock.continuePreviousClock(state);
        lastEntry = lastEntry.replaceClockOffset(reading.measureOffset(clock::getNowMicros));
        return leaderEpoch;
    }

    /** Call once the tenure has started. */
    public StoreIdentity getStoreIdentity() {
        return storeIdentity;
    }

    /** Returns the last entry, and adds the log's state to {@code start} if the member lacks it. */
    private NumberedEntry readLog(TenureStart.Builder start) throws IOException {
        context.registry().verifyGroup(member.getGroup());
        storeIdentity = context.registry().readIdentity(member.getGroup());
        NumberedEntry last = log.readLastEntry(state.getDecisionNumberHint());
        if (!state.containsPosition(last.getChanges().getPosition())) {
            // A recovered group, or a quorum with outdated disks.
            LOG.warn("restoring the metadata from decision log entry {}", last.number());
            start.setRestoredState(
                    new RecordRelocator(context.layout())
                            .relocateQueryResults(log.replayEntries(last)));
        }
        return last;
    }

    /** Serves {@link #requestFlush} and runs {@code flushListener} after each entry. */
    public void runWriter(Runnable flushListener) throws IOException, InterruptedException {
        while (true) {
            CompletableFuture<Boolean> flush = takeFlush();
            if (state.getPosition().getSequence() != loggedSequence) {
                appendEntry();
                flushListener.run();
            }
            flush.complete(true);
        }
    }

    /** Returns the {@link System#nanoTime} before the first request. */
    private long appendEntry() throws IOException, InterruptedException {
        // Collected first, so that the entry contains these records or later ones.
        Map<Long, JobReport> accountingByJobId = collectAccounting();
        int groupEpoch = member.getGroup().getGroupEpoch();
        NumberedEntry next =
                attemptedNumber == 0
                        ? DecisionLog.createTakeoverEntry(lastEntry, groupEpoch, state)
                        : DecisionLog.createNextEntry(lastEntry, groupEpoch, state);
        StatePosition position = next.getChanges().getPosition();
        if (position.getTenureId() != tenureId) {
            throw Futures.createTenureEndedException();
        }
        attemptedNumber = next.number();
        long requestNanos = System.nanoTime();
        if (!retryRequest(() -> log.appendEntry(next))) {
            throw new FencedException(next.number());
        }
        lastEntry = next;
        loggedAccountingByJobId = accountingByJobId;
        loggedSequence = position.getSequence();
        appender.setDecisionNumberHint(next.number());
        return requestNanos;
    }

    private Map<Long, JobReport> collectAccounting() {
        Map<Long, JobReport> accountingByJobId = new HashMap<>();
        for (JobMetadata job : state.getJobs()) {
            job.findRecord(RecordCase.JOB_ENDED)
                    .map(MetadataRecord::getJobEnded)
                    .or(
                            () ->
                                    job.findRecord(RecordCase.ACCOUNTING)
                                            .map(MetadataRecord::getAccounting))
                    .ifPresent(report -> accountingByJobId.put(job.getJobId(), report));
        }
        return accountingByJobId;
    }

    /** Returns counters of the job that are in the log, or zeros. */
    public JobReport getLoggedAccounting(long jobId) {
        return loggedAccountingByJobId.getOrDefault(jobId, JobReport.getDefaultInstance());
    }

    private <T> T retryRequest(StoreRequest<T> request) throws IOException, InterruptedException {
        while (true) {
            try {
                T result = request.sendRequest();
                isRetrying = false;
                return result;
            } catch (UnusableStateException e) {
                throw e;
            } catch (IOException e) {
                if (!isRetrying && !Thread.currentThread().isInterrupted()) {
                    LOG.warn("cannot use the decision log; retrying: {}", e.toString());
                }
                isRetrying = true;
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    @Override
    public synchronized void requestFlush() {
        isFlushRequested = true;
        notifyAll();
    }

    /**
     * Has the record with {@code sequence} logged soon. Nothing waits for it, but a recovery keeps
     * only logged times and the partitions that derive from logged records, and waits only for
     * logged workers.
     */
    @Override
    public void requestDeferredFlush(long sequence) {
        deferredSequence = sequence;
    }

    /** Serves {@link #requestDeferredFlush} until the thread is interrupted. */
    public void runDeferredFlushes() throws InterruptedException {
        while (true) {
            Thread.sleep(DEFERRED_FLUSH_INTERVAL);
            if (deferredSequence > loggedSequence) {
                requestFlush();
            }
        }
    }

    /** Returns a future that completes when all records committed so far are in the log. */
    public synchronized CompletableFuture<Boolean> flushAsync() {
        requestFlush();
        return nextFlush.copy();
    }

    /** Returns once the record with {@code sequence} is in the log, however long that takes. */
    public void awaitLogged(long sequence) throws IOException, InterruptedException {
        if (sequence > getLoggedSequence()) {
            Futures.awaitResult(flushAsync());
        }
    }

    private synchronized CompletableFuture<Boolean> takeFlush()
            throws IOException, InterruptedException {
        while (!isFlushRequested) {
            wait();
        }
        if (nextFlush.isDone()) {
            throw Futures.createTenureEndedException();
        }
        isFlushRequested = false;
        runningFlush = nextFlush;
        nextFlush = new CompletableFuture<>();
        return runningFlush;
    }

    @Override
    public long getLoggedSequence() {
        return loggedSequence;
    }

    boolean usesDirectoryStore() {
        return !StorageUris.isS3Uri(context.layout().storeUri());
    }

    /** Returns whether the writer is retrying a failed request. */
    boolean isRetrying() {
        return isRetrying;
    }

    /**
     * Checks that the store replies, and throws {@link FencedException} if the log has moved on.
     */
    public void probeLog() throws IOException {
        context.registry().verifyIdentity();
        long number = attemptedNumber;
        if (log.containsEntry(number + 1) && number > 0 && number == attemptedNumber) {
            throw new FencedException(number + 1);
        }
    }

    /** Fails the pending and all later flushes. */
    public synchronized void close() {
        runningFlush.completeExceptionally(Futures.createTenureEndedException());
        nextFlush.completeExceptionally(Futures.createTenureEndedException());
    }
}
