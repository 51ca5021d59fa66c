package io.spotline.cli.simulate;

import io.spotline.cli.display.Formats;
import io.spotline.cli.display.Table;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.Converters.PositiveCount;
import io.spotline.cli.option.ExperimentFiles;
import io.spotline.cli.option.StoreProfileOption.Profile;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.scheduler.PolicyKind;
import io.spotline.testbed.simulation.History;
import io.spotline.testbed.simulation.Scenario;
import io.spotline.testbed.simulation.Sweep;
import io.spotline.testbed.simulation.SweepRun;
import io.spotline.testbed.simulation.SweepSummary;
import io.spotline.testbed.simulation.TraceSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Simulates many trials, and compares them with the failure-free baseline. */
@Command(
        name = "simulate-sweep",
        description =
                "Simulates traces x seeds x policies x store profiles, and prints overhead, wall time and bill.")
public final class SimulateSweepCommand implements Callable<Integer> {
    private static final long HEAP_BYTES_PER_THREAD = 1L << 30;

    @Option(
            names = "--traces",
            paramLabel = "TRACE",
            split = ",",
            defaultValue = "calm,steady,shift,peak,crash",
            description = "Profiles, files or none. Default: the five profiles.")
    private List<String> traceNames = new ArrayList<>();

    @Option(
            names = "--policies",
            paramLabel = "NAME",
            split = ",",
            defaultValue = "adaptive",
            description = "Default: adaptive.")
    private List<PolicyKind> policies = new ArrayList<>();

    @Option(
            names = "--store-profiles",
            paramLabel = "split|shared",
            split = ",",
            defaultValue = "split",
            description = "Default: split.")
    private List<Profile> storeProfiles = new ArrayList<>();

    @Option(
            names = "--seeds",
            paramLabel = "N",
            converter = PositiveCount.class,
            description = "The number of trials per trace. Default: 3.")
    private int seedCount = 3;

    @Option(names = "--first-seed", paramLabel = "N", description = "Default: 1.")
    private int firstSeed = 1;

    @Option(
            names = "--threads",
            paramLabel = "N",
            converter = PositiveCount.class,
            description = "Default: one per core, but at most one per GiB of heap.")
    private int threadCount =
            Math.clamp(
                    Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD,
                    1,
                    Runtime.getRuntime().availableProcessors());

    @Option(
            names = "--report",
            paramLabel = "FILE",
            description = "Writes the summaries and every trial as JSON.")
    private @Nullable Path reportPath;

    @Mixin private ScenarioOptions options = new ScenarioOptions();

    @Override
    public Integer call() throws IOException {
        List<Scenario> baselines = new ArrayList<>();
        for (Profile storeProfile : storeProfiles) {
            baselines.add(options.createBaseline(storeProfile == Profile.SHARED));
        }
        List<TraceSource> traces = new ArrayList<>();
        for (String traceName : traceNames) {
            traces.add(options.createTraceSource(traceName));
        }
        History history = options.createHistory(RevocationStatistics.getDefaultInstance());
        ExperimentFiles.prepareOutput(reportPath);
        List<Long> seeds =
                LongStream.range(firstSeed, (long) firstSeed + seedCount).boxed().toList();
        List<SweepSummary> summaries =
                new Sweep(baselines, traces, policies, seeds, history)
                        .runSweep(threadCount, SimulateSweepCommand::printProgress);
        System.out.print(formatSummaries(summaries));
        if (reportPath != null) {
            Files.writeString(reportPath, SimulateCommand.GSON.toJson(summaries) + "\n");
        }
        return ExitCode.SUCCESS.getNumber();
    }

    private static void printProgress(SweepRun run) {
        System.err.println(
                Formats.sanitizeText(
                        String.format(
                                Locale.ROOT,
                                "%s %s %s seed %d: %s, overhead %.3f, wall %.2f h, bill %.3f, in hindsight %.3f",
                                run.storeProfile(),
                                run.trace(),
                                run.policy(),
                                run.seed(),
                                run.state(),
                                run.overhead(),
                                run.measurements().wallSeconds() / 3600,
                                run.bill(),
                                run.hindsightBill())));
    }

    private static String formatSummaries(List<SweepSummary> summaries) {
        Table table =
                new Table()
                        .addRow(
                                "STORE",
                                "TRACE",
                                "POLICY",
                                "FINISHED",
                                "OVERHEAD",
                                "WALL HOURS",
                                "BILL",
                                "BILL / HINDSIGHT",
                                "MEAN COPIED");
        for (SweepSummary summary : summaries) {
            int runCount = summary.runs().size();
            table.addRow(
                    summary.storeProfile(),
                    summary.trace(),
                    summary.policy(),
                    (runCount - summary.unfinishedCount()) + " of " + runCount,
                    formatDistribution(summary.overhead(), 1),
                    formatDistribution(summary.wallSeconds(), 3600),
                    formatDistribution(summary.bill(), 1),
                    formatDistribution(summary.hindsightRatio(), 1),
                    Formats.formatBytes(summary.copiedBytes().mean()));
        }
        return table.formatTable()
                + "Simulated. Cells are p95 / worst; an unfinished trial counts up to the time limit.\n";
    }

    private static String formatDistribution(SweepSummary.Distribution distribution, double unit) {
        return String.format(
                Locale.ROOT, "%.3f / %.3f", distribution.p95() / unit, distribution.worst() / unit);
    }
}
