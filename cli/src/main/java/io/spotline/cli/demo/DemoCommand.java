package io.spotline.cli.demo;

import io.spotline.cli.option.Converters;
import io.spotline.cli.option.ExperimentFiles;
import io.spotline.cli.option.JobLimitOptions;
import io.spotline.cli.option.PolicyOption;
import io.spotline.cli.option.StoreProfileOption;
import io.spotline.cli.option.TemporaryClusterOptions;
import io.spotline.cli.option.WaitOptions;
import io.spotline.cli.option.WorkerOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@link DemoRun}. */
@Command(
        name = "demo",
        description =
                "Runs the nightly pipeline on a temporary cluster while revoking workers, and"
                        + " verifies the output.")
public final class DemoCommand implements Callable<Integer> {
    @Option(
            names = "--scale",
            paramLabel = "tiny|small|large",
            description = "The size of the generated input. Default: small; tiny below 4 cores.")
    @Nullable String scaleName;

    @Option(names = "--seed", paramLabel = "N", description = "The input's seed. Default: 1.")
    long seed = 1;

    @Option(
            names = "--input",
            paramLabel = "DIR",
            description = "Reads this generated input in place; overrides --scale and --seed.")
    @Nullable Path inputDirectory;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "An absent or empty directory for the output. Default: it is discarded.")
    @Nullable Path outputDirectory;

    @Option(
            names = "--workers",
            paramLabel = "N",
            converter = Converters.PositiveCount.class,
            description = "Default: one per core, from 3 to 16.")
    @Nullable Integer workerCount;

    @Mixin WorkerOptions workerOptions = new WorkerOptions();

    @Option(
            names = "--time-scale",
            paramLabel = "S",
            converter = Converters.PositiveNumber.class,
            description =
                    "Divides the trace's times, the notice and the store latency. Default: 1 with"
                            + " --trace, else fitted to the input.")
    @Nullable Double timeScale;

    @Option(
            names = "--store-bandwidth",
            paramLabel = "MB_PER_S",
            converter = Converters.PositiveNumber.class,
            description = "The cap of checkpoint and output traffic. Default: unlimited.")
    @Nullable Double storeMegabytesPerSecond;

    @Mixin StoreProfileOption storeProfile = new StoreProfileOption();
    @Mixin PolicyOption policyOption = new PolicyOption();
    @Mixin JobLimitOptions limitOptions = new JobLimitOptions();
    @Mixin ExperimentFiles files = new ExperimentFiles();
    @Mixin TemporaryClusterOptions clusterOptions = new TemporaryClusterOptions();
    @Mixin WaitOptions waitOptions = new WaitOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        return new DemoRun(this).runDemo().getNumber();
    }
}
