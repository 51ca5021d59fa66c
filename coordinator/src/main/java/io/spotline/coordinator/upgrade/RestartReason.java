package io.spotline.coordinator.upgrade;

import io.spotline.plan.GraphSources;
import io.spotline.plan.SourceSplits;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageIdentity;
import java.util.function.Predicate;

/**
 * A change of the records that a job computes. No code reproduces the earlier records, so an
 * affected job discards all its stages. It keeps its plan: the stages, the pinned splits, the
 * fingerprint and the plan version. A predicate must be true whenever it is unsure.
 */
enum RestartReason {
    COMMON_POOL_SIZE(
            2,
            "the common pool of parallel streams has a fixed size",
            RestartReason::mayRunParallelStream),
    LOOKUP_LISTS(
            5,
            "a parallel stream splits the values of a lookup alike on every worker",
            job ->
                    mayRunParallelStream(job)
                            && job.code().refersTo("io/spotline/api/Lookup", "getAll")),
    TABLE_FORMATS(
            3,
            "the records of CSV and TSV files are corrected",
            job -> job.code().refersTo("io/spotline/api/Pipeline", "(read|load|create)[CT]sv.*")),
    GENOMIC_FORMATS(
            5,
            "the records of genomic formats are corrected",
            job -> job.code().refersTo("io/spotline/genomics/", ".*")),
    COMMAND_OUTPUT(
            3,
            "the locale of commands and the reading of their output are corrected",
            job -> job.code().refersTo("io/spotline/api/Command", ".*")),
    NAMED_FILES(
            3,
            "named files are encoded and listed differently",
            job -> job.code().refersTo("io/spotline/api/FileSink", ".*")),
    REJECTED_RECORDS(
            3,
            "rejected records name other inputs and operators",
            job -> job.submission().getGraph().hasRejectsOutput()),
    REUSED_STAGES(
            5,
            "the equality of its reused stages or cached branches is not proven",
            job -> job.submission().hasResumption() || job.submission().hasCacheLookup()),
    MATH_INTRINSICS(
            4,
            "Math.log, exp, pow and the like give the results of StrictMath",
            job ->
                    job.code().refersTo("java/lang/Math", "sin|cos|tanh?|log(10)?|exp|pow|cbrt")
                            // These call such methods.
                            || job.code().refersTo("", "nextGaussian|nextExponential")
                            || job.code().refersTo("java/awt/", ".*")),
    SIDE_FILES(
            4,
            "the partitions of side files hold only their digest",
            job ->
                    job.submission().getGraph().getStagesList().stream()
                            .flatMap(stage -> stage.getOperatorNamesList().stream())
                            .anyMatch(name -> name.startsWith("side files"))),
    BRANCH_TABLES(
            5,
            "a divided task of a branch reads the right lookup tables",
            job -> hasSequentialBranchSource(job.submission().getGraph())),
    SIGNALLED_COMMANDS(
            5,
            "the output of a command with a killed process is discarded",
            job -> mayRunCommand(job.submission().getGraph())),
    TABLE_COLUMNS(
            5,
            "the columns of Parquet, CSV and TSV files are matched and converted exactly",
            job ->
                    job.code()
                                    .refersTo(
                                            "io/spotline/api/Pipeline",
                                            "(read|create)(Parquet|Csv|Tsv).*")
                            && GraphSources.streamSources(job.submission().getGraph())
                                    .anyMatch(source -> !source.getGlob().isEmpty())),
    DERIVED_OPERATORS(
            5,
            "the records of distinct, overlapJoin and estimateQuantilesByKey are corrected",
            job ->
                    job.code()
                            .refersTo(
                                    "io/spotline/api/",
                                    "distinct|overlapJoin|estimateQuantilesByKey")),
    COUNTED_KEYS(
            5,
            "a counter in a key function counts each record once",
            job ->
                    job.submission().getGraph().getCounterNamesCount() > 0
                            && job.code()
                                    .refersTo(
                                            "io/spotline/api/",
                                            "broadcast|withUnchangedKeys|orderValuesBy|estimate.*")),
    EXCLUDED_BRANCHES(
            5,
            "a fault of a machine or of a shared file excludes no branch",
            job -> job.submission().getOptions().getMaxFailedBranchCount() > 0);

    /** The protocol version of the last release with the earlier records. */
    private final int lastProtocolVersion;

    /** Completes "... this release, in which ...". */
    final String description;

    @SuppressWarnings("ImmutableEnumChecker")
    private final Predicate<EarlierJob> isAffected;

    RestartReason(int lastProtocolVersion, String description, Predicate<EarlierJob> isAffected) {
        this.lastProtocolVersion = lastProtocolVersion;
        this.description = description;
        this.isAffected = isAffected;
    }

    boolean appliesTo(EarlierJob job) {
        return JobUpgrader.getProtocolVersion(job.submission()) <= lastProtocolVersion
                && isAffected.test(job);
    }

    private static boolean mayRunParallelStream(EarlierJob job) {
        return job.code().refersTo("java/", "parallel.*|commonPool|getCommonPoolParallelism")
                || job.code().refersTo("java/util/stream/StreamSupport", ".*");
    }

    /** The identity of a template stage does not show the commands of its branches. */
    private static boolean mayRunCommand(StageGraph graph) {
        return graph.getStageIdentitiesList().stream().anyMatch(StageIdentity::getHasCommand)
                || (graph.getBranchesCount() > 0 && graph.getHasCommands());
    }

    private static boolean hasSequentialBranchSource(StageGraph graph) {
        return graph.getBranchesList().stream()
                .flatMap(branch -> branch.getSourcesList().stream())
                .flatMap(source -> source.getTasksList().stream())
                .anyMatch(task -> SourceSplits.isSequential(task.getSplitsList()));
    }
}
