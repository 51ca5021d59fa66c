package io.spotline.testbed.simulation;

import io.spotline.protocol.message.CpuSpeed;
import io.spotline.protocol.message.LinkProbe;
import io.spotline.protocol.message.LinkProbeResult;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.PeerUnreachable;
import io.spotline.protocol.message.WorkerEvent;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;

/** One worker's faults of speed, links and store access, and what it reports of them. */
final class SimulatedHealth {
    private static final double BROKEN_LINK_FRACTION = 0.15;
    private static final double LINK_CHANGE_INTERVAL_SECONDS = 30;

    // The times of a real worker with default options.
    private static final double REROUTE_SECONDS = 0.5;
    private static final double ROUTE_LIFETIME_SECONDS = 30;
    private static final double PEER_TIMEOUT_SECONDS = 3;
    private static final double SPEED_REPORT_SECONDS = 1;
    private static final double SPEED_PROBE_SECONDS = 0.15;
    private static final double LINK_PROBE_BYTES = 1 << 20;
    private static final double STORE_PROBE_INTERVAL_SECONDS = 0.5;

    boolean hasStoreAccess = true;

    private final SimulatedCluster cluster;
    private final SimulatedWorker worker;

    /** For each peer with a stalled link, when the route through a forwarder was found. */
    private final Map<SimulatedWorker, Double> routeSecondsByPeer = new HashMap<>();

    private double slowdownFactor = 1;
    private boolean isStoreReportedReachable = true;

    SimulatedHealth(SimulatedCluster cluster, SimulatedWorker worker) {
        this.cluster = cluster;
        this.worker = worker;
    }

    /** Call after each registration. */
    void startReports() {
        worker.scheduleAfter(SPEED_REPORT_SECONDS, () -> reportSpeed(false));
        if (!isStoreReportedReachable) {
            worker.reportEvent(WorkerEvent.newBuilder().setStoreReachable(false));
        } else if (!hasStoreAccess) {
            worker.scheduleAfter(SimulatedStore.FAILURE_DELAY_SECONDS, this::probeStore);
        }
    }

    double getSlowdownFactor() {
        return slowdownFactor;
    }

    /** Applies to the computations and the traffic that start from now on. */
    void setSlowdownFactor(double factor) {
        slowdownFactor = factor;
        worker.scheduleAfter(SPEED_REPORT_SECONDS, () -> reportSpeed(false));
    }

    void startSpeedProbe() {
        worker.scheduleAfter(SPEED_PROBE_SECONDS, () -> reportSpeed(true));
    }

    /** The probe's bytes and connections load the links and the CPUs of both ends. */
    void startLinkProbe(LinkProbe probe) {
        double timeoutSeconds = probe.getTimeoutMicros() / 1e6;
        double byteCount = probe.getMeasuresSpeed() ? LINK_PROBE_BYTES : 1;
        LinkProbeResult.Builder result =
                LinkProbeResult.newBuilder().setProbeId(probe.getProbeId());
        double maxSeconds = 0;
        for (Peer address : probe.getPeersList()) {
            SimulatedWorker peer = cluster.getWorker(address.getWorkerId());
            boolean isReached = worker.canReach(peer) && !isLinkStalled(peer);
            double seconds =
                    isReached ? worker.machine.fetchFromPeer(peer, byteCount) : timeoutSeconds;
            result.addBytesPerSecond(isReached ? (long) Math.ceil(byteCount / seconds) : 0);
            maxSeconds = Math.max(maxSeconds, seconds);
        }
        worker.scheduleAfter(
                Math.min(maxSeconds, timeoutSeconds),
                () -> worker.reportEvent(WorkerEvent.newBuilder().setLinkProbeResult(result)));
    }

    private void reportSpeed(boolean isProbe) {
        worker.reportEvent(
                WorkerEvent.newBuilder()
                        .setCpuSpeed(
                                CpuSpeed.newBuilder()
                                        .setIterationsPerSecond(
                                                worker.machine.speed / slowdownFactor)
                                        .setIsProbe(isProbe)));
    }

    boolean reachesStore() {
        return hasStoreAccess && cluster.store.isReachable();
    }

    void recordStoreResult(boolean isSuccess) {
        if (isStoreReportedReachable != isSuccess) {
            isStoreReportedReachable = isSuccess;
            worker.reportEvent(WorkerEvent.newBuilder().setStoreReachable(isSuccess));
            if (!isSuccess) {
                repeatStoreProbes();
            }
        }
    }

    private void probeStore() {
        recordStoreResult(reachesStore());
    }

    private void repeatStoreProbes() {
        worker.scheduleAfter(
                STORE_PROBE_INTERVAL_SECONDS,
                () -> {
                    if (!isStoreReportedReachable) {
                        probeStore();
                        repeatStoreProbes();
                    }
                });
    }

    void setBrokenLinks(boolean hasBrokenLinks) {
        cluster.brokenLinkWorkerIds.set((int) worker.workerId, hasBrokenLinks);
    }

    /** Returns the time for which stalled links delay concurrent requests to {@code peerIds}. */
    double routeRequests(BitSet peerIds) {
        BitSet suspectIds = (BitSet) cluster.brokenLinkWorkerIds.clone();
        if (suspectIds.get((int) worker.workerId)) {
            suspectIds = peerIds;
        } else {
            suspectIds.and(peerIds);
        }
        return suspectIds.stream()
                .mapToDouble(id -> routeRequest(cluster.getWorker(id)))
                .reduce(0, Math::max);
    }

    /** Returns the time until a request to {@code peer} has a route that works. */
    double routeRequest(SimulatedWorker peer) {
        if (!isLinkStalled(peer)) {
            return 0;
        }
        double nowSeconds = cluster.clock.getNowSeconds();
        Double routeSeconds = routeSecondsByPeer.get(peer);
        if (routeSeconds != null && nowSeconds < routeSeconds + ROUTE_LIFETIME_SECONDS) {
            return Math.max(0, routeSeconds - nowSeconds);
        }
        routeSecondsByPeer.put(peer, nowSeconds + REROUTE_SECONDS);
        PeerUnreachable.Builder report =
                PeerUnreachable.newBuilder()
                        .setWorkerId(peer.workerId)
                        .setFollowsResponse(true)
                        .setIsForwarded(true);
        worker.scheduleAfter(
                PEER_TIMEOUT_SECONDS,
                () -> worker.reportEvent(WorkerEvent.newBuilder().setPeerUnreachable(report)));
        return REROUTE_SECONDS;
    }

    private boolean isLinkStalled(SimulatedWorker peer) {
        BitSet faultyIds = cluster.brokenLinkWorkerIds;
        if (peer == worker
                || !(faultyIds.get((int) worker.workerId) || faultyIds.get((int) peer.workerId))
                || !peer.isResponsive()) {
            return false;
        }
        // Both directions of a link draw the same number.
        long period = (long) (cluster.clock.getNowSeconds() / LINK_CHANGE_INTERVAL_SECONDS);
        long seed =
                (period << 42)
                        + ((long) Math.min(worker.slotIndex, peer.slotIndex) << 21)
                        + Math.max(worker.slotIndex, peer.slotIndex);
        return new SplittableRandom(seed).nextDouble() < BROKEN_LINK_FRACTION;
    }
}
