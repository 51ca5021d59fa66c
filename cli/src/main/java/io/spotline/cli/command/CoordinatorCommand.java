package io.spotline.cli.command;

import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.Converters;
import io.spotline.cli.option.MemberOptions;
import io.spotline.coordinator.Coordinator;
import io.spotline.coordinator.CoordinatorConfig;
import io.spotline.coordinator.tenure.WebhookConfig;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "coordinator",
        description = "Runs one coordinator in the foreground.",
        subcommands = CoordinatorRecoverCommand.class)
final class CoordinatorCommand implements Callable<Integer> {
    @Option(
            names = "--address",
            paramLabel = "HOST:PORT",
            description =
                    "This member of --coordinators. It also uses the next two ports. Required.")
    private @Nullable CoordinatorAddress address;

    @Mixin private MemberOptions member = new MemberOptions();

    @Option(
            names = "--store",
            paramLabel = "URI",
            description =
                    "s3://bucket/prefix or a shared directory, for this cluster alone. Required.")
    private @Nullable String store;

    @Option(
            names = "--min-workers",
            paramLabel = "N",
            description = "Jobs stall below this many workers. Default: 1.")
    private int minWorkerCount = CoordinatorConfig.DEFAULT_MIN_WORKER_COUNT;

    @Option(
            names = "--worker-timeout",
            paramLabel = "DURATION",
            description = "A worker is lost after this silence. Default: 3s.")
    private Duration workerTimeout = CoordinatorConfig.DEFAULT_WORKER_TIMEOUT;

    @Option(
            names = "--election-timeout",
            paramLabel = "DURATION",
            description = "An election starts after one to two times this silence. Default: 500ms.")
    private Duration electionTimeout = CoordinatorConfig.DEFAULT_ELECTION_TIMEOUT;

    @Option(
            names = "--autoscale",
            paramLabel = "MAX_WORKERS",
            converter = Converters.PositiveCount.class,
            description =
                    "Holds at most this many spot workers, and releases those that the jobs do not need. A driver must start new ones. Default: off.")
    private int maxWorkerCount;

    @Option(
            names = "--max-on-demand",
            paramLabel = "N",
            description =
                    "With --autoscale, allows this many on-demand machines when spot capacity would miss a deadline. Default: 0.")
    private int maxOnDemandCount;

    @Option(
            names = "--worker-startup-time",
            paramLabel = "DURATION",
            description = "The longest time that a driver needs to start a worker. Default: 4m.")
    private Duration workerStartupTime = AutoscalingConfig.DEFAULT_WORKER_STARTUP_TIME;

    @Option(
            names = "--webhook-stall-time",
            paramLabel = "DURATION",
            description = "A stall this long is posted to $SPOTLINE_WEBHOOK_URL. Default: 5m.")
    private Duration webhookStallTime = WebhookConfig.DEFAULT_STALL_TIME;

    @Override
    public Integer call() throws IOException, InterruptedException {
        CoordinatorConfig config =
                new CoordinatorConfig(
                        MemberOptions.requireOption("--address", address),
                        member.getCoordinatorAddresses(),
                        member.getDataDirectory(),
                        StorageUris.resolveUri(
                                MemberOptions.requireOption("--store", store), Path.of("")),
                        member.getCredentialsDirectory(),
                        minWorkerCount,
                        workerTimeout,
                        electionTimeout,
                        new AutoscalingConfig(
                                maxWorkerCount,
                                workerStartupTime,
                                maxOnDemandCount,
                                AutoscalingConfig.FleetPolicy.LEAST_COST),
                        Optional.ofNullable(System.getenv("SPOTLINE_WEBHOOK_URL"))
                                .filter(url -> !url.isEmpty())
                                .map(url -> new WebhookConfig(url, webhookStallTime)));
        // SIGTERM needs no handler: a coordinator acknowledges only what is already durable.
        Coordinator.start(config).awaitTermination();
        return ExitCode.SUCCESS.getNumber();
    }
}
