package io.spotline.scheduler.ledger;

import io.spotline.protocol.message.AttemptPage;
import java.util.ArrayList;
import java.util.List;

/** A ring buffer of the latest attempts of all jobs, in the order in which they ended. */
final class AttemptLog {
    private final int capacity;
    private final int pageSize;
    private final List<AttemptRecord> records = new ArrayList<>();
    private int oldestIndex;

    /** Attempts that ended before this time may be missing. */
    private long completeSinceMicros;

    AttemptLog(int capacity, int pageSize) {
        this.capacity = capacity;
        this.pageSize = pageSize;
    }

    void startLog(long nowMicros) {
        completeSinceMicros = nowMicros;
    }

    void addRecord(AttemptRecord record) {
        if (records.size() < capacity) {
            records.add(record);
        } else {
            completeSinceMicros = records.set(oldestIndex, record).changeMicros + 1;
            oldestIndex = (oldestIndex + 1) % capacity;
        }
    }

    private AttemptRecord getRecord(int position) {
        return records.get((oldestIndex + position) % records.size());
    }

    /**
     * Lists the attempts of a job that ended from {@code startMicros} to before {@code endMicros}.
     * A page never ends between two attempts with equal times.
     */
    AttemptPage createPage(long jobId, long startMicros, long endMicros) {
        AttemptPage.Builder page =
                AttemptPage.newBuilder().setCompleteSinceEpochSeconds(completeSinceMicros / 1e6);
        long previousMicros = startMicros;
        for (int position = findPosition(startMicros); position < records.size(); position++) {
            AttemptRecord record = getRecord(position);
            if (record.changeMicros >= endMicros) {
                break;
            }
            if (page.getAttemptsCount() >= pageSize && record.changeMicros > previousMicros) {
                return page.setHasMore(true).setNextEpochSeconds(record.changeMicros / 1e6).build();
            }
            if (record.jobId == jobId) {
                page.addAttempts(record.createReport());
                previousMicros = record.changeMicros;
            }
        }
        return page.setNextEpochSeconds(Math.max(startMicros, endMicros) / 1e6).build();
    }

    /** Returns the position of the first attempt that ended at {@code timeMicros} or later. */
    private int findPosition(long timeMicros) {
        int low = 0;
        int high = records.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getRecord(middle).changeMicros < timeMicros) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
