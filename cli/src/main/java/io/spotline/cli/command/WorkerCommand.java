package io.spotline.cli.command;

import io.spotline.cli.cluster.Installation;
import io.spotline.cli.cluster.LogRotation;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.Converters;
import io.spotline.cli.option.MemberOptions;
import io.spotline.execution.jvm.JvmSettings;
import io.spotline.format.partition.Compression;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.security.Credentials;
import io.spotline.worker.CloudProvider;
import io.spotline.worker.Worker;
import io.spotline.worker.WorkerConfig;
import io.spotline.worker.log.StandardStreams;
import io.spotline.worker.process.JvmShutdown;
import io.spotline.worker.process.Supervisor;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "worker",
        description =
                "Runs one worker in the foreground. SIGTERM is a revocation notice: it drains and exits.")
final class WorkerCommand implements Callable<Integer> {
    @Mixin private MemberOptions member = new MemberOptions();

    @Option(names = "--host", description = "The address to listen on. Default: 127.0.0.1.")
    private @Nullable String bindHost;

    @Option(names = "--port", description = "The port for peers. Default: a free one.")
    private @Nullable Integer port;

    @Option(
            names = "--advertise",
            paramLabel = "HOST",
            description = "The address that peers connect to. Default: --host.")
    private @Nullable String advertisedHost;

    @Option(
            names = "--pool",
            description =
                    "Names the machines that tend to be revoked together, such as a type in a zone.")
    private @Nullable String pool;

    @Option(
            names = "--zone",
            description =
                    "The availability zone. Copies stay in it, and traffic with others is priced.")
    private String zone = "";

    @Option(
            names = "--machine-id",
            paramLabel = "ID",
            description = "The id by which a driver knows this machine.")
    private @Nullable String machineId;

    @Option(
            names = "--cores",
            paramLabel = "N",
            converter = Converters.PositiveCount.class,
            description = "Task slots. Default: all cores, within the CPU quota.")
    private @Nullable Integer coreCount;

    @SuppressWarnings("UnusedVariable") // The launcher reads it before the JVM starts.
    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = Converters.HeapSize.class,
            description =
                    "The heap size. Default: 2g per core, within half of the machine's memory.")
    private @Nullable String heapSize;

    @Option(
            names = "--memory-budget",
            paramLabel = "SIZE",
            converter = Converters.ByteSize.class,
            description = "The heap that tasks use before they spill. Default: half.")
    private @Nullable Long memoryBudgetBytes;

    @Option(
            names = "--fetch-budget",
            paramLabel = "SIZE",
            converter = Converters.ByteSize.class,
            description = "Off-heap memory for fetched input. Default: a quarter of the heap size.")
    private @Nullable Long fetchBudgetBytes;

    @Option(
            names = "--command-memory",
            paramLabel = "SIZE",
            converter = Converters.ByteSize.class,
            description =
                    "The limit for the stated memory of running commands. Default: what the JVM leaves.")
    private @Nullable Long commandMemoryBytes;

    @Option(
            names = "--disk-budget",
            paramLabel = "SIZE",
            converter = Converters.ByteSize.class,
            description =
                    "The limit for partition and spill files. Default: 80%% of the free space.")
    private @Nullable Long diskBudgetBytes;

    @Option(
            names = "--notice",
            paramLabel = "DURATION",
            description = "The time from SIGTERM to the revocation. Default: 30s.")
    private @Nullable Duration noticeDuration;

    @Option(
            names = "--leader-timeout",
            paramLabel = "DURATION",
            description = "Looks for another leader after this silence. Default: 3s.")
    private @Nullable Duration leaderTimeout;

    @Option(
            names = "--peer-timeout",
            paramLabel = "DURATION",
            description = "A fetch from a peer fails after this silence. Default: 3s.")
    private @Nullable Duration peerTimeout;

    @Option(
            names = "--slow-peer-timeout",
            paramLabel = "DURATION",
            description =
                    "The shortest wait for a slow peer before a copy is read instead. Default: 200ms.")
    private @Nullable Duration slowPeerTimeout;

    @Option(
            names = "--cloud",
            paramLabel = "aws|gcp|azure",
            description = "Polls that cloud's metadata service for revocation notices.")
    private @Nullable CloudProvider cloudProvider;

    @Option(
            names = "--drain-on-rebalance",
            description = "With --cloud aws, treats a rebalance recommendation as a notice.")
    private boolean drainsOnRebalance;

    @Option(
            names = "--loopback-tls",
            description = "Also encrypts transfers between workers on this machine.")
    private boolean isLoopbackTlsEnabled;

    @Option(
            names = "--compression",
            paramLabel = "none|packed|lz4|zstd|adaptive",
            description =
                    "The codec of partition files. Default: adaptive, and packed on loopback.")
    private @Nullable Compression compression;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!Charset.defaultCharset().equals(StandardCharsets.UTF_8)) {
            throw new IllegalArgumentException(
                    "file.encoding=%s would change the results of jobs; remove it from _JAVA_OPTIONS"
                            .formatted(Charset.defaultCharset()));
        }
        JvmSettings.applyJobDefaults();

        Supervisor supervisor = Supervisor.attachToLauncher();
        // The worker's own logger keeps the original streams.
        LoggerFactory.getILoggerFactory();
        StandardStreams.replaceStreams();
        LogRotation.startRotation();
        CompletableFuture<Boolean> notice = new CompletableFuture<>();
        Worker worker;
        try {
            JvmShutdown.interceptSignals(() -> notice.complete(true));
            worker = Worker.start(createConfig(), supervisor);
        } catch (IOException | RuntimeException e) {
            // Another JVM would fail in the same way.
            supervisor.getCrashRecord().clearRecord();
            throw e;
        }
        Runtime.getRuntime().addShutdownHook(new Thread(() -> handleShutdown(worker, supervisor)));
        var _ = notice.thenRun(worker::beginDrain);
        return awaitExit(worker).getNumber();
    }

    private WorkerConfig createConfig() throws IOException {
        WorkerConfig.Builder builder =
                WorkerConfig.createBuilder(
                        member.getCoordinatorAddresses().stream()
                                .map(CoordinatorAddress::getWorkerEndpoint)
                                .toList(),
                        member.getDataDirectory(),
                        Credentials.loadBundle(member.getCredentialsDirectory()));
        Optional.ofNullable(bindHost).ifPresent(builder::setBindHost);
        Optional.ofNullable(port).ifPresent(builder::setPort);
        Optional.ofNullable(advertisedHost).ifPresent(builder::setAdvertisedHost);
        Optional.ofNullable(pool).ifPresent(builder::setPool);
        Optional.ofNullable(machineId).ifPresent(builder::setMachineId);
        builder.setZone(zone).setDrainsOnRebalance(drainsOnRebalance);
        Optional.ofNullable(coreCount).ifPresent(builder::setSlotCount);
        Optional.ofNullable(memoryBudgetBytes).ifPresent(builder::setMemoryBudgetBytes);
        Optional.ofNullable(fetchBudgetBytes).ifPresent(builder::setFetchBudgetBytes);
        Optional.ofNullable(commandMemoryBytes).ifPresent(builder::setCommandMemoryBytes);
        Optional.ofNullable(diskBudgetBytes).ifPresent(builder::setDiskBudgetBytes);
        Optional.ofNullable(noticeDuration).ifPresent(builder::setNoticeDuration);
        Optional.ofNullable(leaderTimeout).ifPresent(builder::setLeaderTimeout);
        Optional.ofNullable(peerTimeout).ifPresent(builder::setPeerTimeout);
        Optional.ofNullable(slowPeerTimeout).ifPresent(builder::setSlowPeerTimeout);
        Optional.ofNullable(compression).ifPresent(builder::setCompression);
        return builder.setLauncher(Installation.getLauncher())
                .setCloudProvider(cloudProvider)
                .setLaunchDuration(
                        Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime()))
                .setLoopbackTlsEnabled(isLoopbackTlsEnabled)
                .buildConfig();
    }

    /** Runs after the worker's end, or after a call of {@code System.exit} in job code. */
    private static void handleShutdown(Worker worker, Supervisor supervisor) {
        if (!worker.isStopping()) {
            supervisor.recordExitCall();
            return;
        }
        try {
            JvmShutdown.scheduleHalt(awaitExit(worker).getNumber());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static ExitCode awaitExit(Worker worker) throws InterruptedException {
        return worker.awaitTermination() ? ExitCode.SUCCESS : ExitCode.ERROR;
    }
}
