package io.spotline.coordinator.planning;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.submission.RequestRefusedException;
import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.message.PlanningOrder;
import io.spotline.protocol.message.PlanningReply;
import io.spotline.protocol.message.SqlQuery;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;

/** A submission without a graph, whose fields are consistent. */
public final class PlanningRequest {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration MAX_TIMEOUT = Duration.ofDays(1);
    private static final String DEFAULT_RESULT_FORMAT = "parquet";

    private final SubmitRequest request;
    private final String outputUri;
    private final ByteString digest;
    private final ByteString directoryIndependentDigest;

    public PlanningRequest(SubmitRequest request) throws IOException {
        checkRequest(request);
        this.request = request;
        outputUri = resolveOutputUri();
        digest = computeDigest(request.toBuilder());
        // No valid request has this working_directory.
        directoryIndependentDigest =
                computeDigest(request.toBuilder().setWorkingDirectory("*").setOutputUri(outputUri));
    }

    private static void checkRequest(SubmitRequest request) throws RequestRefusedException {
        SqlQuery sql = request.getSql();
        double timeoutSeconds = request.getPlanningTimeoutSeconds();
        String problem = null;
        if (request.hasGraph() || !request.getPackedBranches().isEmpty()) {
            problem = "sql excludes graph and packed_branches";
        } else if (request.hasSql() != request.getJarSha256().isEmpty()
                || request.hasSql() != request.getClassName().isEmpty()) {
            problem = "a submission needs either sql, or jar_sha256 and class_name";
        } else if (request.getIdempotencyKey().isEmpty()) {
            problem = "a submission without a graph needs an idempotency_key";
        } else if (!request.hasSql() && request.getOutputUri().isEmpty()) {
            problem = "a jar needs an output_uri";
        } else if (!request.getWorkingDirectory().matches("(/[^\0]*)?")) {
            problem =
                    "working_directory=%.200s is no absolute path"
                            .formatted(request.getWorkingDirectory());
        } else if (!(timeoutSeconds >= 0 && timeoutSeconds <= (double) MAX_TIMEOUT.toSeconds())) {
            problem =
                    "planning_timeout_seconds=%s must be from 0 to %d"
                            .formatted(timeoutSeconds, MAX_TIMEOUT.toSeconds());
        } else if (!sql.getResultFormat().matches("(parquet|json)?")) {
            problem =
                    "sql.result_format=%.200s must be parquet or json"
                            .formatted(sql.getResultFormat());
        }
        if (problem != null) {
            throw ErrorCode.INVALID_REQUEST.createException(problem);
        }
    }

    private static ByteString computeDigest(SubmitRequest.Builder request) throws IOException {
        HashingOutputStream hashing =
                new HashingOutputStream(Hashing.sha256(), OutputStream.nullOutputStream());
        CodedOutputStream output = CodedOutputStream.newInstance(hashing);
        // This sorts the entries of maps.
        output.useDeterministicSerialization();
        // As with a graph, a repetition can have other options.
        request.clearOptions().clearRelease().clearPlanningTimeoutSeconds().build().writeTo(output);
        output.flush();
        return ByteString.copyFrom(hashing.hash().asBytes());
    }

    /** Equal for the repetitions of one submission. */
    public ByteString getDigest() {
        return digest;
    }

    /** Returns the digest to store with the job that {@code reply} describes. */
    ByteString getJobDigest(PlanningReply reply) {
        return reply.getIsDirectoryIndependent() ? directoryIndependentDigest : digest;
    }

    /** Returns whether this request repeats that of the job with {@code jobDigest}. */
    public boolean matchesDigest(ByteString jobDigest) {
        return jobDigest.equals(digest) || jobDigest.equals(directoryIndependentDigest);
    }

    SubmitRequest getMessage() {
        return request;
    }

    String getResultFormat() {
        String format = request.getSql().getResultFormat();
        return format.isEmpty() ? DEFAULT_RESULT_FORMAT : format;
    }

    /** Returns an empty string for a request without an output. */
    String getOutputUri() {
        return outputUri;
    }

    private String resolveOutputUri() throws RequestRefusedException {
        String text = request.getOutputUri();
        if (text.isEmpty()) {
            return text;
        } else if (request.getWorkingDirectory().isEmpty()
                && !text.startsWith("/")
                && !text.contains("://")) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "output_uri=%.200s is relative, and there is no working_directory"
                            .formatted(text));
        }
        try {
            return StorageUris.resolveUri(text, Path.of(getWorkingDirectory()));
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "invalid output_uri: " + e.getMessage());
        }
    }

    private String getWorkingDirectory() {
        return request.getWorkingDirectory().isEmpty() ? "/" : request.getWorkingDirectory();
    }

    /** The order for a jar still lacks its URI. */
    PlanningOrder.Builder createOrder() {
        double timeoutSeconds = request.getPlanningTimeoutSeconds();
        PlanningOrder.Builder order =
                PlanningOrder.newBuilder()
                        .setWorkingDirectory(getWorkingDirectory())
                        .setIdentifiesBranches(
                                CacheEntries.needsBranchIdentities(request.getOptions()))
                        .setTimeoutMillis(
                                timeoutSeconds == 0
                                        ? DEFAULT_TIMEOUT.toMillis()
                                        : (long) Math.ceil(timeoutSeconds * 1000));
        return request.hasSql()
                ? order.setSql(
                        request.getSql().toBuilder()
                                .setResultFormat(getResultFormat())
                                .putAllParameters(request.getArgumentsMap()))
                : order.setJarSha256(request.getJarSha256())
                        .setClassName(request.getClassName())
                        .putAllArguments(request.getArgumentsMap());
    }
}
