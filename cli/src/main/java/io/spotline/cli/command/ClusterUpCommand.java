package io.spotline.cli.command;

import io.spotline.cli.cluster.ClusterConfig;
import io.spotline.cli.cluster.ClusterLock;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.cli.cluster.SavedOptions;
import io.spotline.cli.display.Formats;
import io.spotline.cli.display.Table;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ClusterDirectoryOption;
import io.spotline.cli.option.Converters;
import io.spotline.cli.option.WorkerOptions;
import io.spotline.coordinator.CoordinatorConfig;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.storage.object.StorageUris;
import io.spotline.testbed.trace.TraceGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Stack;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "up",
        preprocessor = ClusterUpCommand.EmptyValueExtractor.class,
        description =
                "Starts a store, coordinators and workers on this machine, in the background. Options that are not given keep their values from the previous start.")
final class ClusterUpCommand implements Callable<Integer> {
    private static final Duration LOCAL_WORKER_STARTUP_TIME = Duration.ofSeconds(10);

    @Spec private @Nullable CommandSpec spec;

    @Mixin private ClusterDirectoryOption clusterOption = new ClusterDirectoryOption();

    @Option(
            names = "--workers",
            paramLabel = "N",
            description = "Default: enough to use every core.")
    private @Nullable Integer workerCount;

    @Mixin private WorkerOptions workerOptions = new WorkerOptions();

    @Option(names = "--coordinator-count", paramLabel = "N", description = "1, 3 (default) or 5.")
    private int coordinatorCount = 3;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description =
                    "The port of the web page and the first coordinator. Each coordinator takes 3"
                            + " consecutive ports, and the store the next. Default: unused ones.")
    private @Nullable Integer port;

    @Option(
            names = "--min-workers",
            paramLabel = "N",
            converter = Converters.PositiveCount.class,
            description = "Jobs stall below this many workers. Default: 1.")
    private int minWorkerCount = CoordinatorConfig.DEFAULT_MIN_WORKER_COUNT;

    @Option(
            names = "--store",
            paramLabel = "URI",
            description =
                    "A directory or s3://bucket/prefix for jars and checkpoints. Default: starts"
                            + " 'spotline store' with the bucket s3://spotline.")
    private @Nullable String store;

    @Option(
            names = "--store-option",
            paramLabel = "OPTION",
            description = "An option of 'spotline store', as in --store-option=--latency=20ms.")
    private List<String> storeArguments = new ArrayList<>();

    @Option(
            names = "--autoscale",
            description =
                    "Runs only as many of --workers as the jobs and their deadlines need, and replaces lost ones.")
    private boolean autoscales;

    @Option(
            names = "--max-on-demand",
            paramLabel = "N",
            description =
                    "With --autoscale, allows this many further workers when the others would miss a deadline. Default: 0.")
    private int maxOnDemandCount;

    private final List<String> removedOptionNames = new ArrayList<>();

    /** Takes the options with an empty value from the arguments, before their type conversion. */
    static final class EmptyValueExtractor implements IParameterPreprocessor {
        @Override
        public boolean preprocess(
                Stack<String> arguments,
                CommandSpec command,
                @Nullable ArgSpec argumentSpec,
                Map<String, Object> info) {
            List<String> orderedArguments = arguments.reversed();
            for (OptionSpec option : command.options()) {
                String name = option.longestName();
                if (name.equals("--cluster")) {
                    continue;
                }
                for (List<String> tokens : List.of(List.of(name + "="), List.of(name, ""))) {
                    int index;
                    while ((index = Collections.indexOfSubList(orderedArguments, tokens)) >= 0) {
                        orderedArguments.subList(index, index + tokens.size()).clear();
                        ((ClusterUpCommand) command.userObject()).removedOptionNames.add(name);
                    }
                }
            }
            return false;
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path directory = clusterOption.getDirectory();
        try (var _ = ClusterLock.acquireLock(directory)) {
            List<String> options = mergeOptions(SavedOptions.readOptions(directory));
            CommandLine.populateCommand(new ClusterUpCommand(), options.toArray(String[]::new))
                    .startCluster(directory, options);
        }
        return ExitCode.SUCCESS.getNumber();
    }

    /** A given option replaces all saved values of its name; an empty value only removes them. */
    private List<String> mergeOptions(List<String> savedOptions) {
        List<String> options = new ArrayList<>(savedOptions);
        removedOptionNames.forEach(name -> options.removeIf(saved -> saved.startsWith(name + "=")));
        CommandLine command = Objects.requireNonNull(spec).commandLine();
        Set<OptionSpec> givenOptions =
                new LinkedHashSet<>(command.getParseResult().matchedOptionsSet());
        // picocli does not record an option that has its own consumer.
        OptionSpec workerOption = command.getCommandSpec().findOption("--worker-option");
        if (!workerOption.<List<String>>getValue().isEmpty()) {
            givenOptions.add(workerOption);
        }
        for (OptionSpec option : givenOptions) {
            String prefix = option.longestName() + "=";
            options.removeIf(saved -> saved.startsWith(prefix));
            List<String> values =
                    switch (option.longestName()) {
                        case "--cluster" -> List.of();
                        case "--autoscale" -> List.of(Boolean.toString(autoscales));
                        case "--store" ->
                                List.of(StorageUris.resolveUri(option.getValue(), Path.of("")));
                        case "--worker-option" -> option.<List<String>>getValue();
                        default -> option.originalStringValues();
                    };
            values.stream().map(prefix::concat).forEach(options::add);
        }
        return options;
    }

    private void startCluster(Path directory, List<String> options)
            throws IOException, InterruptedException {
        int count =
                workerCount != null
                        ? workerCount
                        : workerOptions.computeWorkerCount(
                                Runtime.getRuntime().availableProcessors());
        if (count < 0 || count > TraceGenerator.SLOT_COUNT) {
            throw new IllegalArgumentException(
                    "--workers=" + count + " must be from 0 to " + TraceGenerator.SLOT_COUNT);
        }
        ClusterConfig config =
                workerOptions
                        .createConfig(0, count)
                        .setCoordinatorCount(coordinatorCount)
                        .addCoordinatorArgument("--min-workers=" + minWorkerCount);
        storeArguments.forEach(config::addStoreArgument);
        AutoscalingConfig autoscaling =
                new AutoscalingConfig(
                        autoscales ? count : 0,
                        LOCAL_WORKER_STARTUP_TIME,
                        maxOnDemandCount,
                        AutoscalingConfig.FleetPolicy.LEAST_COST);
        if (autoscales) {
            if (count < minWorkerCount) {
                throw new IllegalArgumentException(
                        "--autoscale needs --workers=%d to be at least --min-workers=%d"
                                .formatted(count, minWorkerCount));
            }
            config.enableDriver()
                    .addCoordinatorArgument("--autoscale=" + count)
                    .addCoordinatorArgument("--max-on-demand=" + maxOnDemandCount)
                    .addCoordinatorArgument(
                            "--worker-startup-time="
                                    + Formats.formatDuration(autoscaling.workerStartupTime()));
        }
        if (port != null) {
            config.setFirstPort(port);
        }
        if (store != null) {
            config.setStoreUri(store);
        }
        LocalCluster cluster = LocalCluster.startPersistentCluster(directory, config);
        SavedOptions.writeOptions(directory, options);
        if (autoscales) {
            cluster.startAutoscaler(maxOnDemandCount);
        }
        System.out.print(
                new Table()
                        .addRow("cluster", cluster.getDirectory())
                        .addRow("coordinators", cluster.formatCoordinatorAddresses())
                        .addRow(
                                "workers",
                                count
                                        + " with "
                                        + workerOptions.getCoreCount()
                                        + " task slots each")
                        .addRow(
                                "store",
                                store != null
                                        ? store
                                        : "s3://"
                                                + LocalCluster.BUCKET_NAME
                                                + " at "
                                                + cluster.getS3Config().endpoint())
                        .addRow(
                                "web page",
                                cluster.getCoordinatorAddresses().getFirst().getApiUrl())
                        .addRow("token", cluster.loadCredentials().getApiTokenFile())
                        .addRow("options", String.join(" ", options))
                        .addRow("logs", cluster.getProcesses().getLogDirectory())
                        .formatTable());
    }
}
