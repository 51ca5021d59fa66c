package io.spotline.worker;

import com.sun.management.OperatingSystemMXBean;
import io.spotline.format.partition.Compression;
import io.spotline.protocol.security.Credentials;
import io.spotline.protocol.transport.Addresses;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The settings of a worker. {@link Builder} documents them and has their defaults. */
public record WorkerConfig(
        List<InetSocketAddress> coordinatorAddresses,
        Path dataDirectory,
        Credentials credentials,
        String bindHost,
        int port,
        String advertisedHost,
        int slotCount,
        String pool,
        String zone,
        @Nullable String machineId,
        boolean drainsOnRebalance,
        long memoryBudgetBytes,
        long fetchBudgetBytes,
        long commandMemoryBytes,
        long diskBudgetBytes,
        Duration noticeDuration,
        Duration heartbeatInterval,
        Duration leaderTimeout,
        Duration peerTimeout,
        Duration slowPeerTimeout,
        boolean isLoopbackTlsEnabled,
        Compression compression,
        Duration launchDuration,
        @Nullable CloudProvider cloudProvider,
        URI metadataUri,
        @Nullable Path launcher) {

    /** An allowance for a JVM's code, threads and network buffers. */
    public static final long NATIVE_MEMORY_BYTES = 256 << 20;

    public WorkerConfig {
        coordinatorAddresses = List.copyOf(coordinatorAddresses);
        requireAtLeast("the number of coordinatorAddresses", coordinatorAddresses.size(), 1);
        requireAtLeast("slotCount", slotCount, 1);
        if (drainsOnRebalance && cloudProvider != CloudProvider.AWS) {
            throw new IllegalArgumentException("--drain-on-rebalance needs --cloud aws");
        }
        requireAtLeast("memoryBudgetBytes", memoryBudgetBytes, slotCount);
        requireAtLeast("fetchBudgetBytes", fetchBudgetBytes, 0);
        requireAtLeast("commandMemoryBytes", commandMemoryBytes, 0);
        requireAtLeast("diskBudgetBytes", diskBudgetBytes, 0);
        requireAtLeast("noticeDuration in milliseconds", noticeDuration.toMillis(), 0);
        requireAtLeast("peerTimeout in milliseconds", peerTimeout.toMillis(), 1);
        requireAtLeast("slowPeerTimeout in milliseconds", slowPeerTimeout.toMillis(), 1);
        if (advertisedHost.equals("0.0.0.0") || advertisedHost.equals("::")) {
            throw new IllegalArgumentException(
                    "advertisedHost=%s is a wildcard; set it to an address that peers can reach"
                            .formatted(advertisedHost));
        }
    }

    /**
     * Returns each worker's share of the memory that remains on a machine with {@code workerCount}
     * workers, whose heap and fetch budget take {@code jvmBytes} each.
     */
    public static long computeCommandMemoryBytes(int workerCount, long jvmBytes) {
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                        .getTotalMemorySize();
        return Math.max(0, machineBytes / workerCount - jvmBytes - NATIVE_MEMORY_BYTES);
    }

    private static void requireAtLeast(String name, long value, long minimum) {
        if (value < minimum) {
            throw new IllegalArgumentException(
                    "%s is %d, but must be at least %d".formatted(name, value, minimum));
        }
    }

    /** Takes the coordinators' worker endpoints as {@code host:port}. */
    public static Builder createBuilder(
            List<String> coordinatorAddresses, Path dataDirectory, Credentials credentials) {
        return new Builder(coordinatorAddresses, dataDirectory, credentials);
    }

    /** Collects the optional settings. */
    public static final class Builder {
        private final List<String> coordinatorAddresses;
        private final Path dataDirectory;
        private final Credentials credentials;
        private String bindHost = "127.0.0.1";
        private int port;
        private @Nullable String advertisedHost;
        private int slotCount = Runtime.getRuntime().availableProcessors();
        private String pool = "default";
        private String zone = "";
        private @Nullable String machineId;
        private boolean drainsOnRebalance;
        private long memoryBudgetBytes = Runtime.getRuntime().maxMemory() / 2;
        private long fetchBudgetBytes = Runtime.getRuntime().maxMemory() / 4;
        private @Nullable Long commandMemoryBytes;
        private long diskBudgetBytes;
        private Duration noticeDuration = Duration.ofSeconds(30);
        private Duration heartbeatInterval = Duration.ofMillis(200);
        private Duration leaderTimeout = Duration.ofSeconds(3);
        private Duration peerTimeout = Duration.ofSeconds(3);
        private Duration slowPeerTimeout = Duration.ofMillis(200);
        private boolean isLoopbackTlsEnabled;
        private @Nullable Compression compression;
        private Duration launchDuration = Duration.ZERO;
        private @Nullable CloudProvider cloudProvider;
        private @Nullable Path launcher;
        private URI metadataUri = URI.create("http://169.254.169.254");

        private Builder(
                List<String> coordinatorAddresses, Path dataDirectory, Credentials credentials) {
            this.coordinatorAddresses = coordinatorAddresses;
            this.dataDirectory = dataDirectory;
            this.credentials = credentials;
        }

        /** Sets {@code bin/spotline}. Without it, the worker cannot plan submissions. */
        public Builder setLauncher(Path launcher) {
            this.launcher = launcher;
            return this;
        }

        /** Sets the interface of the partition server. The default is loopback. */
        public Builder setBindHost(String bindHost) {
            this.bindHost = bindHost;
            return this;
        }

        /** Sets the port of the partition server. The default, 0, selects a free port. */
        public Builder setPort(int port) {
            this.port = port;
            return this;
        }

        /** Sets the host that peers connect to. The default is the bind host. */
        public Builder setAdvertisedHost(String advertisedHost) {
            this.advertisedHost = advertisedHost;
            return this;
        }

        /** Sets how many tasks compute at once. The default is the processor count. */
        public Builder setSlotCount(int slotCount) {
            this.slotCount = slotCount;
            return this;
        }

        /** Names the group of machines whose revocations are correlated with this one's. */
        public Builder setPool(String pool) {
            this.pool = pool;
            return this;
        }

        /**
         * Sets the availability zone. Traffic with workers of another one is counted and priced.
         */
        public Builder setZone(String zone) {
            this.zone = zone;
            return this;
        }

        /**
         * Sets the id by which a driver knows this machine. The default is the host and data
         * directory.
         */
        public Builder setMachineId(String machineId) {
            this.machineId = machineId;
            return this;
        }

        /**
         * Treats EC2's rebalance recommendation as a notice, which can gain minutes for the drain.
         * Off because the worker then exits although its machine might have lasted: turn it on
         * where a driver replaces it. See journal/fleet-controller.md.
         */
        public Builder setDrainsOnRebalance(boolean drainsOnRebalance) {
            this.drainsOnRebalance = drainsOnRebalance;
            return this;
        }

        /** Sets the heap that all slots together use before they spill. The default is half. */
        public Builder setMemoryBudgetBytes(long memoryBudgetBytes) {
            this.memoryBudgetBytes = memoryBudgetBytes;
            return this;
        }

        /**
         * Sets the off-heap memory for fetched input, beyond which input goes to spill files. The
         * default is a quarter of the maximum heap size.
         */
        public Builder setFetchBudgetBytes(long fetchBudgetBytes) {
            this.fetchBudgetBytes = fetchBudgetBytes;
            return this;
        }

        /**
         * Sets the limit for the stated memory of all running commands. The default is what this
         * JVM leaves of the machine's or container's memory.
         */
        public Builder setCommandMemoryBytes(long commandMemoryBytes) {
            this.commandMemoryBytes = commandMemoryBytes;
            return this;
        }

        /**
         * Sets the limit for partition and spill files. The default, 0, is 80% of the free space.
         */
        public Builder setDiskBudgetBytes(long diskBudgetBytes) {
            this.diskBudgetBytes = diskBudgetBytes;
            return this;
        }

        /** Sets the time from {@link Worker#beginDrain()} to the expected revocation. */
        public Builder setNoticeDuration(Duration noticeDuration) {
            this.noticeDuration = noticeDuration;
            return this;
        }

        public Builder setHeartbeatInterval(Duration heartbeatInterval) {
            this.heartbeatInterval = heartbeatInterval;
            return this;
        }

        /** Sets how long the leader may be silent before the worker looks for another. */
        public Builder setLeaderTimeout(Duration leaderTimeout) {
            this.leaderTimeout = leaderTimeout;
            return this;
        }

        /** Sets how long a peer may leave requests unanswered before they fail. */
        public Builder setPeerTimeout(Duration peerTimeout) {
            this.peerTimeout = peerTimeout;
            return this;
        }

        /** Sets the shortest wait for a response before a fetch asks another holder instead. */
        public Builder setSlowPeerTimeout(Duration slowPeerTimeout) {
            this.slowPeerTimeout = slowPeerTimeout;
            return this;
        }

        /**
         * Also encrypts fetches from peers on a loopback address, which otherwise authenticate and
         * then use plaintext. Off because loopback traffic stays in the kernel and TLS costs CPU
         * time. Turn it on if a loopback port is forwarded to another machine, or to measure the
         * cost of TLS on one machine. See journal/shuffle-transport.md.
         */
        public Builder setLoopbackTlsEnabled(boolean isLoopbackTlsEnabled) {
            this.isLoopbackTlsEnabled = isLoopbackTlsEnabled;
            return this;
        }

        /**
         * Polls the provider's metadata service for a revocation notice, which gains the whole
         * notice period for the drain. Off because the service exists only on that cloud: turn it
         * on for its spot machines. See journal/shuffle-transport.md.
         */
        public Builder setCloudProvider(@Nullable CloudProvider cloudProvider) {
            this.cloudProvider = cloudProvider;
            return this;
        }

        /** Sets the base URI of the metadata service. The default is its link-local address. */
        public Builder setMetadataUri(URI metadataUri) {
            this.metadataUri = metadataUri;
            return this;
        }

        /** Sets the codec of partition files. The default is ADAPTIVE, and none on loopback. */
        public Builder setCompression(Compression compression) {
            this.compression = compression;
            return this;
        }

        /** The time for which the process ran before the worker's start. Jobs are billed for it. */
        public Builder setLaunchDuration(Duration launchDuration) {
            this.launchDuration = launchDuration;
            return this;
        }

        private Compression chooseCompression() {
            InetAddress address = new InetSocketAddress(bindHost, 0).getAddress();
            return address != null && address.isLoopbackAddress()
                    ? Compression.PACKED
                    : Compression.ADAPTIVE;
        }

        public WorkerConfig buildConfig() {
            return new WorkerConfig(
                    coordinatorAddresses.stream().map(Addresses::parseAddress).toList(),
                    dataDirectory,
                    credentials,
                    bindHost,
                    port,
                    advertisedHost == null ? bindHost : advertisedHost,
                    slotCount,
                    pool,
                    zone,
                    machineId,
                    drainsOnRebalance,
                    memoryBudgetBytes,
                    fetchBudgetBytes,
                    commandMemoryBytes == null
                            ? computeCommandMemoryBytes(
                                    1, Runtime.getRuntime().maxMemory() + fetchBudgetBytes)
                            : commandMemoryBytes,
                    diskBudgetBytes,
                    noticeDuration,
                    heartbeatInterval,
                    leaderTimeout,
                    peerTimeout,
                    slowPeerTimeout,
                    isLoopbackTlsEnabled,
                    compression == null ? chooseCompression() : compression,
                    launchDuration,
                    cloudProvider,
                    metadataUri,
                    launcher);
        }
    }
}
