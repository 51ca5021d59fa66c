package io.spotline.storage.s3;

import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ParallelTransfers;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Runs S3 requests with retries, a stall timeout and interruption.
 *
 * <p>A socket has no write timeout, and a platform thread that blocks on one ignores interrupts.
 * Each attempt therefore runs on a virtual thread, whose interruption closes its socket.
 */
final class S3Requests {
    private static final Logger LOGGER = LoggerFactory.getLogger(S3Requests.class);
    private static final long FIRST_BACKOFF_MILLIS = 25;
    private static final long MAX_BACKOFF_MILLIS = 2_000;
    private static final int MAX_PROBE_COUNT = 30;
    private static final int MIN_UPLOAD_PROBE_COUNT = 2;
    private static final long MIN_UPLOAD_BYTES_PER_SECOND = 1024;
    // What the sockets of both ends can hold, and the lowest rate at which a first attempt waits.
    private static final long MAX_BUFFERED_BYTES = 8 << 20;
    private static final long MIN_BUFFERED_BYTES_PER_SECOND = 32 << 10;
    private static final Duration SLOW_STORE_DURATION = Duration.ofMinutes(10);
    // Long enough for a credentials endpoint to restart, or for a provider to refresh a token.
    private static final Duration CREDENTIALS_RETRY_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration REFUSAL_RETRY_TIMEOUT = Duration.ofMillis(500);
    static final Set<String> TOKEN_ERROR_CODES =
            Set.of("ExpiredToken", "InvalidToken", "TokenRefreshRequired");
    private static final Set<String> TRANSIENT_ERROR_CODES =
            Set.of(
                    "RequestTimeout",
                    "RequestTimeoutException",
                    "LimitExceededException",
                    "KMS.ThrottlingException",
                    "IncompleteBody",
                    // The body was damaged in transit. MinIO has a code of its own for checksums.
                    "BadDigest",
                    "XAmzContentChecksumMismatch",
                    "XAmzContentSHA256Mismatch",
                    "InternalError",
                    "ServiceUnavailable",
                    "OperationAborted",
                    "ConditionalRequestConflict");

    /** One attempt. A {@link StorageException} from it is final; other I/O errors are retried. */
    interface Request<T> {
        T send(Progress progress) throws IOException;
    }

    /** Tells the waiting thread that an attempt is alive. */
    static final class Progress {
        private volatile long lastActivityNanos = System.nanoTime();
        private volatile boolean isCompletion;
        private volatile long uploadLength = -1;
        private volatile long bufferedBytes;
        private volatile boolean hasCredentials;

        void recordActivity() {
            lastActivityNanos = System.nanoTime();
        }

        /** Records progress in sending a body of {@code length} bytes in total. */
        void recordUploadActivity(long length) {
            uploadLength = length;
            recordActivity();
        }

        /** Records that {@code byteCount} further bytes of the body go to the socket. */
        void recordSentBytes(int byteCount) {
            bufferedBytes = Math.min(MAX_BUFFERED_BYTES, bufferedBytes + byteCount);
        }

        /**
         * Extends the stall timeout for the completion of a multipart upload, which can take
         * minutes, and with which a repetition would conflict.
         */
        void recordCompletionStart() {
            isCompletion = true;
        }
    }

    /** The credentials provider has failed or has not replied. */
    private static final class CredentialsException extends IOException {
        private static final long serialVersionUID = 1;

        CredentialsException(Exception cause) {
            super("cannot obtain AWS credentials: " + cause.getMessage(), cause);
        }
    }

    /** How long a kind of failure is retried, and what it is reported as afterwards. */
    private record Retry(Duration timeout, StorageException finalFailure) {}

    private final S3Client client;
    private final AwsCredentialsProvider credentials;
    private final S3Config config;

    /** Is in the future if an upload has recently succeeded after an extension of its timeout. */
    private volatile long slowStoreEndNanos = System.nanoTime();

    S3Requests(S3Client client, AwsCredentialsProvider credentials, S3Config config) {
        this.credentials = credentials;
        this.client = client;
        this.config = config;
    }

    /** Repeats {@code request}, which must be idempotent, until it succeeds or fails for good. */
    <T> T sendWithRetries(String uri, Request<T> request) throws IOException {
        long firstFailureNanos = 0;
        long backoffMillis = FIRST_BACKOFF_MILLIS;
        try {
            for (int attemptIndex = 0; ; attemptIndex++) {
                try {
                    return sendAttempt(uri, request, attemptIndex > 0);
                } catch (IOException | UncheckedIOException | SdkException e) {
                    Retry retry = classifyFailure(uri, e);
                    if (attemptIndex == 0) {
                        firstFailureNanos = System.nanoTime();
                    } else if (System.nanoTime() - firstFailureNanos > retry.timeout().toNanos()) {
                        throw retry.finalFailure();
                    }
                    LOGGER.debug("Retrying a request for {}: {}", uri, e.toString());
                }
                Thread.sleep(
                        ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis));
                backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while accessing " + uri);
        }
    }

    /** Makes one attempt, and throws its exception untranslated. */
    <T> T sendOnce(String uri, Request<T> request) throws IOException, InterruptedException {
        return sendAttempt(uri, request, /* isRetry= */ false);
    }

    private <T> T sendAttempt(String uri, Request<T> request, boolean isRetry)
            throws IOException, InterruptedException {
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        Progress progress = new Progress();
        FutureTask<T> task =
                new FutureTask<>(
                        () -> {
                            resolveCredentials(progress);
                            return request.send(progress);
                        });
        Thread.startVirtualThread(task);
        try {
            return awaitResult(uri, task, progress, isRetry);
        } catch (ExecutionException e) {
            throw ParallelTransfers.unwrapFailure(e);
        } finally {
            task.cancel(true);
        }
    }

    /** The SDK then finds them cached. It would not tell a provider's error from the store's. */
    private void resolveCredentials(Progress progress) throws CredentialsException {
        try {
            credentials.resolveCredentials();
            progress.hasCredentials = true;
        } catch (RuntimeException e) {
            throw new CredentialsException(e);
        }
    }

    private <T> T awaitResult(String uri, FutureTask<T> task, Progress progress, boolean isRetry)
            throws IOException, InterruptedException, ExecutionException {
        long stallNanos = config.stallTimeout().toNanos();
        long observedActivityNanos = progress.lastActivityNanos;
        long startNanos = observedActivityNanos;
        int probeCount = 0;
        boolean isExtended = false;
        while (true) {
            try {
                T result =
                        task.get(startNanos + stallNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                if (isExtended && progress.uploadLength >= 0) {
                    slowStoreEndNanos = System.nanoTime() + SLOW_STORE_DURATION.toNanos();
                }
                return result;
            } catch (TimeoutException _) {
                if (progress.lastActivityNanos != observedActivityNanos) {
                    observedActivityNanos = progress.lastActivityNanos;
                    startNanos = observedActivityNanos;
                    probeCount = 0;
                } else if (mayStillSucceed(uri, progress, isRetry, probeCount)) {
                    startNanos = System.nanoTime();
                    probeCount++;
                    isExtended = true;
                } else {
                    var timeout =
                            new SocketTimeoutException(
                                    "no progress within stallTimeout=" + config.stallTimeout());
                    throw progress.hasCredentials ? timeout : new CredentialsException(timeout);
                }
            }
        }
    }

    /**
     * Returns whether to extend the stall timeout after {@code probeCount} extensions. A throttled
     * store can take minutes to drain the socket buffers of an upload. A first attempt waits only
     * while its object is absent, so that a lost reply costs one timeout.
     */
    private boolean mayStillSucceed(String uri, Progress progress, boolean isRetry, int probeCount)
            throws InterruptedException {
        if (probeCount >= MAX_PROBE_COUNT) {
            return false;
        }
        if (progress.isCompletion) {
            return isRetry ? isStoreResponding(uri) : isObjectAbsent(uri);
        }
        if (progress.uploadLength >= 0 && (isRetry || slowStoreEndNanos - System.nanoTime() > 0)) {
            return probeCount
                            < MIN_UPLOAD_PROBE_COUNT
                                    + countTimeouts(
                                            progress.uploadLength, MIN_UPLOAD_BYTES_PER_SECOND)
                    && isStoreResponding(uri);
        }
        return probeCount < countTimeouts(progress.bufferedBytes, MIN_BUFFERED_BYTES_PER_SECOND)
                && isObjectAbsent(uri);
    }

    /** Returns how many stall timeouts the transfer of {@code byteCount} bytes takes. */
    private long countTimeouts(long byteCount, long bytesPerSecond) {
        return Duration.ofSeconds(byteCount / bytesPerSecond).dividedBy(config.stallTimeout());
    }

    private boolean isStoreResponding(String uri) throws InterruptedException {
        try {
            sendOnce(uri, _ -> client.headBucket(head -> head.bucket(StorageUris.getBucket(uri))));
            return true;
        } catch (IOException | UncheckedIOException | SdkException e) {
            return e instanceof AwsServiceException;
        }
    }

    /**
     * Returns whether the store answers, and does not show the object. Once it does, the reply to
     * the write is probably lost.
     */
    private boolean isObjectAbsent(String uri) throws InterruptedException {
        try {
            sendOnce(
                    uri,
                    _ ->
                            client.headObject(
                                    head ->
                                            head.bucket(StorageUris.getBucket(uri))
                                                    .key(StorageUris.getKey(uri))));
            return false;
        } catch (IOException | UncheckedIOException | SdkException e) {
            return e instanceof AwsServiceException || isStoreResponding(uri);
        }
    }

    /** Returns or throws the exception that the last retry of {@code failure} would give. */
    StorageException translateFailure(String uri, Exception failure) throws StorageException {
        return classifyFailure(uri, failure).finalFailure();
    }

    /** Throws if a retry cannot succeed. */
    private Retry classifyFailure(String uri, Exception failure) throws StorageException {
        return switch (failure) {
            case StorageException e -> throw e;
            case CredentialsException e -> retryDenial(uri, e, CREDENTIALS_RETRY_TIMEOUT);
            case AwsServiceException e when isTokenError(e) ->
                    retryDenial(uri, e, CREDENTIALS_RETRY_TIMEOUT);
            // Its status is 403, but other credentials would not help.
            case AwsServiceException e when getErrorCode(e).equals("InvalidObjectState") ->
                    throw new StorageException(
                            uri,
                            uri
                                    + " is archived; restore it with 'aws s3api restore-object', which takes up to two days",
                            e);
            case AwsServiceException e when isInOtherRegion(e) ->
                    throw new StorageException(
                            uri,
                            "the bucket of %s is in another region, which %s=off excludes; copy the data to this region"
                                    .formatted(uri, BucketOptions.OTHER_REGIONS_VARIABLE),
                            e);
            case AwsServiceException e when !isTransient(e) ->
                    switch (e.statusCode()) {
                        case 401, 403 -> retryDenial(uri, e, REFUSAL_RETRY_TIMEOUT);
                        case 404 ->
                                throw new ObjectNotFoundException(
                                        getErrorCode(e).equals("NoSuchBucket")
                                                ? "s3://" + StorageUris.getBucket(uri)
                                                : uri,
                                        e);
                        default ->
                                throw new StorageException(
                                        uri,
                                        "the store refused a request for "
                                                + uri
                                                + ": "
                                                + e.getMessage(),
                                        e);
                    };
            default ->
                    new Retry(config.retryTimeout(), new StoreUnavailableException(uri, failure));
        };
    }

    private boolean isInOtherRegion(AwsServiceException e) {
        return !config.bucketOptions().allowsOtherRegions()
                && (e.statusCode() == 301
                        || e.statusCode() == 307
                        || getErrorCode(e).equals("IllegalLocationConstraintException"));
    }

    private static Retry retryDenial(String uri, Exception failure, Duration timeout) {
        return new Retry(timeout, new StoreAccessDeniedException(uri, failure));
    }

    /** The reply to a HEAD has no body, so it reports an expired token as a bare status 400. */
    private static boolean isTokenError(AwsServiceException e) {
        return TOKEN_ERROR_CODES.contains(getErrorCode(e))
                || (e.statusCode() == 400 && getErrorCode(e).isEmpty());
    }

    private static boolean isTransient(AwsServiceException e) {
        int status = e.statusCode();
        return status == 408
                || e.isThrottlingException()
                || (status >= 500 && status != 501)
                || e.isClockSkewException()
                || TRANSIENT_ERROR_CODES.contains(getErrorCode(e));
    }

    /** Returns S3's error code, or an empty string if the response had no body. */
    static String getErrorCode(AwsServiceException e) {
        return e.awsErrorDetails() == null || e.awsErrorDetails().errorCode() == null
                ? ""
                : e.awsErrorDetails().errorCode();
    }
}
