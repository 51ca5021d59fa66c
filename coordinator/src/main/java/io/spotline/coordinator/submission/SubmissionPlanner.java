package io.spotline.coordinator.submission;

import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.format.source.PinnedInputs;
import io.spotline.plan.ExcludedItems;
import io.spotline.plan.InputLimits;
import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.Branch;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.scheduler.PolicyKind;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.CommittedOutputs;
import io.spotline.storage.output.OutputConflictException;
import io.spotline.storage.output.OutputPublisher;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Turns a request into a {@code job_submitted} record, or refuses it. Thread-safe. */
public final class SubmissionPlanner {
    private static final Duration DEFAULT_RETENTION = Duration.ofDays(3);
    private static final Duration MAX_RETENTION = Duration.ofDays(3650);

    private final ObjectStore store;
    private final StoreLayout layout;
    private final JarRepository jars;

    public SubmissionPlanner(ObjectStore store, StoreLayout layout, JarRepository jars) {
        this.store = store;
        this.layout = layout;
        this.jars = jars;
    }

    public JarRepository getJars() {
        return jars;
    }

    /** Makes the checks that need no I/O, and returns the submission without pinned inputs. */
    public JobSubmitted createSubmission(SubmitRequest request, long jobId)
            throws RequestRefusedException {
        if (!Releases.isCompatible(request.getRelease())) {
            throw ErrorCode.INCOMPATIBLE_RELEASE.createException(
                    Releases.formatMismatch("the client", request.getRelease(), "the leader"));
        }
        checkOptions(request);
        GraphValidator.validateGraph(request.getGraph());
        Optional<String> excess =
                ExcludedItems.describeExcess(
                        request.getGraph(), request.getOptions().getMaxFailedBranchCount());
        if (excess.isPresent()) {
            throw ErrorCode.PLANNING_FAILED.createException(excess.get());
        }
        SizeLimits.checkLimit(
                "the size of graph.pinned_inputs in bytes",
                request.getGraph().getPinnedInputsList().stream()
                        .flatMap(input -> input.getFilesList().stream())
                        .mapToLong(file -> file.getContent().size())
                        .sum(),
                PinnedInputs.MAX_BYTES);
        JobOptions options = resolveRetention(request.getOptions());
        checkCacheOptions(options, request.getGraph());
        return JobSubmitted.newBuilder()
                .setDefinition(
                        JobDefinition.newBuilder()
                                .setJobId(jobId)
                                .setName(
                                        request.getName().isEmpty()
                                                ? request.getClassName()
                                                : request.getName())
                                .setJarSha256(request.getJarSha256())
                                .setClassName(request.getClassName())
                                .putAllArguments(request.getArgumentsMap())
                                .setFingerprint(request.getGraph().getFingerprint())
                                .setVerifyDeterminism(request.getVerifyDeterminism())
                                .setRetainsNothing(
                                        options.getRetentionSeconds() == 0
                                                && options.getCacheName().isEmpty()
                                                // Tracing shows whether a process of a failed
                                                // command was killed.
                                                && options.getMaxFailedBranchCount() == 0)
                                .setOutputUri(normalizeOutputUri(request.getOutputUri(), jobId))
                                .setCheckpointUri(layout.getCheckpointUri(jobId)))
                .setGraph(request.getGraph())
                .setOptions(options)
                .setIdempotencyKey(request.getIdempotencyKey())
                .build();
    }

    /** Returns the simple name of a job's class. */
    public static String getDefaultName(String className) {
        return className.replaceFirst(".*[.$]", "");
    }

    /** Makes the checks that need no graph. */
    public static void checkOptions(SubmitRequest request) throws RequestRefusedException {
        SizeLimits.checkLimit(
                "the length of name", request.getName().length(), SizeLimits.MAX_NAME_LENGTH);
        SizeLimits.checkLimit(
                "the length of idempotency_key",
                request.getIdempotencyKey().length(),
                SizeLimits.MAX_NAME_LENGTH);
        try {
            PolicyKind.parseName(request.getOptions().getPolicy());
        } catch (IllegalArgumentException e) {
            throw ErrorCode.UNKNOWN_POLICY.createException(String.valueOf(e.getMessage()));
        }
        if (request.getOptions().getMinWorkerCount() < 0) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "min_worker_count="
                            + request.getOptions().getMinWorkerCount()
                            + " is negative");
        }
        checkJobLimit("max_failed_branch_count", request.getOptions().getMaxFailedBranchCount());
        SizeLimits.checkLimit(
                "max_failed_branch_count",
                request.getOptions().getMaxFailedBranchCount(),
                SizeLimits.MAX_FAILED_BRANCH_COUNT);
        checkJobLimit("deadline_seconds", request.getOptions().getDeadlineSeconds());
        checkJobLimit("max_bill_ratio", request.getOptions().getMaxBillRatio());
        checkJobLimit("idle_timeout_seconds", request.getOptions().getIdleTimeoutSeconds());
        checkJobLimit("record_timeout_seconds", request.getOptions().getRecordTimeoutSeconds());
    }

    public static void checkCacheName(String name) throws RequestRefusedException {
        if (!name.matches(CacheEntries.NAME_REGEX)) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "cache_name=\"%.100s\" must be 1 to 64 lower-case letters, digits, periods, hyphens or underscores, and start with a letter or a digit"
                            .formatted(name));
        }
    }

    private static void checkCacheOptions(JobOptions options, StageGraph graph)
            throws RequestRefusedException {
        checkJobLimit("cache_ttl_seconds", options.getCacheTtlSeconds());
        checkJobLimit("max_cache_bytes", (double) options.getMaxCacheBytes());
        String problem = null;
        if (options.getCacheName().isEmpty()) {
            if (options.getCacheTtlSeconds() > 0 || options.getMaxCacheBytes() > 0) {
                problem =
                        "cache_ttl_seconds (--cache-ttl) and max_cache_bytes (--cache-size) require cache_name (--cache)";
            }
        } else {
            checkCacheName(options.getCacheName());
            if (graph.getScattersCount() == 0) {
                problem =
                        "cache_name (--cache) saves branches, but the job does not call Pipeline.scatter; use --resume to reuse its stages";
            } else if (graph.getStageIdentitiesCount() == 0
                    || !graph.getBranchesList().stream().allMatch(Branch::hasIdentity)) {
                problem = "cache_name requires a graph whose stages and branches have identities";
            }
        }
        if (problem != null) {
            throw ErrorCode.INVALID_REQUEST.createException(problem);
        }
    }

    private static JobOptions resolveRetention(JobOptions options) throws RequestRefusedException {
        checkJobLimit("retention_seconds", options.getRetentionSeconds());
        String problem = null;
        if (options.getRetentionSeconds() > (double) MAX_RETENTION.toSeconds()) {
            problem =
                    "retention_seconds=%s exceeds %d days"
                            .formatted(options.getRetentionSeconds(), MAX_RETENTION.toDays());
        } else if (options.getRetainsCompleted()
                && options.hasRetentionSeconds()
                && options.getRetentionSeconds() == 0) {
            problem =
                    "retains_completed (--retain-completed) requires retention_seconds (--retain) above 0";
        } else if (!options.getResumedJobId().matches("(\\p{XDigit}{16})?")) {
            problem =
                    "resumed_job_id=%.100s does not have 16 hexadecimal digits"
                            .formatted(options.getResumedJobId());
        } else if (options.getResumedJobId().isEmpty() && options.getRerunStagesCount() > 0) {
            problem = "rerun_stages (--rerun) requires resumed_job_id (--resume)";
        }
        if (problem != null) {
            throw ErrorCode.INVALID_REQUEST.createException(problem);
        }
        return options.hasRetentionSeconds()
                ? options
                : options.toBuilder()
                        .setRetentionSeconds((double) DEFAULT_RETENTION.toSeconds())
                        .build();
    }

    private static void checkJobLimit(String name, double value) throws RequestRefusedException {
        if (!(value >= 0 && Double.isFinite(value))) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    name + "=" + value + " must be finite and at least 0");
        }
    }

    /** Returns the one spelling of the URI, so that reservations can be compared as text. */
    private String normalizeOutputUri(String outputUri, long jobId) throws RequestRefusedException {
        String normalized;
        try {
            if (StorageUris.isS3Uri(outputUri)) {
                normalized = outputUri.replaceFirst("/+$", "");
                String key = StorageUris.getKey(normalized);
                if (!key.isEmpty() && !StorageUris.isContainedPath(key)) {
                    throw new IllegalArgumentException(
                            outputUri + " has an empty, . or .. segment");
                }
            } else {
                normalized = StorageUris.formatFileUri(StorageUris.getPath(outputUri));
            }
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "invalid output_uri: " + e.getMessage());
        }
        if (layout.overlapsUri(normalized) && !outputUri.equals(layout.getResultUri(jobId))) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "output_uri=%s overlaps the cluster's own data under %s"
                            .formatted(outputUri, layout.storeUri()));
        }
        return normalized;
    }

    /** Refuses an output that exists, or is inside a committed one. */
    public void checkOutputIsAbsent(String outputUri) throws IOException {
        if (new OutputPublisher(store).isOutputPresent(outputUri)) {
            throw ErrorCode.OUTPUT_EXISTS.createException(
                    "output " + outputUri + " already exists");
        }
        try {
            new CommittedOutputs(store).checkWritable(StorageUris.joinUri(outputUri, "*"));
        } catch (OutputConflictException e) {
            throw ErrorCode.OUTPUT_EXISTS.createException(String.valueOf(e.getMessage()));
        }
    }

    /**
     * Checks the jar in the store, and returns the submission with its splits. Adds their size to
     * {@code memory}.
     */
    public JobSubmitted pinInputs(
            JobSubmitted submission, long currentJarGeneration, ByteBudget.Reservation memory)
            throws IOException {
        JobDefinition definition = submission.getDefinition();
        long jarGeneration = jars.findGeneration(currentJarGeneration, definition.getJarSha256());
        jars.checkClass(jarGeneration, definition.getJarSha256(), definition.getClassName());
        StageGraph.Builder graph = submission.getGraph().toBuilder();
        new SourcePinner(store, submission.getSerializedSize(), memory).pinSources(graph);
        PlanLimits.checkSplitCounts(graph.build());
        InputLimits.scaleLimits(graph);
        ManifestLimit.checkGraph(graph.build());
        String jarUri = layout.getJarUri(jarGeneration, definition.getJarSha256());
        return submission.toBuilder()
                .setDefinition(definition.toBuilder().setJarUri(jarUri))
                .setJarBytes(store.headObject(jarUri).length())
                .setJarGeneration(jarGeneration)
                .setGraph(graph)
                .build();
    }
}
