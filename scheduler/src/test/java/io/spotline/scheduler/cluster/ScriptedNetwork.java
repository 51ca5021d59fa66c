package io.spotline.scheduler.cluster;

import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LinkProbe;
import io.spotline.protocol.message.LinkProbeResult;
import io.spotline.protocol.message.PeerUnreachable;
import io.spotline.protocol.message.WorkerEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.ToLongBiFunction;

/** Answers the link probes of a {@link ScriptedCluster}, and records its quarantines. */
final class ScriptedNetwork {
    static final long FAST_BYTES_PER_SECOND = 50_000_000;
    private static final long STEP_MICROS = 100_000;

    private record Reply(long workerId, long dueMicros, LinkProbeResult result) {}

    /** From the reader's and the holder's id. */
    ToLongBiFunction<Long, Long> bytesPerSecond = (_, _) -> FAST_BYTES_PER_SECOND;

    LongPredicate isSilent = _ -> false;
    long totalBytesPerSecond;
    int probedLinkCount;

    /** The workers that were quarantined after any step. */
    final Set<Long> everQuarantinedIds = new HashSet<>();

    private final ScriptedCluster cluster;
    private final Map<Long, Integer> messageCountsByWorkerId = new HashMap<>();
    private final List<Reply> replies = new ArrayList<>();
    private long nowMicros;

    ScriptedNetwork(ScriptedCluster cluster) {
        this.cluster = cluster;
    }

    Set<Long> listQuarantinedIds() {
        Set<Long> workerIds = new TreeSet<>();
        cluster.createWorkerStatuses().stream()
                .filter(status -> !status.getQuarantineReason().isEmpty())
                .forEach(status -> workerIds.add(Long.parseUnsignedLong(status.getWorkerId(), 16)));
        return workerIds;
    }

    void reportFailure(long readerId, long holderId) {
        cluster.reportEvent(
                readerId,
                WorkerEvent.newBuilder()
                        .setPeerUnreachable(PeerUnreachable.newBuilder().setWorkerId(holderId)));
    }

    void advanceSeconds(int seconds) {
        for (long micros = 0; micros < seconds * 1_000_000L; micros += STEP_MICROS) {
            cluster.advanceTime(STEP_MICROS);
            nowMicros += STEP_MICROS;
            cluster.messagesByWorkerId.forEach(this::receiveProbes);
            List<Reply> dueReplies =
                    replies.stream().filter(reply -> reply.dueMicros() <= nowMicros).toList();
            replies.removeAll(dueReplies);
            for (Reply reply : dueReplies) {
                cluster.reportEvent(
                        reply.workerId(),
                        WorkerEvent.newBuilder().setLinkProbeResult(reply.result()));
            }
            everQuarantinedIds.addAll(listQuarantinedIds());
        }
    }

    private void receiveProbes(long workerId, List<LeaderMessage> messages) {
        int firstIndex = messageCountsByWorkerId.getOrDefault(workerId, 0);
        messageCountsByWorkerId.put(workerId, messages.size());
        if (!isSilent.test(workerId)) {
            messages.subList(firstIndex, messages.size()).stream()
                    .flatMap(message -> message.getLinkProbesList().stream())
                    .forEach(probe -> replies.add(createReply(workerId, probe)));
        }
    }

    private Reply createReply(long workerId, LinkProbe probe) {
        probedLinkCount += probe.getPeersCount();
        List<Long> rates =
                probe.getPeersList().stream()
                        .map(peer -> bytesPerSecond.applyAsLong(workerId, peer.getWorkerId()))
                        .toList();
        boolean isFast = rates.stream().allMatch(rate -> rate == FAST_BYTES_PER_SECOND);
        return new Reply(
                workerId,
                nowMicros + (isFast ? 0 : probe.getTimeoutMicros()),
                LinkProbeResult.newBuilder()
                        .setProbeId(probe.getProbeId())
                        .addAllBytesPerSecond(rates)
                        .setTotalBytesPerSecond(totalBytesPerSecond)
                        .build());
    }
}
