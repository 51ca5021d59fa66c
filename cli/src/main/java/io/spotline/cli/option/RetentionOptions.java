package io.spotline.cli.option;

import io.spotline.protocol.message.JobOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a job keeps after its end, and what it takes over from an earlier one. */
final class RetentionOptions {
    @Option(
            names = "--resume",
            paramLabel = "JOB",
            description = "Reuses the unchanged stages of this ended job.")
    private String resumedJobId = "";

    @Option(
            names = "--rerun",
            paramLabel = "STAGE",
            description =
                    "With --resume: a stage's index, or the name of a stage or operator, from which everything runs again.")
    private List<String> rerunStages = new ArrayList<>();

    @Option(
            names = "--retain",
            paramLabel = "DURATION",
            description =
                    "How long a failed or cancelled job keeps its data; 0 for none. Default: 72h.")
    private @Nullable Duration retention;

    @Option(names = "--retain-completed", description = "Keeps the data of a completed job too.")
    private boolean retainsCompleted;

    @Option(
            names = "--cache",
            paramLabel = "NAME",
            description =
                    "Reuses the unchanged branches in this cache, and saves the others in it.")
    private String cacheName = "";

    @Option(
            names = "--cache-ttl",
            paramLabel = "DURATION",
            description = "How long the job's cache entries stay without a use. Default: 720h.")
    private Duration cacheTtl = Duration.ZERO;

    @Option(
            names = "--cache-size",
            paramLabel = "SIZE",
            converter = Converters.ByteSize.class,
            description =
                    "Deletes the least recently used entries above this size. Default: no limit.")
    private long maxCacheBytes;

    JobOptions.Builder addOptions(JobOptions.Builder options) {
        options.setCacheName(cacheName)
                .setCacheTtlSeconds(cacheTtl.toMillis() / 1e3)
                .setMaxCacheBytes(maxCacheBytes);
        options.setResumedJobId(resumedJobId)
                .addAllRerunStages(rerunStages)
                .setRetainsCompleted(retainsCompleted);
        if (retention != null) {
            options.setRetentionSeconds(retention.toMillis() / 1e3);
        }
        return options;
    }
}
