package io.spotline.cli.cluster;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.coordinator.Coordinator;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.ClusterStatus;
import io.spotline.protocol.message.CoordinatorStatus;
import io.spotline.protocol.security.ClientCredentials;
import io.spotline.protocol.security.Credentials;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.s3.S3Config;
import io.spotline.testbed.trace.Trace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A store, coordinators and workers as separate processes of this machine.
 *
 * <p>Processes are named {@code store}, {@code coordinator-<index>} and {@code worker-<slot>}, and
 * each has the disk {@code disks/<name>}.
 */
public final class LocalCluster implements AutoCloseable {
    /** The bucket of the cluster's own store. */
    public static final String BUCKET_NAME = "spotline";

    public static final String STORE_NAME = "store";

    static final String AUTOSCALER_NAME = "autoscaler";

    private static final String WORKER_PREFIX = "worker-";
    private static final String ON_DEMAND_PREFIX = WORKER_PREFIX + "on-demand-";
    private static final String COORDINATOR_PREFIX = "coordinator-";

    private final Path directory;
    private final ClusterDescriptor descriptor;
    private final ProcessTable processes;
    private final ClusterDisks disks;
    private final ProcessLauncher launcher;
    private final SpotMarket market;
    private final @Nullable Reaper reaper;
    private @Nullable Path keptLogDirectory;
    private final List<CloseListener> closeListeners = new ArrayList<>();
    private boolean closed;

    private LocalCluster(Path directory, ClusterDescriptor descriptor, @Nullable Reaper reaper)
            throws IOException {
        this.directory = directory;
        this.descriptor = descriptor;
        this.reaper = reaper;
        processes = new ProcessTable(directory, reaper);
        disks = new ClusterDisks(directory);
        launcher = new ProcessLauncher(descriptor, disks, processes);
        market = new SpotMarket(directory);
    }

    /**
     * Starts a cluster in a new directory under {@code parentDirectory}. Its processes and files
     * are removed by {@link #close}, or else when this process ends in any way.
     */
    public static LocalCluster startTemporaryCluster(Path parentDirectory, ClusterConfig config)
            throws IOException, InterruptedException {
        LocalCluster cluster = createTemporaryCluster(parentDirectory, config);
        try {
            cluster.startProcesses(config);
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Like {@link #startTemporaryCluster}, but {@link #startProcesses} is left to the caller. */
    public static LocalCluster createTemporaryCluster(Path parentDirectory, ClusterConfig config)
            throws IOException {
        Path directory =
                Files.createTempDirectory(Files.createDirectories(parentDirectory), "spotline-")
                        .toAbsolutePath();
        Reaper reaper = new Reaper(directory);
        LocalCluster cluster = createCluster(directory, config, null, reaper);
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
        return cluster;
    }

    /**
     * Starts a cluster that outlives this process. If {@code directory} holds a stopped cluster,
     * its jobs and store are kept. The caller holds the {@link ClusterLock}.
     */
    public static LocalCluster startPersistentCluster(Path directory, ClusterConfig config)
            throws IOException, InterruptedException {
        ClusterDescriptor previous = null;
        List<String> previousOptions = SavedOptions.readOptions(directory);
        if (isClusterDirectory(directory)) {
            LocalCluster stoppedCluster = attachCluster(directory);
            if (!stoppedCluster.processes.listRunningNames().isEmpty()) {
                throw new CommandException(
                        ExitCode.REFUSED,
                        "the cluster in %s is running; stop it with 'spotline cluster down'"
                                .formatted(directory));
            }
            stoppedCluster.stopProcesses();
            previous = stoppedCluster.descriptor;
            if (config.remoteGroup == null) {
                new ClusterEraser(stoppedCluster, previous).registerCopy();
            }
        }
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        LocalCluster cluster = createCluster(directory.toRealPath(), config, previous, null);
        try {
            // The options of a failed start are not kept.
            SavedOptions.writeOptions(directory, previousOptions);
            cluster.startProcesses(config);
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException e) {
            cluster.stopProcesses();
            throw e;
        }
    }

    /** Returns the cluster in {@code directory}, running or not. Closing it has no effect. */
    public static LocalCluster attachCluster(Path directory) throws IOException {
        if (!isClusterDirectory(directory)) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    ("no cluster in %s; start one with 'spotline cluster up', or pass"
                                    + " --coordinators and --credentials")
                            .formatted(directory));
        }
        return new LocalCluster(
                directory.toRealPath(), ClusterDescriptor.readDescriptor(directory), null);
    }

    /** Does the reflection of the first {@link #attachCluster} in advance. */
    public static void initializeDescriptorParser() {
        ClusterDescriptor.initializeParser();
    }

    public static boolean isClusterDirectory(Path directory) {
        return Files.exists(directory.resolve(ClusterDescriptor.FILE_NAME));
    }

    public static String getWorkerName(int slot) {
        return WORKER_PREFIX + slot;
    }

    static String getOnDemandWorkerName(int index) {
        return ON_DEMAND_PREFIX + index;
    }

    static String getPoolName(int slot) {
        return Integer.toString(slot % Trace.POOL_COUNT);
    }

    private static boolean isWorkerName(String name) {
        return name.startsWith(WORKER_PREFIX);
    }

    public static String getCoordinatorName(int coordinatorIndex) {
        return COORDINATOR_PREFIX + coordinatorIndex;
    }

    static boolean isCoordinatorName(String name) {
        return name.startsWith(COORDINATOR_PREFIX);
    }

    private static LocalCluster createCluster(
            Path directory,
            ClusterConfig config,
            @Nullable ClusterDescriptor previous,
            @Nullable Reaper reaper)
            throws IOException {
        config.divideDiskBudget(Files.getFileStore(directory).getUsableSpace());
        ClusterDescriptor descriptor =
                ClusterDescriptor.createDescriptor(directory, config, previous);
        descriptor.writeDescriptor(directory);
        Path credentialsDirectory = Path.of(descriptor.credentialsDirectory());
        if (config.remoteGroup == null && !Files.exists(credentialsDirectory)) {
            Credentials.createBundle(credentialsDirectory);
        }
        LocalCluster cluster = new LocalCluster(directory, descriptor, reaper);
        Files.createDirectories(cluster.disks.getTemporaryDirectory());
        return cluster;
    }

    /** Starts all processes and, unless the group is remote, waits until they have joined it. */
    public void startProcesses(ClusterConfig config) throws IOException, InterruptedException {
        startServers(config);
        startWorkers(config);
    }

    /** The first half of {@link #startProcesses}: all but the workers, without waiting. */
    public void startServers(ClusterConfig config) throws IOException {
        if (config.hasDriver) {
            market.createMarket();
        }
        if (descriptor.localStore() != null) {
            startStore();
        }
        for (int coordinatorIndex : descriptor.localCoordinatorIndexes()) {
            startCoordinator(coordinatorIndex);
        }
    }

    /** The second half of {@link #startProcesses}, which waits until all processes have joined. */
    public void startWorkers(ClusterConfig config) throws IOException, InterruptedException {
        for (int index = 0; index < config.workerCount; index++) {
            startWorker(config.firstSlot + index);
        }
        if (config.remoteGroup == null) {
            StartupProbe.awaitStart(this, config.workerCount);
        }
    }

    public void startStore() throws IOException {
        launcher.startStore();
    }

    public void startCoordinator(int coordinatorIndex) throws IOException {
        launcher.startCoordinator(coordinatorIndex);
    }

    public void startWorker(int slot) throws IOException {
        startWorker(getWorkerName(slot), getPoolName(slot), slot);
    }

    void startWorker(String name, String pool, int slot) throws IOException {
        launcher.startWorker(name, pool, slot, market.hasDriver());
    }

    SpotMarket getMarket() {
        return market;
    }

    public void startAutoscaler(int maxOnDemandCount) throws IOException {
        launcher.startAutoscaler(directory, maxOnDemandCount);
    }

    /** Kills the processes together. Their disks vanish at once and are freed in the background. */
    public void revokeProcesses(List<String> names) throws IOException, InterruptedException {
        processes.killProcesses(names);
        for (String name : names) {
            disks.discardDisk(name);
        }
    }

    /** Kills all processes and deletes the workers' disks; replicated state stays. */
    public void stopProcesses() throws IOException, InterruptedException {
        // Otherwise it could start a worker while the others are being killed.
        processes.killProcesses(List.of(AUTOSCALER_NAME));
        List<String> names = processes.listNames();
        processes.killProcesses(names);
        processes.removeExitedProcesses();
        for (String name : names) {
            if (isWorkerName(name)) {
                LocalFiles.deleteTree(getDiskDirectory(name));
            }
        }
        LocalFiles.deleteTree(disks.getTemporaryDirectory());
        market.deleteMarket();
    }

    /**
     * Kills all processes and deletes all state, including the cluster's objects in its store and
     * the unpublished parts of its jobs. Other files in the directory stay.
     *
     * @return a description of the data that stays because another cluster may use it
     */
    public Optional<String> deleteCluster() throws IOException, InterruptedException {
        stopProcesses();
        Optional<String> keptData =
                descriptor.localCoordinatorIndexes().isEmpty()
                        ? Optional.empty()
                        : new ClusterEraser(this, descriptor).deleteStoredData();
        for (String name :
                List.of(
                        "disks",
                        "logs",
                        "pids",
                        "credentials",
                        SavedOptions.FILE_NAME,
                        ClusterDescriptor.FILE_NAME)) {
            LocalFiles.deleteTree(directory.resolve(name));
        }
        return keptData;
    }

    /**
     * Returns whether this cluster is stopped while another process listens on one of its ports.
     */
    public boolean isShadowed() throws IOException {
        return processes.listRunningNames().isEmpty()
                && descriptor.hasListener()
                // A concurrent start records each process before that can listen.
                && processes.listRunningNames().isEmpty();
    }

    public ApiClient createClient(Duration retryTimeout) throws IOException {
        return new ApiClient(
                getCoordinatorAddresses(),
                ClientCredentials.loadDirectory(Path.of(descriptor.credentialsDirectory())),
                retryTimeout);
    }

    public Credentials loadCredentials() throws IOException {
        return Credentials.loadBundle(Path.of(descriptor.credentialsDirectory()));
    }

    /** Returns the settings that reach the cluster's own store, or else the standard ones. */
    public S3Config getS3Config() {
        ClusterDescriptor.LocalStore store = descriptor.localStore();
        S3Config config = S3Config.createDefault();
        return store == null ? config : config.withEndpoint(store.getEndpoint(), store.accessKey());
    }

    /** Does what {@code spotline coordinator recover} does, and returns the new group epoch. */
    public int recoverGroup() throws IOException {
        try (ObjectStore store = ObjectStores.createStore(getS3Config())) {
            return Coordinator.recoverGroup(descriptor.storeUri(), store);
        }
    }

    /** Returns the index of the leader in {@link #getCoordinatorAddresses}. */
    public int findLeaderIndex(ApiClient client) throws IOException, InterruptedException {
        ClusterStatus status = client.getClusterStatus();
        for (CoordinatorStatus coordinator : status.getCoordinatorsList()) {
            if (coordinator.getRole().equals("leader")) {
                var address = CoordinatorAddress.parseAddress(coordinator.getApiAddress());
                return getCoordinatorAddresses().indexOf(address);
            }
        }
        throw new IOException("the status from " + status.getLeaderId() + " lists no leader");
    }

    /** Returns the ids of the leader and of the followers that it reaches. */
    public static List<String> listVoterIds(ClusterStatus status) {
        return status.getCoordinatorsList().stream()
                .filter(member -> member.getRole().matches("leader|follower"))
                .map(CoordinatorStatus::getCoordinatorId)
                .toList();
    }

    public List<CoordinatorAddress> getCoordinatorAddresses() {
        return descriptor.coordinatorAddresses();
    }

    List<Integer> getLocalCoordinatorIndexes() {
        return descriptor.localCoordinatorIndexes();
    }

    public String formatCoordinatorAddresses() {
        return descriptor.formatCoordinatorAddresses();
    }

    public StoreLayout getStoreLayout() {
        return new StoreLayout(descriptor.storeUri());
    }

    public ProcessTable getProcesses() {
        return processes;
    }

    public Path getDirectory() {
        return directory;
    }

    public Path getFaultLogFile() {
        return processes.getLogDirectory().resolve("faults.csv");
    }

    /** Returns the number of slots in which a worker was ever started. */
    public int getWorkerSlotCount() throws IOException {
        return (int)
                processes.listNames().stream()
                        .filter(name -> isWorkerName(name) && !name.startsWith(ON_DEMAND_PREFIX))
                        .count();
    }

    public Path getDiskDirectory(String processName) {
        return disks.getDiskDirectory(processName);
    }

    /**
     * Gives the coordinators of this temporary cluster disks in memory, if enough is free. On the
     * workers' disk, each fsync of the Raft log can wait seconds for their writes and deletions.
     * Call it before {@link #startProcesses}.
     */
    public void separateCoordinatorDisks() throws IOException {
        Optional<Path> memoryDirectory = disks.allocateCoordinatorDisksInMemory();
        if (memoryDirectory.isPresent()) {
            deleteOnClose(memoryDirectory.get());
        }
    }

    /** Makes {@link #close} copy the logs to {@code destination}, unless that is null. */
    public synchronized void keepLogs(@Nullable Path destination) throws IOException {
        keptLogDirectory = destination == null ? null : Files.createDirectories(destination);
    }

    /** Cleanup outside the local disk. It also runs after SIGTERM, but not after SIGKILL. */
    public interface CloseListener {
        /** Runs while the cluster's processes are alive. */
        void prepareStop(LocalCluster cluster);

        /** Runs after they have been killed. */
        void handleStop();
    }

    public synchronized void addCloseListener(CloseListener listener) {
        closeListeners.add(listener);
    }

    /** Deletes {@code otherDirectory} together with this temporary cluster. */
    public void deleteOnClose(Path otherDirectory) throws IOException {
        getReaper().addDirectory(otherDirectory);
    }

    /** Like {@link #deleteOnClose}, for the attempts of a job that has no id yet. */
    public void deleteAttemptsOnClose(String localOutputUri) throws IOException {
        getReaper()
                .addAttempts(
                        localOutputUri, StorageUris.getPath(getStoreLayout().getDecisionsUri()));
    }

    private Reaper getReaper() {
        if (reaper == null) {
            throw new IllegalStateException("the cluster in " + directory + " is not temporary");
        }
        return reaper;
    }

    /** Removes the processes and files of a temporary cluster. */
    @Override
    public synchronized void close() {
        if (closed || reaper == null) {
            return;
        }
        closed = true;
        try (reaper) {
            closeListeners.forEach(listener -> listener.prepareStop(this));
            if (keptLogDirectory != null) {
                for (Path log : LocalFiles.listChildren(processes.getLogDirectory())) {
                    Files.copy(
                            log,
                            keptLogDirectory.resolve(log.getFileName()),
                            StandardCopyOption.REPLACE_EXISTING);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        closeListeners.forEach(CloseListener::handleStop);
    }
}
