package io.spotline.cli.simulate;

import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.Converters.ByteSize;
import io.spotline.cli.option.Converters.PositiveCount;
import io.spotline.cli.option.Converters.PositiveNumber;
import io.spotline.cli.option.ExperimentFiles;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.testbed.simulation.BranchProfiles;
import io.spotline.testbed.simulation.ControlProfile;
import io.spotline.testbed.simulation.FleetProfile;
import io.spotline.testbed.simulation.History;
import io.spotline.testbed.simulation.JobProfile;
import io.spotline.testbed.simulation.NetworkProfile;
import io.spotline.testbed.simulation.Scenario;
import io.spotline.testbed.simulation.StoreProfile;
import io.spotline.testbed.simulation.TraceSource;
import io.spotline.testbed.simulation.WorkerFaults;
import io.spotline.testbed.trace.Trace;
import io.spotline.testbed.trace.TraceGenerator;
import io.spotline.testbed.trace.TraceProfile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The job, the cluster and the adjustments of traces. The defaults are the full-size job. */
final class ScenarioOptions {
    private static final FleetProfile FLEET = FleetProfile.FULL_SIZE;
    private static final ControlProfile CONTROL = ControlProfile.FULL_SIZE;
    private static final StoreProfile STORE = StoreProfile.SPLIT;
    private static final double MIN_ELECTION_SECONDS = 0.15;
    private static final double MIN_QUANTUM_SECONDS = 0.001;

    @Option(
            names = "--job-report",
            paramLabel = "FILE",
            description =
                    "Simulates the completed job of this JSON report. Default: the full-size job.")
    private @Nullable Path jobReportPath;

    @Option(
            names = "--branches",
            paramLabel = "N",
            converter = PositiveCount.class,
            description =
                    "Simulates the full-size night as N samples, each a branch, instead of a chain of shuffles.")
    private @Nullable Integer branchCount;

    @Option(
            names = "--data-scale",
            paramLabel = "FACTOR",
            converter = PositiveNumber.class,
            description = "Multiplies the job's data and compute time. Default: 1.")
    private double dataScale = 1;

    @Option(
            names = "--ideal-time",
            paramLabel = "DURATION",
            description =
                    "Scales the job's compute time, but not its data, to this much per slot. Default: no scaling.")
    private @Nullable Duration idealTime;

    @Option(
            names = "--workers",
            paramLabel = "N",
            converter = PositiveCount.class,
            description = "Default: 800.")
    private int workerCount = FLEET.workerCount();

    @Option(
            names = "--cores",
            paramLabel = "N",
            converter = PositiveCount.class,
            description = "Task slots per worker. Default: 8.")
    private int slotCount = FLEET.slotCount();

    @Option(
            names = "--disk-budget",
            paramLabel = "SIZE",
            converter = ByteSize.class,
            description = "Per worker, such as 100g. Default: 600 GB.")
    private long diskBudgetBytes = (long) FLEET.diskBudgetBytes();

    @Mixin private NetworkOptions networkOptions = new NetworkOptions();

    @Option(
            names = "--store-bandwidth",
            paramLabel = "MB_PER_S",
            converter = PositiveNumber.class,
            description = "The cap of checkpoint and output traffic. Default: 2000.")
    private double storeMegabytesPerSecond = STORE.bytesPerSecond() / 1e6;

    @Option(
            names = "--input-bandwidth",
            paramLabel = "MB_PER_S",
            converter = PositiveNumber.class,
            description =
                    "The cap of input in the split profile. Default: 10 times --store-bandwidth.")
    private @Nullable Double inputMegabytesPerSecond;

    @Option(
            names = "--store-machines",
            paramLabel = "N",
            converter = PositiveCount.class,
            description =
                    "Spreads the objects over N shards, each with an equal part of the caps, as the fleet benchmark does. Default: 1.")
    private int storeShardCount = 1;

    @Option(
            names = "--time-scale",
            paramLabel = "S",
            converter = PositiveNumber.class,
            description =
                    "Divides the trace's times, the store's latency, the scheduling interval and the time limit of 8 h. Default: 1.")
    private double timeScale = 1;

    @Option(
            names = "--time-limit",
            paramLabel = "DURATION",
            description = "Of simulated time. Default: 8h, divided by the time scale.")
    private @Nullable Duration timeLimit;

    @Option(
            names = "--detection-delay",
            paramLabel = "DURATION",
            description =
                    "The time to detect a worker's loss. Default: 5s, divided by the time scale.")
    private @Nullable Duration detectionDelay;

    @Option(
            names = "--election-delay",
            paramLabel = "DURATION",
            description =
                    "The time without a leader after its loss. Default: 1s, divided by the time scale, and at least 150ms.")
    private @Nullable Duration electionDelay;

    @Option(
            names = "--commit-delay",
            paramLabel = "DURATION",
            description =
                    "The time to replicate a metadata record, and so between stages. Default: 40ms.")
    private Duration commitDelay = Duration.ofMillis(40);

    @Option(
            names = "--startup-delay",
            paramLabel = "DURATION",
            description =
                    "The time from a replacement worker's start to its registration. Default: 1500ms.")
    private Duration startupDelay = toDuration(FLEET.startupSeconds());

    @Option(
            names = "--warmup",
            paramLabel = "DURATION",
            description =
                    "The time that each slot of a replacement worker loses to JIT compilation. Default: 3s.")
    private Duration warmup = toDuration(FLEET.warmupSeconds());

    @Option(
            names = "--cold-start",
            paramLabel = "DURATION",
            description =
                    "The time that a replacement worker loses in its first fetches; about 3s on one core. Default: 0s.")
    private Duration coldStart = Duration.ZERO;

    @Option(
            names = "--burst-jitter-s",
            paramLabel = "SECONDS",
            description =
                    "Moves each burst of a generated trace by up to this much. Default: 1500.")
    private int burstJitterSeconds = 1500;

    @Option(names = "--remove-notices", description = "Makes every revocation unannounced.")
    private boolean removesNotices;

    @Option(
            names = "--history-nights",
            paramLabel = "N",
            converter = PositiveCount.class,
            description = "First simulates N earlier trials, from which the policy learns.")
    private int historyTrialCount;

    @Option(
            names = "--history-trace",
            paramLabel = "TRACE",
            description =
                    "The profile or file of the earlier trials. Default: that of the trial itself.")
    private @Nullable String historyTraceName;

    @Option(
            names = "--autoscale",
            description =
                    "Lets the fleet controller choose up to --workers spot workers. New ones arrive after 90 to 240 s.")
    private boolean autoscales;

    @Option(
            names = "--deadline",
            paramLabel = "DURATION",
            description = "The job's deadline, in simulated time. Default: none.")
    private Duration deadline = Duration.ZERO;

    @Option(
            names = "--max-on-demand",
            paramLabel = "N",
            converter = PositiveCount.class,
            description =
                    "With --autoscale, allows this many on-demand workers for the deadline. Default: none.")
    private int maxOnDemandCount;

    @Option(
            names = "--uniform-progress",
            description = "With --autoscale, uses the Uniform Progress policy, for comparison.")
    private boolean usesUniformProgress;

    @Option(names = "--no-division", description = "Runs each task as one attempt, for comparison.")
    private boolean disablesDivision;

    @Option(
            names = "--broken-link-workers",
            paramLabel = "N",
            converter = PositiveCount.class,
            description =
                    "Machines with stalled links to a changing 15%% of their peers. Default: none.")
    private int brokenLinkWorkerCount;

    @Option(
            names = "--slow-workers",
            paramLabel = "N",
            converter = PositiveCount.class,
            description = "Machines that compute ten times slower. Default: none.")
    private int slowWorkerCount;

    @Option(
            names = "--workers-without-store",
            paramLabel = "N",
            converter = PositiveCount.class,
            description = "Machines that do not reach the store. Default: none.")
    private int withoutStoreWorkerCount;

    @Option(
            names = "--sample",
            paramLabel = "N",
            converter = PositiveCount.class,
            description =
                    "Simulates one in N slots and tasks, which is faster and approximate. N divides --cores. Default: 1.")
    private int sampleFactor = 1;

    Scenario createBaseline(boolean isShared) throws IOException {
        NetworkProfile network = networkOptions.createProfile();
        if (branchCount != null && jobReportPath != null) {
            throw new CommandException(
                    ExitCode.USAGE, "--branches and --job-report exclude each other");
        }
        JobProfile job =
                branchCount != null
                        ? BranchProfiles.createFullSize(branchCount, isShared)
                        : jobReportPath == null
                                ? JobProfile.createFullSize(isShared)
                                : JobProfile.fromReport(
                                        ExperimentFiles.readReport(jobReportPath), network);
        job = job.scaleData(dataScale);
        if (idealTime != null) {
            job = job.scaleWorkTo(toSeconds(idealTime) * workerCount * slotCount);
        }
        FleetProfile fleet =
                new FleetProfile(
                                workerCount,
                                slotCount,
                                (double) diskBudgetBytes,
                                network,
                                toSeconds(startupDelay),
                                toSeconds(warmup))
                        .withColdStart(toSeconds(coldStart));
        fleet =
                fleet.withAutoscaling(
                        new AutoscalingConfig(
                                autoscales ? workerCount : 0,
                                toDuration(
                                        toSeconds(AutoscalingConfig.DEFAULT_WORKER_STARTUP_TIME)
                                                / timeScale),
                                maxOnDemandCount,
                                usesUniformProgress
                                        ? AutoscalingConfig.FleetPolicy.UNIFORM_PROGRESS
                                        : AutoscalingConfig.FleetPolicy.LEAST_COST));
        double inputBytesPerSecond =
                1e6
                        * Objects.requireNonNullElse(
                                inputMegabytesPerSecond, 10 * storeMegabytesPerSecond);
        StoreProfile store =
                new StoreProfile(
                        storeMegabytesPerSecond * 1e6,
                        isShared ? 0 : inputBytesPerSecond,
                        STORE.latencySeconds() / timeScale,
                        storeShardCount);
        ControlProfile control =
                new ControlProfile(
                        Math.max(
                                MIN_QUANTUM_SECONDS,
                                CONTROL.quantumSeconds()
                                        * Math.max(1, sampleFactor / 2)
                                        / Math.max(1, timeScale)),
                        CONTROL.messageSeconds(),
                        detectionDelay == null
                                ? CONTROL.detectionSeconds() / timeScale
                                : toSeconds(detectionDelay),
                        toSeconds(commitDelay),
                        CONTROL.decisionLogSeconds() / timeScale,
                        electionDelay == null
                                ? Math.max(
                                        MIN_ELECTION_SECONDS, CONTROL.electionSeconds() / timeScale)
                                : toSeconds(electionDelay),
                        CONTROL.registrationGraceSeconds());
        return Scenario.createBaseline(
                        (disablesDivision ? job.removeDivision() : job)
                                .withDeadline(toSeconds(deadline)),
                        fleet,
                        store,
                        control,
                        timeLimit == null
                                ? Scenario.FULL_SIZE_TIME_LIMIT_SECONDS / timeScale
                                : toSeconds(timeLimit))
                .withWorkerFaults(
                        new WorkerFaults(
                                brokenLinkWorkerCount, slowWorkerCount, withoutStoreWorkerCount))
                .withSampleFactor(sampleFactor);
    }

    /** {@code name} is {@code none}, the name of a trace profile, or a file. */
    TraceSource createTraceSource(String name) throws IOException {
        for (TraceProfile profile : TraceProfile.values()) {
            if (profile.getName().equals(name)) {
                return new TraceSource(
                        name,
                        seed ->
                                adjustTrace(
                                        TraceGenerator.generateTrace(
                                                profile, seed, burstJitterSeconds)));
            }
        }
        Trace trace =
                name.equals("none") ? Trace.EMPTY : adjustTrace(Trace.readTrace(Path.of(name)));
        return new TraceSource(name, _ -> trace);
    }

    History createHistory(RevocationStatistics initialStatistics) throws IOException {
        return new History(
                initialStatistics,
                historyTrialCount,
                historyTraceName == null ? null : createTraceSource(historyTraceName));
    }

    private Trace adjustTrace(Trace trace) {
        return (removesNotices ? trace.removeNotices() : trace).scaleTime(timeScale);
    }

    private static Duration toDuration(double seconds) {
        return Duration.ofNanos(Math.round(seconds * 1e9));
    }

    static double toSeconds(Duration duration) {
        return duration.toNanos() / 1e9;
    }
}
