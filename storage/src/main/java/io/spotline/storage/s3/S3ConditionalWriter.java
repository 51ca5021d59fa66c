package io.spotline.storage.s3;

import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.WriteGuard;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Implements both forms of {@link ObjectStore#putIfAbsent} on S3. */
final class S3ConditionalWriter {
    private static final int MAX_REFUSAL_COUNT = 5;
    private static final String MISMATCHING_MD5 = Base64.getEncoder().encodeToString(new byte[16]);

    private static final class RefusedPutException extends StorageException {
        private static final long serialVersionUID = 1;

        final Exception refusal;

        RefusedPutException(String uri, Exception refusal) {
            super(uri, "the store refused the PUT of " + uri, refusal);
            this.refusal = refusal;
        }
    }

    private final S3Client client;
    private final S3Requests requests;
    private final S3Uploader uploader;
    private final S3Deleter deleter;

    /** The code and message with which the store has refused the latest guarded PUT. */
    private final Map<String, String> refusalsByUri = new ConcurrentHashMap<>();

    S3ConditionalWriter(
            S3Client client, S3Requests requests, S3Uploader uploader, S3Deleter deleter) {
        this.client = client;
        this.requests = requests;
        this.uploader = uploader;
        this.deleter = deleter;
    }

    boolean putIfAbsent(String uri, byte[] content) throws IOException {
        return sendConditionalPut(uri, content, /* stopsAtRefusal= */ false);
    }

    boolean putIfAbsent(String uri, byte[] content, WriteGuard guard) throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            if (attemptCount > 1 || guard.wasRefused()) {
                probePut(uri, content);
            }
            guard.beginAttempt();
            refusalsByUri.remove(uri);
            try {
                return sendConditionalPut(uri, content, /* stopsAtRefusal= */ true);
            } catch (RefusedPutException e) {
                if (e.refusal instanceof S3Exception reply) {
                    refusalsByUri.put(uri, describeError(reply));
                }
                guard.recordRefusal();
                if (attemptCount == MAX_REFUSAL_COUNT) {
                    throw requests.translateFailure(uri, e.refusal);
                }
            }
        }
    }

    void checkPutAccess(String uri) throws IOException {
        if (probePut(uri, new byte[1])) {
            deleter.deleteObjects(List.of(uri));
        }
    }

    /**
     * Sends the PUT with a wrong Content-MD5, which the store compares after it has authorized and
     * admitted the request. Throws if it still refuses the request before that.
     *
     * @return whether the store has ignored the mismatch, and created the object
     */
    private boolean probePut(String uri, byte[] content) throws IOException {
        var body = S3Uploader.Body.wrapBytes(content);
        PutObjectRequest request =
                PutObjectRequest.builder()
                        .bucket(StorageUris.getBucket(uri))
                        .key(StorageUris.getKey(uri))
                        .checksumCRC32C(body.checksum())
                        .contentMD5(MISMATCHING_MD5)
                        .ifNoneMatch("*")
                        .build();
        return requests.sendWithRetries(
                uri,
                progress -> {
                    try {
                        client.putObject(request, body.createRequestBody(progress));
                        return true;
                    } catch (S3Exception e) {
                        if (!isProbeAdmitted(uri, e)) {
                            throw e;
                        }
                        return false;
                    }
                });
    }

    /**
     * Stores differ in their error code for the probe's Content-MD5, so status 400 is a refusal
     * only if it concerns the credentials or the key of KMS, or repeats the error of the PUT
     * itself.
     */
    private boolean isProbeAdmitted(String uri, S3Exception reply) {
        return reply.statusCode() == 412
                || S3Requests.getErrorCode(reply).equals("BadDigest")
                || (reply.statusCode() == 400
                        && !S3Requests.getErrorCode(reply).startsWith("KMS.")
                        && !S3Requests.TOKEN_ERROR_CODES.contains(S3Requests.getErrorCode(reply))
                        && !describeError(reply).equals(refusalsByUri.get(uri)));
    }

    private static String describeError(S3Exception reply) {
        AwsErrorDetails details = reply.awsErrorDetails();
        return details == null ? "" : details.errorCode() + ": " + details.errorMessage();
    }

    /** A gateway's status 503, which has no S3 error code, can follow an applied request. */
    private static boolean isRefusal(RuntimeException failure) {
        if (!(failure instanceof S3Exception reply)) {
            return failure.getCause() instanceof ConnectException;
        }
        int status = reply.statusCode();
        return (status >= 300 && status < 500 && status != 412)
                || (status == 503 && !S3Requests.getErrorCode(reply).isEmpty());
    }

    private boolean sendConditionalPut(String uri, byte[] content, boolean stopsAtRefusal)
            throws IOException {
        var body = S3Uploader.Body.wrapBytes(content);
        AtomicInteger putCount = new AtomicInteger();
        return requests.sendWithRetries(
                uri,
                progress -> {
                    boolean isFirstPut = putCount.incrementAndGet() == 1;
                    try {
                        deleter.recordVersionId(
                                uri,
                                uploader.sendPut(
                                                uri, body, S3Uploader.Precondition.ABSENT, progress)
                                        .versionId());
                        return true;
                    } catch (SdkException | UncheckedIOException e) {
                        int status = e instanceof S3Exception refusal ? refusal.statusCode() : 0;
                        if (stopsAtRefusal && isFirstPut && isRefusal(e)) {
                            throw new RefusedPutException(uri, e);
                        }
                        if (status != 0 && status != 409 && status != 412) {
                            throw e;
                        }
                        // The existing object may come from an attempt whose reply was lost.
                        boolean hasContent;
                        try {
                            hasContent = compareContent(uri, content, e);
                        } catch (SdkClientException _) {
                            // MinIO closes the connection after it has refused an empty PUT, and
                            // would do so again after the next one.
                            hasContent = compareContent(uri, content, e);
                        }
                        // Only status 412 shows that the store has evaluated the condition.
                        if (!hasContent && status != 412) {
                            throw new IOException("the conditional PUT failed: " + e, e);
                        }
                        return hasContent;
                    }
                });
    }

    private boolean compareContent(String uri, byte[] content, Exception putFailure)
            throws IOException {
        String bucket = StorageUris.getBucket(uri);
        String key = StorageUris.getKey(uri);
        try (var response = client.getObject(get -> get.bucket(bucket).key(key))) {
            if (!Objects.equals(response.response().contentLength(), (long) content.length)) {
                CutReplies.abortMismatch(response);
                return false;
            }
            byte[] storedContent = response.readAllBytes();
            if (storedContent.length != content.length) {
                throw new EOFException("the response ended at offset=" + storedContent.length);
            }
            return Arrays.equals(storedContent, content);
        } catch (S3Exception e) {
            if (e.statusCode() == 404) {
                throw new IOException("the conditional PUT failed: " + putFailure, putFailure);
            }
            throw e;
        }
    }
}
