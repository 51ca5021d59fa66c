package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.driver.Ec2Provider;
import io.spotline.cli.driver.Ec2Settings;
import io.spotline.cli.driver.FleetDriver;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ConnectionOptions;
import io.spotline.cli.option.Converters;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "ec2-driver",
        description =
                "Starts and terminates EC2 workers for coordinators with --autoscale, in the foreground.")
final class Ec2DriverCommand implements Callable<Integer> {
    @Option(
            names = "--cluster-name",
            paramLabel = "NAME",
            required = true,
            description =
                    "Tags the workers; unique in the account and region. Other machines are never touched.")
    private String clusterName = "";

    @Option(
            names = "--launch-template",
            paramLabel = "ID",
            required = true,
            description = "Its latest version boots a worker.")
    private String launchTemplateId = "";

    @Option(
            names = "--subnet",
            paramLabel = "ID",
            required = true,
            description = "The subnet, and so the zone, of all workers.")
    private String subnetId = "";

    @Option(
            names = "--instance-types",
            paramLabel = "TYPE",
            split = ",",
            required = true,
            description = "The spot pools, all with the same number of vCPUs.")
    private List<String> spotTypes = new ArrayList<>();

    @Option(
            names = "--on-demand-type",
            paramLabel = "TYPE",
            description =
                    "The type for the coordinators' --max-on-demand. Default: no on-demand machines.")
    private String onDemandType = "";

    @Option(
            names = "--on-demand-price",
            paramLabel = "DOLLARS",
            required = true,
            converter = Converters.PositiveNumber.class,
            description = "Of one machine per hour. Spot prices count as a share of it.")
    private double onDemandDollarsPerHour;

    @Option(
            names = "--max-machines",
            paramLabel = "N",
            required = true,
            converter = Converters.PositiveCount.class,
            description =
                    "Launches nothing beyond this many machines, whatever the coordinators order.")
    private int maxMachineCount;

    @Option(names = "--poll-interval", paramLabel = "DURATION", description = "Default: 10s.")
    private Duration pollInterval = Duration.ofSeconds(10);

    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Ec2Settings settings =
                new Ec2Settings(
                        clusterName,
                        launchTemplateId,
                        subnetId,
                        spotTypes,
                        onDemandType,
                        onDemandDollarsPerHour,
                        maxMachineCount);
        if (pollInterval.isZero()) {
            throw new IllegalArgumentException("--poll-interval must be longer than 0s");
        }
        try (ApiClient client = connection.createClient();
                Ec2Provider provider = Ec2Provider.createDefault(settings)) {
            new FleetDriver(provider, client).runDriver(pollInterval);
        }
        return ExitCode.SUCCESS.getNumber();
    }
}
