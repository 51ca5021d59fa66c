package io.spotline.scheduler.health;

import io.spotline.protocol.message.LinkProbeResult;
import io.spotline.scheduler.health.LinkFailures.Link;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Simultaneous probes of some links, each in both directions, and the workers' replies. */
final class ProbeRound {
    private final Map<WorkerState, List<WorkerState>> peersByWorker = new LinkedHashMap<>();
    private final Map<WorkerState, LinkProbeResult> resultsByWorker = new HashMap<>();
    private final List<Link> links = new ArrayList<>();
    long deadlineMicros;

    /** Ignores a repeated link, and that of a worker to itself. */
    void addLink(WorkerState first, WorkerState second) {
        if (first != second && !peersByWorker.getOrDefault(first, List.of()).contains(second)) {
            peersByWorker.computeIfAbsent(first, _ -> new ArrayList<>()).add(second);
            peersByWorker.computeIfAbsent(second, _ -> new ArrayList<>()).add(first);
            links.add(new Link(first, second));
        }
    }

    Map<WorkerState, List<WorkerState>> getPeersByWorker() {
        return peersByWorker;
    }

    void addResult(WorkerState worker, LinkProbeResult result) {
        List<WorkerState> peers = peersByWorker.get(worker);
        if (peers != null && peers.size() == result.getBytesPerSecondCount()) {
            resultsByWorker.put(worker, result);
        }
    }

    boolean isFinished(long nowMicros) {
        return nowMicros >= deadlineMicros
                || peersByWorker.keySet().stream()
                        .allMatch(worker -> hasResult(worker) || !worker.isRegistered);
    }

    boolean hasResult(WorkerState worker) {
        return resultsByWorker.containsKey(worker);
    }

    LinkProbeResult getResult(WorkerState worker) {
        return Objects.requireNonNull(resultsByWorker.get(worker));
    }

    /** Returns the links whose ends have both replied, and so were neither paused nor dead. */
    List<Link> listMeasuredLinks() {
        return links.stream()
                .filter(link -> hasResult(link.reader()) && hasResult(link.holder()))
                .toList();
    }

    /** Returns 0 if {@code reader}, which has replied, has received nothing. */
    long getBytesPerSecond(WorkerState reader, WorkerState holder) {
        int peerIndex = Objects.requireNonNull(peersByWorker.get(reader)).indexOf(holder);
        return getResult(reader).getBytesPerSecond(peerIndex);
    }

    /** Returns the rate of the slower direction of a measured link. */
    long getMinBytesPerSecond(Link link) {
        return Math.min(
                getBytesPerSecond(link.reader(), link.holder()),
                getBytesPerSecond(link.holder(), link.reader()));
    }

    boolean isWorking(Link link) {
        return getMinBytesPerSecond(link) > 0;
    }
}
