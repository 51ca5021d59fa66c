package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.cluster.ClusterConfig;
import io.spotline.cli.cluster.LocalChaosTarget;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ConnectionOptions;
import io.spotline.cli.option.Converters;
import io.spotline.cli.option.MemberOptions;
import io.spotline.cli.option.TemporaryClusterOptions;
import io.spotline.cli.option.WorkerOptions;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.storage.object.StorageUris;
import io.spotline.testbed.chaos.ChaosDriver;
import io.spotline.testbed.chaos.ReplayConfig;
import io.spotline.testbed.trace.Trace;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

@Command(
        name = "chaos",
        description = {
            "Replays a revocation trace against real processes.",
            "By default they are the local cluster's. With --coordinators, it starts this machine's"
                    + " workers itself, and they end when it does."
        })
final class ChaosCommand implements Callable<Integer> {
    private static final Pattern SLOT_RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

    @Option(names = "--trace", paramLabel = "FILE", required = true, description = "The trace.")
    private Path tracePath = Path.of("");

    @Option(
            names = "--time-scale",
            paramLabel = "S",
            converter = Converters.PositiveNumber.class,
            description = "Divides every time and duration of the trace. Default: 1.")
    private double timeScale = 1;

    @Option(
            names = "--slots",
            paramLabel = "FIRST-LAST|none",
            description =
                    "This machine's worker slots; the driver of slot 0 also sets the prices."
                            + " Default: all workers of the local cluster.")
    private @Nullable String slots;

    @Option(
            names = "--start-time",
            paramLabel = "EPOCH_SECONDS|-",
            description =
                    "Time 0 of the trace, the same on all machines. With -, it is read from"
                            + " standard input after the processes have started. Default: now.")
    private @Nullable String startTime;

    @Option(
            names = "--fault-log",
            paramLabel = "FILE",
            description = "Default: faults.csv among the cluster's logs.")
    private @Nullable Path faultLogPath;

    @Option(
            names = "--coordinator-address",
            paramLabel = "HOST:PORT",
            description =
                    "Also runs this member of --coordinators, for kill_leader. Needs --store.")
    private @Nullable CoordinatorAddress coordinatorAddress;

    @Option(
            names = "--coordinator-option",
            paramLabel = "OPTION",
            description = "An option of 'spotline coordinator', for --coordinator-address.")
    private List<String> coordinatorArguments = new ArrayList<>();

    @Option(names = "--store", paramLabel = "URI", description = "The cluster's store.")
    private @Nullable String store;

    @Mixin private ConnectionOptions connection = new ConnectionOptions();
    @Mixin private WorkerOptions workerOptions = new WorkerOptions();
    @Mixin private TemporaryClusterOptions clusterOptions = new TemporaryClusterOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Trace trace = Trace.readTrace(tracePath);
        if (!connection.isRemote()) {
            LocalCluster cluster = connection.attachRunningCluster();
            return replayTrace(
                            trace,
                            slots != null
                                    ? parseSlots(slots)
                                    : new ReplayConfig(
                                            timeScale, 0, cluster.getWorkerSlotCount(), true),
                            cluster)
                    .getNumber();
        }
        ReplayConfig replay = parseSlots(MemberOptions.requireOption("--slots", slots));
        ClusterConfig config = createRemoteConfig(replay);
        try (LocalCluster cluster = clusterOptions.createCluster(config)) {
            cluster.startProcesses(config);
            ExitCode exitCode = replayTrace(trace, replay, cluster);
            System.err.println("the processes run on until this command is stopped");
            cluster.getProcesses().awaitAllExits();
            return exitCode.getNumber();
        }
    }

    private ClusterConfig createRemoteConfig(ReplayConfig replay) {
        ClusterConfig config =
                workerOptions
                        .createConfig(replay.firstSlot(), replay.slotCount())
                        .scaleNotice(timeScale);
        List<CoordinatorAddress> addresses = connection.getRemoteAddresses();
        if (coordinatorAddress != null) {
            if (!addresses.contains(coordinatorAddress)) {
                throw new IllegalArgumentException(
                        "--coordinator-address="
                                + coordinatorAddress
                                + " is not one of --coordinators");
            }
            coordinatorArguments.forEach(config::addCoordinatorArgument);
            config.setStoreUri(
                    StorageUris.resolveUri(
                            MemberOptions.requireOption("--store", store), Path.of("")));
        }
        return config.setRemoteGroup(
                new ClusterConfig.RemoteGroup(
                        addresses, connection.getRemoteCredentialsDirectory(), coordinatorAddress));
    }

    private ExitCode replayTrace(Trace trace, ReplayConfig replay, LocalCluster cluster)
            throws IOException, InterruptedException {
        Path logPath = faultLogPath != null ? faultLogPath : cluster.getFaultLogFile();
        try (ApiClient client = connection.createClient();
                ChaosDriver driver =
                        new ChaosDriver(
                                trace, replay, new LocalChaosTarget(cluster, client), logPath)) {
            driver.setInitialPrices();
            driver.startReplay(readStartTime());
            driver.awaitReplay();
            System.err.printf(
                    "the trace has ended with %d failed steps; see %s%n",
                    driver.getFailedStepCount(), logPath);
            return driver.getFailedStepCount() == 0 ? ExitCode.SUCCESS : ExitCode.ERROR;
        }
    }

    private Instant readStartTime() {
        if (startTime == null) {
            return Instant.now();
        }
        String text = startTime.equals("-") ? Objects.toString(IO.readln(), "") : startTime;
        try {
            return Instant.ofEpochMilli(
                    (long) (new Converters.PositiveNumber().convert(text) * 1e3));
        } catch (TypeConversionException e) {
            throw new IllegalArgumentException("invalid --start-time: " + e.getMessage(), e);
        }
    }

    private ReplayConfig parseSlots(String text) {
        if (text.equals("none")) {
            return new ReplayConfig(timeScale, 0, 0, false);
        }
        Matcher matcher = SLOT_RANGE.matcher(text);
        if (matcher.matches()) {
            int firstSlot = Integer.parseInt(matcher.group(1));
            int lastSlot =
                    matcher.group(2) == null ? firstSlot : Integer.parseInt(matcher.group(2));
            if (firstSlot <= lastSlot) {
                return new ReplayConfig(
                        timeScale, firstSlot, lastSlot - firstSlot + 1, firstSlot == 0);
            }
        }
        throw new IllegalArgumentException("--slots=" + text + " is not a range such as 8-15");
    }
}
