package io.spotline.scheduler.state;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;

/** The copies to and from one worker. */
public final class CopyEndpoint {
    /** A copy that has not started. Lower ranks start first. */
    public record PlannedCopy(Partition partition, int rank, long sequenceNumber)
            implements Comparable<PlannedCopy> {
        @Override
        public int compareTo(PlannedCopy other) {
            int order =
                    rank != other.rank
                            ? Integer.compare(rank, other.rank)
                            : Integer.compare(other.partition.stage.index, partition.stage.index);
            return order != 0 ? order : Long.compare(sequenceNumber, other.sequenceNumber);
        }
    }

    /** A copy that is being read from {@code source}. */
    public record ActiveCopy(Partition partition, WorkerState source) {}

    public final PriorityQueue<PlannedCopy> queue = new PriorityQueue<>();
    public final Map<Long, ActiveCopy> incomingById = new LinkedHashMap<>();
    public long incomingBytes;

    /** The later of the end of the last incoming copy and the start of the oldest one. */
    public long busySinceMicros;

    public int outgoingCount;
}
