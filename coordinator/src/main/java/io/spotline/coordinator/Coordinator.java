package io.spotline.coordinator;

import io.spotline.coordinator.leader.LeaderService;
import io.spotline.coordinator.leader.LeadershipMonitor;
import io.spotline.coordinator.leader.PeerReleases;
import io.spotline.coordinator.leader.WorkerEndpoint;
import io.spotline.coordinator.metadata.ClusterStore;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.replication.ClusterClock;
import io.spotline.coordinator.replication.DataDirectory;
import io.spotline.coordinator.replication.GroupRegistry;
import io.spotline.coordinator.replication.LeaderLease;
import io.spotline.coordinator.replication.LeaderWatcher;
import io.spotline.coordinator.replication.MemberSupervisor;
import io.spotline.coordinator.replication.PeerHttpClient;
import io.spotline.coordinator.replication.RaftMember;
import io.spotline.coordinator.replication.RaftSettings;
import io.spotline.coordinator.rest.CoordinatorView;
import io.spotline.coordinator.rest.RestServer;
import io.spotline.coordinator.submission.JarRepository;
import io.spotline.coordinator.submission.SubmissionPlanner;
import io.spotline.coordinator.tenure.LeaderContext;
import io.spotline.coordinator.tenure.LeaderHandover;
import io.spotline.coordinator.tenure.SchedulerFailures;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.ClusterStatus;
import io.spotline.protocol.message.ConnectionCounts;
import io.spotline.protocol.message.CoordinatorStatus;
import io.spotline.protocol.security.Credentials;
import io.spotline.protocol.transport.ControlServer;
import io.spotline.protocol.transport.ControlTimeouts;
import io.spotline.protocol.transport.Transport;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of the coordinator group. */
public final class Coordinator implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
    private static final Duration MAX_HEARTBEAT_INTERVAL = Duration.ofMillis(500);
    private static final Duration THREAD_STOP_TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_NETWORK_THREAD_COUNT = 4;

    @FunctionalInterface
    private interface Loop {
        void runLoop() throws IOException, InterruptedException;
    }

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final CompletableFuture<Boolean> termination = new CompletableFuture<>();

    private Coordinator() {}

    /** Binds the API and worker ports and returns; the member joins its group in the background. */
    public static Coordinator start(CoordinatorConfig config) throws IOException {
        return start(config, ObjectStores.createDefault());
    }

    /** Like {@link #start(CoordinatorConfig)}, with a store client that the coordinator closes. */
    public static Coordinator start(CoordinatorConfig config, ObjectStore store)
            throws IOException {
        return start(config, CoordinatorEnvironment.createDefault(store));
    }

    static Coordinator start(CoordinatorConfig config, CoordinatorEnvironment environment)
            throws IOException {
        Coordinator coordinator = new Coordinator();
        try {
            coordinator.startComponents(config, environment);
            return coordinator;
        } catch (IOException | RuntimeException e) {
            coordinator.close();
            throw e;
        }
    }

    /**
     * Fences the group that uses {@code storeUri} and returns the new group epoch. The running
     * coordinators, and those that start later, form a new group from the decision log alone.
     */
    public static int recoverGroup(String storeUri) throws IOException {
        try (ObjectStore store = ObjectStores.createDefault()) {
            return recoverGroup(storeUri, store);
        }
    }

    /** Like {@link #recoverGroup(String)}, with the caller's store client. */
    public static int recoverGroup(String storeUri, ObjectStore store) throws IOException {
        StoreLayout layout = createLayout(storeUri);
        return new GroupRegistry(new ClusterStore(store, layout), layout).recoverGroup();
    }

    private static StoreLayout createLayout(String storeUri) {
        return new StoreLayout(StorageUris.resolveUri(storeUri, Path.of("").toAbsolutePath()));
    }

    private synchronized void startComponents(
            CoordinatorConfig config, CoordinatorEnvironment environment) throws IOException {
        addResource(environment.store());
        Credentials credentials = Credentials.loadBundle(config.credentialsPath());
        StoreLayout layout = createLayout(config.storeUri());
        ClusterStore store = new ClusterStore(environment.store(), layout);
        GroupRegistry registry = new GroupRegistry(store, layout);
        DataDirectory dataDirectory = addResource(new DataDirectory(config.dataDirectory()));
        ClusterClock clock = new ClusterClock(environment.systemClock(), dataDirectory);
        PeerHttpClient peerClient = addResource(new PeerHttpClient(credentials));
        JarRepository jars =
                new JarRepository(store, layout, dataDirectory.createTemporaryDirectory());
        LeadershipMonitor leadership =
                new LeadershipMonitor(
                        new LeaderContext(
                                store,
                                layout,
                                registry,
                                new SubmissionPlanner(store, layout, jars),
                                environment.schedulerFactory(),
                                config.minWorkerCount(),
                                config.workerTimeout(),
                                config.autoscaling(),
                                config.webhook(),
                                environment.cleanupDelays(),
                                environment.collectionInterval(),
                                clock,
                                new LeaderHandover(peerClient),
                                new SchedulerFailures()));
        RaftSettings raftSettings =
                new RaftSettings(
                        config.address(),
                        credentials,
                        config.electionTimeout(),
                        environment.snapshotInterval());
        MemberSupervisor supervisor =
                new MemberSupervisor(
                        raftSettings,
                        config.groupAddresses(),
                        dataDirectory,
                        registry,
                        new LeaderLease(store, layout, config.electionTimeout(), System::nanoTime),
                        clock,
                        peerClient,
                        environment.mounts(),
                        leadership::signalChange);
        PeerReleases releases = new PeerReleases();
        WorkerEndpoint workerEndpoint =
                new WorkerEndpoint(() -> findOtherLeader(supervisor, config.address()), releases);
        CoordinatorView view =
                new View(
                        config.address(),
                        supervisor,
                        leadership,
                        registry,
                        releases,
                        workerEndpoint);
        addResource(new RestServer(config.address(), credentials, view, jars));
        startWorkerServer(config, credentials, workerEndpoint, supervisor);
        startLoop(
                "leadership",
                () -> leadership.monitorLeadership(supervisor, workerEndpoint),
                leadership::requestStop);
        startLoop("membership", supervisor::superviseMember, supervisor::requestStop);
    }

    private void startWorkerServer(
            CoordinatorConfig config,
            Credentials credentials,
            WorkerEndpoint workerEndpoint,
            MemberSupervisor supervisor)
            throws IOException {
        int threadCount =
                Math.clamp(
                        Runtime.getRuntime().availableProcessors() / 2,
                        1,
                        MAX_NETWORK_THREAD_COUNT);
        Transport transport =
                addResource(new Transport(credentials, "worker-endpoint", threadCount));
        Duration heartbeatInterval =
                Collections.min(
                        List.of(MAX_HEARTBEAT_INTERVAL, config.workerTimeout().dividedBy(4)));
        ControlTimeouts timeouts = new ControlTimeouts(heartbeatInterval, config.workerTimeout());
        addResource(
                ControlServer.start(
                        transport,
                        new InetSocketAddress(
                                config.address().host(), config.address().getWorkerPort()),
                        timeouts,
                        workerEndpoint));
        new LeaderWatcher(supervisor::findMember)
                .start(
                        transport,
                        timeouts,
                        config.address(),
                        config.groupAddresses().stream()
                                .filter(address -> !address.equals(config.address()))
                                .toList());
    }

    private void startLoop(String name, Loop loop, Runnable stopRequest) {
        Thread thread = Thread.ofPlatform().daemon().name(name).start(() -> runLoop(loop));
        addResource(
                () -> {
                    stopRequest.run();
                    // Only a thread that is blocked in a remote call needs the interrupt.
                    if (!thread.join(THREAD_STOP_TIMEOUT)) {
                        thread.interrupt();
                        thread.join();
                    }
                });
    }

    private void runLoop(Loop loop) {
        try {
            loop.runLoop();
        } catch (InterruptedException e) {
            LOG.debug("the coordinator is closing", e);
        } catch (IOException | RuntimeException | Error e) {
            if (termination.completeExceptionally(e)) {
                LOG.error("the coordinator stops: {}", e.toString());
                Thread.ofPlatform().name("coordinator-close").start(this::close);
            }
        }
    }

    private synchronized <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }

    /** Blocks until this coordinator is closed, and throws the error that stopped it, if any. */
    public void awaitTermination() throws IOException, InterruptedException {
        try {
            termination.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        }
    }

    @Override
    public synchronized void close() {
        termination.complete(true);
        while (!resources.isEmpty()) {
            try {
                resources.pop().close();
            } catch (Exception e) {
                LOG.warn("cannot close a component of the coordinator", e);
            }
        }
    }

    private static Optional<CoordinatorAddress> findOtherLeader(
            MemberSupervisor supervisor, CoordinatorAddress address) {
        return supervisor
                .findMember()
                .flatMap(RaftMember::findLeaderAddress)
                .filter(leader -> !leader.equals(address));
    }

    private record View(
            CoordinatorAddress address,
            MemberSupervisor supervisor,
            LeadershipMonitor leadership,
            GroupRegistry registry,
            PeerReleases releases,
            WorkerEndpoint workerEndpoint)
            implements CoordinatorView {
        @Override
        public Optional<LeaderService> findLeaderService() {
            return leadership.findService();
        }

        @Override
        public Optional<CoordinatorAddress> findOtherLeader() {
            return Coordinator.findOtherLeader(supervisor, address);
        }

        @Override
        public Optional<MetadataState> findLocalState() {
            return supervisor.findMember().map(RaftMember::getState);
        }

        @Override
        public ConnectionCounts countConnections() {
            return ConnectionCounts.newBuilder()
                    .setWorkerCount(workerEndpoint.countConnectedWorkers())
                    .setIsInMinority(
                            supervisor.findMember().filter(RaftMember::isInMinority).isPresent())
                    .build();
        }

        @Override
        public CoordinatorStatus getStatus() {
            Optional<RaftMember> member = supervisor.findMember();
            return supervisor
                    .createStatus()
                    .setCoordinatorId(member.map(RaftMember::getMemberId).orElse(""))
                    .setApiAddress(address.toString())
                    .setRole(getRole(member))
                    .build();
        }

        @Override
        public ClusterStatus addReleases(ClusterStatus status) {
            return releases.addReleases(status);
        }

        @Override
        public void probeStore() throws IOException {
            registry.probeStore();
        }

        private String getRole(Optional<RaftMember> member) {
            if (member.filter(RaftMember::hasJoined).isEmpty()) {
                return "joining";
            }
            if (!supervisor.isHealthy()) {
                return "unhealthy";
            }
            if (findLeaderService().isPresent()) {
                return "leader";
            }
            // A restarted member counts toward the quorum only once it is in touch with a leader.
            return member.orElseThrow().hasProgressed() ? "follower" : "joining";
        }
    }
}
