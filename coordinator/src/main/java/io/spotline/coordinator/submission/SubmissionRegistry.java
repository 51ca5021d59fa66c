package io.spotline.coordinator.submission;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.EvictingQueue;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Orders the requests that share a submission id, and its withdrawal, within one tenure. A request
 * that an earlier leader has received can no longer commit. Thread-safe.
 */
public final class SubmissionRegistry {
    /** A withdrawal must outlast only the requests that are still in transit. */
    private static final int MAX_WITHDRAWAL_COUNT = 20_000;

    @FunctionalInterface
    public interface Step<T> {
        T runStep() throws IOException, InterruptedException;
    }

    private record Key(String owner, String submissionId) {}

    /** The state that the repetitions of one request share. */
    public static final class Entry {
        private final String submissionId;
        private final Lock requestLock = new ReentrantLock();
        private final Lock commitLock = new ReentrantLock();
        private volatile boolean isWithdrawn;

        private Entry(String submissionId) {
            this.submissionId = submissionId;
        }

        public String getSubmissionId() {
            return submissionId;
        }

        /** A repetition waits for the earlier request, instead of listing the inputs again. */
        public <T> T runRequest(Step<T> request) throws IOException, InterruptedException {
            return runLocked(requestLock, request);
        }

        /** Runs {@code commit} before the withdrawal returns, or never. */
        public <T> T runCommit(Step<T> commit) throws IOException, InterruptedException {
            return runLocked(
                    commitLock,
                    () -> {
                        checkNotWithdrawn();
                        return commit.runStep();
                    });
        }

        public void checkNotWithdrawn() throws RequestRefusedException {
            if (isWithdrawn) {
                throw ErrorCode.SUBMISSION_WITHDRAWN.createException(
                        "the client has withdrawn submission_id=" + submissionId);
            }
        }
    }

    private final LoadingCache<Key, Entry> entries =
            CacheBuilder.newBuilder()
                    .weakValues()
                    .build(CacheLoader.from(key -> new Entry(key.submissionId())));

    // These references keep the entries in the cache.
    private final Queue<Entry> withdrawnEntries = EvictingQueue.create(MAX_WITHDRAWAL_COUNT);

    /** Each request with an empty {@code submissionId} has an entry of its own. */
    public Entry getEntry(String owner, String submissionId) throws RequestRefusedException {
        SizeLimits.checkLimit(
                "the length of submission_id", submissionId.length(), SizeLimits.MAX_NAME_LENGTH);
        return submissionId.isEmpty()
                ? new Entry(submissionId)
                : entries.getUnchecked(new Key(owner, submissionId));
    }

    /** Returns once no commit of the submission is in progress, and none can start. */
    public void withdrawSubmission(String owner, String submissionId)
            throws IOException, InterruptedException {
        Entry entry = getEntry(owner, submissionId);
        synchronized (withdrawnEntries) {
            if (!entry.isWithdrawn) {
                entry.isWithdrawn = true;
                withdrawnEntries.add(entry);
            }
        }
        runLocked(entry.commitLock, () -> entry);
    }

    private static <T> T runLocked(Lock lock, Step<T> step)
            throws IOException, InterruptedException {
        lock.lockInterruptibly();
        try {
            return step.runStep();
        } finally {
            lock.unlock();
        }
    }
}
