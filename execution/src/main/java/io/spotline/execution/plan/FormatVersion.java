package io.spotline.execution.plan;

import io.spotline.api.InputFormat;
import io.spotline.api.TsvOptions;
import io.spotline.format.source.LegacyInputFormat;
import io.spotline.protocol.message.JobStart;

/**
 * The rules by which a job reads files and runs commands. A job pins them at submission, so that an
 * unfinished job of an earlier release still gives its recorded digests. The number is stored as
 * {@code StageGraph.format_version}.
 */
enum FormatVersion {
    /**
     * Up to release 0.2.0: commands run under {@code LC_ALL=C}, TSV quotes are literal, and CSV
     * files are not split.
     */
    V0(0),
    /** Release 0.3.0: also {@link io.spotline.api.FileSplit#usesLegacyRules}. */
    V1(1),
    V2(2);

    final int number;

    FormatVersion(int number) {
        this.number = number;
    }

    boolean usesLegacyRules() {
        return this == V0 || this == V1;
    }

    <T> InputFormat<T> applyRules(InputFormat<T> format) {
        return usesLegacyRules() ? new LegacyInputFormat<>(format) : format;
    }

    /** In a legacy job, {@code readTsv} treats quotes as ordinary text. */
    TsvOptions applyLiteralQuotes(TsvOptions options) {
        return usesLegacyRules() ? options.withLiteralQuotes() : options;
    }

    static FormatVersion findVersion(DefinitionContext context) {
        if (!(context instanceof DefinitionContext.Worker(JobStart start))) {
            return V2;
        }
        int number = start.getGraph().getFormatVersion();
        for (FormatVersion version : values()) {
            if (version.number == number) {
                return version;
            }
        }
        throw new IllegalArgumentException(
                "format_version=%d of the job is from a later release; upgrade the workers"
                        .formatted(number));
    }
}
