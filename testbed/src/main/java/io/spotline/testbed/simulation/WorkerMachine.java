package io.spotline.testbed.simulation;

import io.spotline.protocol.message.NetworkUsage;
import io.spotline.protocol.message.SlowFetch;
import io.spotline.protocol.message.WorkerEvent;
import java.util.BitSet;

/**
 * One worker's CPU, link and connections. Network work has priority over tasks and uses all cores.
 * Each method that adds traffic returns the seconds until this end has handled it.
 */
final class WorkerMachine {
    /** Multiples of this number are evenly distributed modulo 1, for any fleet size. */
    private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

    /** A new JVM's first fetches and handshakes take this multiple of their CPU time. */
    private static final double COLD_FETCH_FACTOR = 6;

    private static final double SLOW_PEER_SECONDS = 1.2;
    private static final double REPORT_INTERVAL_SECONDS = 2;
    private static final double TIMER_RESOLUTION_SECONDS = 1e-6;

    /** The CPU speed, relative to the fleet's mean. */
    final double speed;

    private final SimulatedCluster cluster;
    private final SimulatedWorker worker;
    private final NetworkProfile network;

    /** Converts CPU seconds at both ends together to seconds of this machine. */
    private final double cpuTimeFactor;

    private final SharedResource cpu = new SharedResource();
    private final SharedResource inboundLink = new SharedResource();
    private final SharedResource outboundLink = new SharedResource();
    private final SharedResource inboundCopyLimit = new SharedResource();
    private final SharedResource outboundCopyLimit = new SharedResource();
    private final BitSet connectedWorkerIds = new BitSet();
    private double remainingWarmupSeconds;
    private double servedBytes;
    private long servedRequestCount;
    private double servingCpuSeconds;
    private double nextReportSeconds;
    private double nextSlowReportSeconds;

    WorkerMachine(SimulatedCluster cluster, SimulatedWorker worker, double coldStartSeconds) {
        remainingWarmupSeconds = coldStartSeconds;
        this.cluster = cluster;
        this.worker = worker;
        network = cluster.fleet.network();
        speed = network.computeSpeed((0.5 + worker.slotIndex * GOLDEN_RATIO) % 1);
        cpuTimeFactor = 0.5 / (speed * cluster.fleet.slotCount());
        connectedWorkerIds.set((int) worker.workerId);
    }

    /** Returns the task clock, which stops during pauses and while the CPU does network work. */
    double getTaskClockSeconds() {
        return cpu.getIdleSeconds(worker.getResponsiveSeconds());
    }

    /** Runs {@code action} when the task clock reaches {@code dueSeconds}. */
    void scheduleAtTaskClock(double dueSeconds, Runnable action) {
        double delaySeconds =
                Math.max(0, dueSeconds - getTaskClockSeconds())
                        + cpu.getBacklogSeconds(worker.getResponsiveSeconds());
        worker.scheduleAfter(
                delaySeconds,
                () -> {
                    if (dueSeconds - getTaskClockSeconds() > TIMER_RESOLUTION_SECONDS) {
                        scheduleAtTaskClock(dueSeconds, action);
                    } else {
                        action.run();
                    }
                });
    }

    double receiveFetch(double byteCount, int requestCount) {
        return addFetch(inboundLink, byteCount, requestCount);
    }

    double serveFetch(double byteCount, int requestCount) {
        recordServing(
                byteCount, requestCount, network.computeFetchCpuSeconds(byteCount, requestCount));
        double seconds = addFetch(outboundLink, byteCount, requestCount);
        // Real readers send this report. One from the holder has the same effect.
        if (seconds > SLOW_PEER_SECONDS && cluster.clock.getNowSeconds() >= nextSlowReportSeconds) {
            nextSlowReportSeconds = cluster.clock.getNowSeconds() + SLOW_PEER_SECONDS;
            worker.scheduleAfter(
                    SLOW_PEER_SECONDS,
                    () ->
                            worker.reportEvent(
                                    WorkerEvent.newBuilder()
                                            .setSlowFetch(
                                                    SlowFetch.newBuilder()
                                                            .setHolderId(worker.workerId))));
        }
        return seconds;
    }

    /** Returns the seconds until both ends have handled one request to {@code holder}. */
    double fetchFromPeer(SimulatedWorker holder, double byteCount) {
        connectToPeer(holder);
        return worker.health.routeRequest(holder)
                + Math.max(holder.machine.serveFetch(byteCount, 1), receiveFetch(byteCount, 1));
    }

    /**
     * Returns the seconds until both ends have handled one request that carries data to {@code
     * peer}.
     */
    double sendToPeer(SimulatedWorker peer, double byteCount, boolean isBackground) {
        connectToPeer(peer);

        double seconds =
                isBackground
                        ? peer.machine.transferCopy(
                                this,
                                byteCount,
                                network.requestCpuSeconds()
                                        + byteCount * network.copyCpuSecondsPerByte())
                        : Math.max(
                                serveFetch(byteCount, 1), peer.machine.receiveFetch(byteCount, 1));
        return worker.health.routeRequest(peer) + seconds;
    }

    /** Returns the seconds that a thread without a slot needs for {@code cpuSeconds} of work. */
    double addThreadWork(double cpuSeconds) {
        double threadSeconds = cpuSeconds * worker.health.getSlowdownFactor() / speed;
        return Math.max(
                threadSeconds,
                cpu.addFetchWork(
                        worker.getResponsiveSeconds(), threadSeconds / cluster.fleet.slotCount()));
    }

    /** Returns the seconds until both ends have handled the copy. */
    double receiveCopy(SimulatedWorker source, double byteCount, double cpuSeconds) {
        connectToPeer(source);
        return worker.health.routeRequest(source)
                + transferCopy(source.machine, byteCount, cpuSeconds);
    }

    private double transferCopy(WorkerMachine sender, double byteCount, double cpuSeconds) {
        sender.recordServing(byteCount, 1, cpuSeconds);
        return Math.max(
                addCopy(inboundLink, inboundCopyLimit, byteCount, cpuSeconds),
                sender.addCopy(
                        sender.outboundLink, sender.outboundCopyLimit, byteCount, cpuSeconds));
    }

    void connectToPeers(BitSet workerIds) {
        BitSet newWorkerIds = (BitSet) workerIds.clone();
        newWorkerIds.andNot(connectedWorkerIds);
        for (int id = newWorkerIds.nextSetBit(0); id >= 0; id = newWorkerIds.nextSetBit(id + 1)) {
            connectToPeer(cluster.getWorker(id));
        }
    }

    void connectToPeer(SimulatedWorker peer) {
        if (!connectedWorkerIds.get((int) peer.workerId) && peer.isResponsive()) {
            connectedWorkerIds.set((int) peer.workerId);
            addFetchCpuTime(network.connectionCpuSeconds());
            peer.machine.addFetchCpuTime(network.connectionCpuSeconds());
        }
    }

    private double addFetch(SharedResource link, double byteCount, int requestCount) {
        return Math.max(
                link.addFetchWork(
                        worker.getResponsiveSeconds(), byteCount / network.linkBytesPerSecond()),
                addFetchCpuTime(network.computeFetchCpuSeconds(byteCount, requestCount)));
    }

    private double convertCpuSeconds(double cpuSeconds) {
        return cpuSeconds * cpuTimeFactor * worker.health.getSlowdownFactor();
    }

    private double addFetchCpuTime(double cpuSeconds) {
        double seconds = convertCpuSeconds(cpuSeconds);
        double warmupSeconds = Math.min(remainingWarmupSeconds, (COLD_FETCH_FACTOR - 1) * seconds);
        remainingWarmupSeconds -= warmupSeconds;
        return cpu.addFetchWork(worker.getResponsiveSeconds(), seconds + warmupSeconds);
    }

    private double addCopy(
            SharedResource link, SharedResource copyLimit, double byteCount, double cpuSeconds) {
        double nowSeconds = worker.getResponsiveSeconds();
        double transferSeconds =
                Math.max(
                        link.addCopyWork(nowSeconds, byteCount / network.linkBytesPerSecond()),
                        copyLimit.addCopyWork(
                                nowSeconds, byteCount / network.copyBytesPerSecond()));
        return Math.max(
                transferSeconds, cpu.addCopyWork(nowSeconds, convertCpuSeconds(cpuSeconds)));
    }

    /** {@code cpuSeconds} is the time of both ends, which real workers report separately. */
    private void recordServing(double byteCount, int requestCount, double cpuSeconds) {
        servedBytes += byteCount;
        servedRequestCount += requestCount;
        servingCpuSeconds += cpuSeconds;
        if (cluster.clock.getNowSeconds() >= nextReportSeconds && worker.isResponsive()) {
            nextReportSeconds = cluster.clock.getNowSeconds() + REPORT_INTERVAL_SECONDS;
            // The rest still waits for the link.
            double sentFraction =
                    Math.min(
                            1,
                            network.linkBytesPerSecond() * REPORT_INTERVAL_SECONDS / servedBytes);
            worker.reportEvent(
                    WorkerEvent.newBuilder()
                            .setNetworkUsage(
                                    NetworkUsage.newBuilder()
                                            .setByteCount((long) (sentFraction * servedBytes))
                                            .setRequestCount(
                                                    Math.round(sentFraction * servedRequestCount))
                                            .setCpuMicros(
                                                    EventQueue.toMicros(
                                                            sentFraction * servingCpuSeconds))));
            servedBytes = 0;
            servedRequestCount = 0;
            servingCpuSeconds = 0;
        }
    }
}
