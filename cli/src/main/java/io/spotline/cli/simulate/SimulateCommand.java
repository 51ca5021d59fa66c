package io.spotline.cli.simulate;

import static io.spotline.cli.display.Formats.formatBytes;
import static io.spotline.cli.display.Formats.formatSeconds;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonObject;
import io.spotline.cli.display.BreakdownFormats;
import io.spotline.cli.display.Formats;
import io.spotline.cli.display.JobFormats;
import io.spotline.cli.display.Table;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ExperimentFiles;
import io.spotline.cli.option.OutputOptions;
import io.spotline.cli.option.PolicyOption;
import io.spotline.cli.option.StoreProfileOption;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.testbed.simulation.Measurements;
import io.spotline.testbed.simulation.Scenario;
import io.spotline.testbed.simulation.Simulation;
import io.spotline.testbed.simulation.SimulationResult;
import io.spotline.testbed.simulation.TraceSource;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Simulates one trial. */
@Command(
        name = "simulate",
        description = {
            "Simulates one job with the production scheduler, by default the full-size job.",
            "--trace also accepts calm, steady, peak, crash, shift, shortage and unequal, which are generated from --seed."
        })
public final class SimulateCommand implements Callable<Integer> {
    static final Gson GSON =
            new GsonBuilder()
                    .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
                    .setPrettyPrinting()
                    .create();

    @Mixin private ExperimentFiles files = new ExperimentFiles();
    @Mixin private PolicyOption policyOption = new PolicyOption();
    @Mixin private StoreProfileOption storeProfile = new StoreProfileOption();
    @Mixin private OutputOptions output = new OutputOptions();

    @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
    private long seed = 1;

    @Option(
            names = "--timeline",
            paramLabel = "INTERVAL",
            arity = "0..1",
            fallbackValue = "30s",
            description =
                    "Prints stage starts, the scheduler's log and, at this interval (default: 30s), rebuilds and idle slots to standard error.")
    private @Nullable Duration timelineInterval;

    @Mixin private ScenarioOptions options = new ScenarioOptions();

    @Override
    public Integer call() throws IOException {
        if (timelineInterval != null && timelineInterval.toMillis() == 0) {
            throw new IllegalArgumentException("the interval of --timeline must be at least 1ms");
        }
        files.prepareOutputs();
        Scenario baseline = options.createBaseline(storeProfile.isShared());
        TraceSource traces = options.createTraceSource(files.getTraceName().orElse("peak"));
        RevocationStatistics statistics =
                options.createHistory(files.readHistory().orElse(baseline.statistics()))
                        .computeStatistics(baseline, traces);
        Simulation simulation =
                new Simulation(
                        baseline.withTrial(
                                policyOption.getPolicy(),
                                traces.traceOfSeed().apply(seed),
                                statistics,
                                seed));
        if (timelineInterval != null) {
            simulation.enableTimeline(
                    line -> System.err.println(Formats.sanitizeText(line)),
                    ScenarioOptions.toSeconds(timelineInterval));
        }
        SimulationResult result = simulation.runJob();
        JsonObject extraFields = new JsonObject();
        extraFields.add("simulation", GSON.toJsonTree(result.measurements()));
        files.writeReport(
                result.report(),
                extraFields,
                baseline.sampleFactor() == 1
                        ? "simulated"
                        : "simulated; bytes and counts are those of a 1-in-"
                                + baseline.sampleFactor()
                                + " sample");
        files.writeHistory(result.statistics());
        output.printResult(
                result.report(),
                JobFormats.formatSummary(result.report())
                        + BreakdownFormats.formatBreakdown(result.report())
                        + (baseline.sampleFactor() == 1
                                ? "\nObserved by the simulator:\n"
                                : "\nThe bytes and counts above are those of the sample. Extrapolated by the simulator:\n")
                        + formatMeasurements(result.measurements()));
        String state = result.report().getState();
        if (!JobStates.isTerminal(state)) {
            throw new CommandException(
                    ExitCode.TIMEOUT,
                    "the job did not end within "
                            + formatSeconds(baseline.timeLimitSeconds())
                            + " of simulated time");
        }
        return ExitCode.getForJobState(state).getNumber();
    }

    private static String formatMeasurements(Measurements measurements) {
        return new Table()
                .addRow("billed worker time", formatSeconds(measurements.billedWorkerSeconds()))
                .addRow(
                        "  price-weighted",
                        formatSeconds(measurements.priceWeightedWorkerSeconds()))
                .addRow("busy slots", formatFraction(measurements.busySlotShare()))
                .addRow("repeated tasks", measurements.repeatedTaskCount())
                .addRow("copies and shards", formatBytes(measurements.copiedBytes()))
                .addRow(
                        "checkpoint pending",
                        formatSeconds(measurements.checkpointPendingSeconds()))
                .addRow(
                        "  store utilization",
                        formatFraction(measurements.pendingStoreUtilization()))
                .addRow("  most uploads at once", measurements.peakUploadCount())
                .addRow("wasted uploads", formatBytes(measurements.wastedUploadBytes()))
                .addRow("peak disk", formatBytes((double) measurements.peakDiskBytes()))
                .formatTable();
    }

    private static String formatFraction(double fraction) {
        return String.format(Locale.ROOT, "%.1f%%", 100 * fraction);
    }
}
