package io.spotline.storage.s3;

import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Settings of the S3 client.
 *
 * @param endpoint null selects the standard AWS configuration
 * @param accessKey null selects the standard AWS credentials chain
 * @param stallTimeout how long a request may transfer no byte
 * @param retryTimeout how long after its first failure a request is still retried
 * @param partBytes the part size of multipart uploads, and the largest single PUT of a file
 */
public record S3Config(
        @Nullable URI endpoint,
        @Nullable AccessKey accessKey,
        Duration stallTimeout,
        Duration retryTimeout,
        long partBytes,
        BucketOptions bucketOptions) {
    /** Static S3 credentials. */
    public record AccessKey(String id, String secret) {
        @Override
        public String toString() {
            return "AccessKey[id=" + id + "]";
        }
    }

    public static S3Config createDefault() {
        return new S3Config(
                null,
                null,
                Duration.ofSeconds(20),
                Duration.ofSeconds(15),
                64 << 20,
                BucketOptions.parseVariables(System.getenv()));
    }

    public S3Config withEndpoint(URI newEndpoint, @Nullable AccessKey newAccessKey) {
        return new S3Config(
                newEndpoint, newAccessKey, stallTimeout, retryTimeout, partBytes, bucketOptions);
    }

    public S3Config withTimeouts(Duration newStallTimeout, Duration newRetryTimeout) {
        return new S3Config(
                endpoint, accessKey, newStallTimeout, newRetryTimeout, partBytes, bucketOptions);
    }

    public S3Config withPartBytes(long newPartBytes) {
        return new S3Config(
                endpoint, accessKey, stallTimeout, retryTimeout, newPartBytes, bucketOptions);
    }

    public S3Config withBucketOptions(BucketOptions newOptions) {
        return new S3Config(endpoint, accessKey, stallTimeout, retryTimeout, partBytes, newOptions);
    }
}
