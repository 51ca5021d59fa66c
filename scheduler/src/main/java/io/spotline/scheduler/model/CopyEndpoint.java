package io.spotline.scheduler.model;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;

/** The copies to and from one worker. */
public final class CopyEndpoint {
    /** A copy that has not started. Lower ranks start first. */
    public record PlannedCopy(
            Partition partition, WorkerState destination, int rank, long sequenceNumber)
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

    /** The copies to this worker that wait in the {@link #outgoingQueue} of a source. */
    public final Set<PlannedCopy> waitingCopies = new LinkedHashSet<>();

    /** An element is obsolete if its destination's {@link #waitingCopies} lacks it. */
    public final PriorityQueue<PlannedCopy> outgoingQueue = new PriorityQueue<>();

    public int outgoingCount;
    public long outgoingBytes;

    /** The size of the copies to this worker that are planned and have not arrived. */
    public long plannedBytes;
}
