package io.spotline.coordinator.upgrade;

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
            job ->
                    job.code().refersTo("java/", "parallel.*|commonPool|getCommonPoolParallelism")
                            || job.code().refersTo("java/util/stream/StreamSupport", ".*")),
    TABLE_FORMATS(
            3,
            "the records of CSV and TSV files are corrected",
            job -> job.code().refersTo("io/spotline/api/Pipeline", "(read|load|create)[CT]sv.*")),
    GENOMIC_FORMATS(
            3,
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
            4,
            "the equality of its reused stages is not proven",
            job -> job.submission().hasResumption()),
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
                            .anyMatch(name -> name.startsWith("side files")));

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
}
