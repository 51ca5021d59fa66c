package io.spotline.worker;

import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.CompletedStages;
import io.spotline.protocol.message.FileOrder;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.ProcessCrash;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RevocationNotice;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.message.WorkerMessage;
import io.spotline.protocol.transport.ControlConnection;
import io.spotline.protocol.transport.Inventories;
import io.spotline.protocol.transport.Transport;
import io.spotline.worker.concurrent.LoopWatchdog;
import io.spotline.worker.concurrent.TimeSlices;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.disk.DiskProbe;
import io.spotline.worker.disk.PartitionAdoption;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.disk.ShardStore;
import io.spotline.worker.job.JvmOwnership;
import io.spotline.worker.job.LeakMonitor;
import io.spotline.worker.job.SlotPool;
import io.spotline.worker.job.SpeedMeter;
import io.spotline.worker.job.TaskServices;
import io.spotline.worker.planning.PlannerPool;
import io.spotline.worker.process.Supervisor;
import io.spotline.worker.shuffle.BroadcastRelay;
import io.spotline.worker.shuffle.ChunkServer;
import io.spotline.worker.shuffle.ExternalCpuMeter;
import io.spotline.worker.shuffle.FetchContext;
import io.spotline.worker.shuffle.LinkProber;
import io.spotline.worker.shuffle.MemoryPool;
import io.spotline.worker.shuffle.NetworkMeter;
import io.spotline.worker.shuffle.PartitionServer;
import io.spotline.worker.shuffle.PeerClient;
import io.spotline.worker.shuffle.PeerDownloader;
import io.spotline.worker.shuffle.PeerSettings;
import io.spotline.worker.sidefile.SideFileCache;
import io.spotline.worker.store.FileOrders;
import io.spotline.worker.store.StoreClient;
import io.spotline.worker.stripe.ShardSender;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running worker. Thread-safe. All its threads are daemons. */
public final class Worker implements AutoCloseable {
    /** The logs' last lines are sent when this fraction of a notice remains. */
    private static final int LOG_MARGIN_DIVISOR = 10;

    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
    private static final int SLOTS_PER_SERVER_THREAD = 4;
    private static final Duration LOOP_TIMEOUT = Duration.ofMinutes(1);
    private static final String OUT_OF_MEMORY_CAUSE =
            "an OutOfMemoryError in the worker's own threads";

    private final long startNanos = System.nanoTime();
    private final WorkerConfig config;
    private final Supervisor supervisor;
    private final long workerId;
    private final DataDirectory directory;
    private final Transport controlTransport;
    private final Transport loopTransport;
    private final WorkerLoop loop;
    private final PlannerPool planners;
    private final LeaderSession session;
    private final PartitionStore partitions;
    private final ShardStore shards;
    private final MemoryPool memory;
    private final StoreClient store;
    private final SlotPool slots;
    private final LeakMonitor leaks;
    private final SpeedMeter speedMeter;
    private final LinkProber linkProber;
    private final BroadcastRelay relay = new BroadcastRelay();
    private final NetworkMeter networkMeter = new NetworkMeter();
    private final PartitionServer server;
    private final CommandDispatcher dispatcher;
    private final CountDownLatch stopRequest = new CountDownLatch(1);
    private volatile int port;
    private volatile boolean hasFailed;
    private OptionalLong noticeDeadlineNanos = OptionalLong.empty();
    private @Nullable ProcessCrash unreportedCrash;
    private boolean isClosed;

    private Worker(
            WorkerConfig config, Supervisor supervisor, long workerId, DataDirectory directory)
            throws IOException {
        this.supervisor = supervisor;
        this.config = config;
        this.workerId = workerId;
        this.directory = directory;
        long diskBudgetBytes =
                supervisor
                        .getPredecessor()
                        .map(predecessor -> predecessor.record().getDiskBudgetBytes())
                        .orElse(0L);
        if (diskBudgetBytes == 0) {
            diskBudgetBytes = directory.computeBudgetBytes(config.diskBudgetBytes());
        }
        controlTransport = new Transport(config.credentials(), "worker-control", 1);
        loopTransport = new Transport(config.credentials(), "worker-loop", 1);
        loop = new WorkerLoop(loopTransport.getEventLoops().next(), this::handleFailure);
        planners = new PlannerPool(config.launcher(), loop, directory);
        session =
                new LeaderSession(
                        config,
                        workerId,
                        loop,
                        controlTransport,
                        supervisor.getCrashRecord(),
                        planners,
                        new SessionOwner());
        partitions = new PartitionStore(loop, session, directory, diskBudgetBytes);
        memory = new MemoryPool(config.fetchBudgetBytes());
        store = new StoreClient(loop, session);
        slots =
                new SlotPool(
                        config.slotCount(),
                        config.memoryBudgetBytes(),
                        config.commandMemoryBytes(),
                        supervisor.getCrashRecord());
        leaks = new LeakMonitor(loop, slots, supervisor);
        speedMeter = new SpeedMeter(loop, session, slots);
        shards = new ShardStore(loop, partitions);
        int serverThreadCount = Math.ceilDiv(config.slotCount(), SLOTS_PER_SERVER_THREAD);

        PeerSettings peerSettings =
                new PeerSettings(
                        config.credentials(),
                        config.peerTimeout(),
                        config.slowPeerTimeout(),
                        config.isLoopbackTlsEnabled(),
                        config.zone());
        PeerClient peers = new PeerClient(loop, session, loopTransport, peerSettings);
        linkProber = new LinkProber(loop, session, peers, new DiskProbe(loop, directory));
        ChunkServer chunks = new ChunkServer();
        server =
                new PartitionServer(
                        config.credentials(),
                        serverThreadCount,
                        partitions,
                        shards,
                        chunks,
                        relay,
                        networkMeter,
                        peers);
        FetchContext fetchContext =
                new FetchContext(
                        workerId, loop, directory, partitions, shards, peers, relay, memory);
        dispatcher =
                new CommandDispatcher(
                        new TaskServices(
                                fetchContext,
                                session,
                                store,
                                new SideFileCache(
                                        loop,
                                        session,
                                        directory,
                                        partitions,
                                        chunks,
                                        new PeerDownloader(loop, peers)),
                                slots,
                                leaks,
                                new JvmOwnership(supervisor, leaks, session),
                                supervisor.getCrashRecord(),
                                networkMeter,
                                new ShardSender(fetchContext, networkMeter),
                                session.getLogSender(),
                                config.compression()));
    }

    /** Returns once the partition server listens. The worker finds the leader in the background. */
    public static Worker start(WorkerConfig config) throws IOException {
        return start(config, Supervisor.createAbsent());
    }

    /** Like {@link #start(WorkerConfig)}, for a worker that has its JVM to itself. */
    public static Worker start(WorkerConfig config, Supervisor supervisor) throws IOException {
        return start(config, supervisor, LOOP_TIMEOUT);
    }

    static Worker start(WorkerConfig config, Supervisor supervisor, Duration loopTimeout)
            throws IOException {
        long workerId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
        Worker worker =
                new Worker(
                        config,
                        supervisor,
                        workerId,
                        new DataDirectory(config.dataDirectory(), workerId));
        try {
            worker.startServices(loopTimeout);
        } catch (IOException | RuntimeException e) {
            worker.close();
            throw e;
        }
        return worker;
    }

    private void startServices(Duration loopTimeout) throws IOException {
        supervisor
                .getPredecessor()
                .filter(predecessor -> predecessor.record().getWorkerId() != 0)
                .ifPresent(this::adoptState);
        port =
                server.bindPort(
                        InetSocketAddress.createUnresolved(config.bindHost(), config.port()));
        relay.setLocalPeer(createPeer());
        supervisor.getCrashRecord().beginRecord(workerId, partitions.getBudgetBytes());
        // The only CPU of a machine has short slices by default, and its JVM should start quickly.
        if (config.slotCount() > 1) {
            List.of(
                            controlTransport.getEventLoops(),
                            loopTransport.getEventLoops(),
                            server.getEventLoops())
                    .forEach(TimeSlices::shortenSlices);
        }
        loop.postAction(session::connectCoordinators);
        networkMeter.startReports(loop, session, new ExternalCpuMeter(config.slotCount()));
        shards.startReports(session);
        speedMeter.startSampling();
        LoopWatchdog.watchLoop(
                loop, controlTransport.getEventLoops().next(), loopTimeout, this::handleFailure);
        loop.runBlocking(directory::deleteAbandonedDirectories);
        if (config.cloudProvider() != null) {
            NoticePoller poller =
                    new NoticePoller(
                            config.cloudProvider(),
                            config.metadataUri(),
                            config.noticeDuration(),
                            config.drainsOnRebalance());
            loop.runBlocking(() -> poller.awaitNotice().ifPresent(this::beginDrain));
        }
        LOG.info(
                "Worker {} listens on {}:{} with {} slots",
                Identifiers.formatId(workerId),
                config.bindHost(),
                port,
                config.slotCount());
    }

    private void adoptState(Supervisor.Predecessor predecessor) {
        PartitionAdoption.adoptPartitions(
                directory, predecessor.record().getWorkerId(), partitions);
        session.adoptLeaderState(predecessor.record());
        unreportedCrash = predecessor.crash();
    }

    private Peer createPeer() {
        return Peer.newBuilder()
                .setWorkerId(workerId)
                .setHost(config.advertisedHost())
                .setZone(config.zone())
                .setPort(port)
                .build();
    }

    public long getWorkerId() {
        return workerId;
    }

    /** Returns whether the worker has begun to stop. A drain precedes that. */
    public boolean isStopping() {
        return stopRequest.getCount() == 0;
    }

    WorkerLoop getLoop() {
        return loop;
    }

    /** Reports a revocation notice of the configured duration. Returns at once; idempotent. */
    public void beginDrain() {
        beginDrain(config.noticeDuration());
    }

    private void beginDrain(Duration remainingTime) {
        long deadlineNanos = System.nanoTime() + remainingTime.toNanos();
        loop.postAction(
                () -> {
                    if (noticeDeadlineNanos.isPresent()) {
                        return;
                    }
                    LOG.info("Draining for at most {} ms", remainingTime.toMillis());
                    noticeDeadlineNanos = OptionalLong.of(deadlineNanos);
                    leaks.forbidRestart();
                    session.reportEvent(WorkerEvent.newBuilder().setNotice(createNotice()));
                    loop.scheduleAction(
                            remainingTime.minus(remainingTime.dividedBy(LOG_MARGIN_DIVISOR)),
                            session.getLogSender()::sendAllTails);
                    loop.scheduleAction(remainingTime, () -> requestStop("the notice expired"));
                    stopIfDrainedWithoutLeader();
                });
    }

    private RevocationNotice createNotice() {
        long remainingNanos = noticeDeadlineNanos.orElseThrow() - System.nanoTime();
        // Zero would mean an unknown duration.
        return RevocationNotice.newBuilder()
                .setRemainingMicros(Math.max(1, TimeUnit.NANOSECONDS.toMicros(remainingNanos)))
                .build();
    }

    private void stopIfDrainedWithoutLeader() {
        if (noticeDeadlineNanos.isPresent() && !session.hasLeader() && !dispatcher.hasJobs()) {
            requestStop("there is no job to drain");
        }
    }

    private void handleFailure(Throwable failure) {
        if (isStopping()) {
            LOG.debug("Failure during shutdown", failure);
            return;
        }
        if (failure instanceof OutOfMemoryError) {
            // Job code that fills the heap makes any thread's allocation fail.
            supervisor.restartJvm(OUT_OF_MEMORY_CAUSE, /* areJobsSuspect= */ true);
        }
        hasFailed = true;
        // These two steps allocate nothing, so they also work when the heap is exhausted.
        stopRequest.countDown();
        LOG.error("Stopping after an internal failure", failure);
        requestStop("it failed");
    }

    private void requestStop(String reason) {
        LOG.info("Worker {} stops: {}", Identifiers.formatId(workerId), reason);
        stopRequest.countDown();
        Thread.ofPlatform().daemon().name("worker-stop").start(this::close);
    }

    /**
     * Blocks until the worker has stopped: it was closed, the leader released it, its notice
     * expired, or it failed. The caller then ends the process.
     *
     * @return false if the worker stopped because of a failure, which it has logged
     */
    public boolean awaitTermination() throws InterruptedException {
        stopRequest.await();
        close();
        return !hasFailed;
    }

    /** Stops at once and deletes the worker's files. */
    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        supervisor.getCrashRecord().clearRecord();
        stopRequest.countDown();
        // The leader learns of the loss first, and never of the failures that the shutdown causes.
        controlTransport.close();
        loop.postAction(dispatcher::endAllJobs);
        planners.close();
        server.close();
        loopTransport.close();
        slots.close();
        loop.close();
        store.close();
        partitions.close();
        memory.releaseEmptySlabs();
        directory.close();
    }

    private final class SessionOwner implements LeaderSession.Owner {
        @Override
        public void handleEpochRegression() {
            // The worker's partitions and jobs belong to a history that these coordinators lack.
            String reason =
                    "the coordinators have an earlier leader epoch than this worker has seen, so their cluster was restored or created again";
            supervisor.restartJvmWithoutState(reason);
            hasFailed = true;
            requestStop(reason + "; start the worker again");
        }

        @Override
        public Registration.Builder createRegistration(List<CompletedStages> completedStages) {
            Registration.Builder registration =
                    Registration.newBuilder()
                            .setPeer(createPeer())
                            .setMachineId(
                                    Objects.requireNonNullElse(
                                            config.machineId(),
                                            config.advertisedHost()
                                                    + ":"
                                                    + config.dataDirectory().toAbsolutePath()))
                            .setPool(config.pool())
                            .setHasPlanner(config.launcher() != null)
                            .setLaunchMicros(TimeUnit.MICROSECONDS.convert(config.launchDuration()))
                            .setSlotCount(config.slotCount())
                            .setCommandMemoryBytes(config.commandMemoryBytes())
                            .setDiskBudgetBytes(partitions.getBudgetBytes())
                            .setUptimeMicros(
                                    TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
            if (noticeDeadlineNanos.isPresent()) {
                registration.setNotice(createNotice());
            }
            if (unreportedCrash != null) {
                registration.setCrash(unreportedCrash);
            }
            deleteExcessPartitions(completedStages);

            dispatcher.describeState(registration, completedStages);
            return registration;
        }

        /** The leader rebuilds them. An oversized registration would be repeated without end. */
        private void deleteExcessPartitions(List<CompletedStages> completedStages) {
            List<PartitionId> excessIds =
                    Inventories.listExcessPartitions(partitions.listPartitions(), completedStages)
                            .stream()
                            .map(info -> PartitionId.fromKey(info.getKey()))
                            .toList();
            if (!excessIds.isEmpty()) {
                LOG.warn(
                        "Deleting {} partitions that do not fit in a registration",
                        excessIds.size());
                partitions.deletePartitions(excessIds);
            }
        }

        @Override
        public void handleRegistrationSent() {
            speedMeter.resetReports();
            dispatcher.repeatFailures();
            if (!store.isReachable()) {
                session.reportEvent(WorkerEvent.newBuilder().setStoreReachable(false));
            }
        }

        @Override
        public void handleCommands(LeaderMessage message) {
            unreportedCrash = null;
            dispatcher.applyCommands(message);
            if (message.getProbeSpeed()) {
                speedMeter.startProbe();
            }
            message.getLinkProbesList().forEach(linkProber::startProbe);
            if (message.getReleased()) {
                requestStop("the leader released it");
            }
        }

        @Override
        public void startFileOrder(ControlConnection<WorkerMessage> connection, FileOrder order) {
            loop.runBlocking(
                    () -> FileOrders.runOrder(store, order),
                    reply ->
                            connection.sendMessage(
                                    WorkerMessage.newBuilder().setFileReply(reply).build()));
        }

        @Override
        public void handleLeaderLoss() {
            stopIfDrainedWithoutLeader();
        }
    }
}
