package io.spotline.storage.s3;

import io.spotline.storage.object.StorageException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.endpoint.AwsClientEndpointProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.auth.aws.scheme.AwsV4AuthScheme;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignRequest;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignedRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.IdentityProvider;
import software.amazon.awssdk.identity.spi.IdentityProviders;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.S3Configuration;

/** Configures the AWS SDK. Retries and timeouts are left to {@link S3Requests}. */
final class S3Clients {
    // An open stream holds a connection, so waiting for a free one could deadlock a task.
    private static final int MAX_CONNECTION_COUNT = Integer.MAX_VALUE;

    private S3Clients() {}

    /** Returns the source of the credentials that {@code config} selects. */
    static AwsCredentialsProvider createCredentialsProvider(S3Config config) {
        S3Config.AccessKey accessKey = config.accessKey();
        return accessKey == null
                ? DefaultCredentialsProvider.builder().build()
                : StaticCredentialsProvider.create(
                        AwsBasicCredentials.create(accessKey.id(), accessKey.secret()));
    }

    /** Creates the client; {@code uri} is only for the message about an invalid configuration. */
    static S3Client createClient(S3Config config, AwsCredentialsProvider credentials, String uri)
            throws StorageException {
        try {
            return configureBuilder(config).credentialsProvider(credentials).build();
        } catch (SdkClientException | IllegalArgumentException e) {
            throw new StorageException(
                    uri,
                    "cannot access "
                            + uri
                            + "; check AWS_REGION and AWS_ENDPOINT_URL: "
                            + e.getMessage(),
                    e);
        }
    }

    private static S3ClientBuilder configureBuilder(S3Config config) {
        URI endpoint = config.endpoint();
        if (endpoint == null) {
            endpoint =
                    AwsClientEndpointProvider.builder()
                            .serviceEndpointOverrideEnvironmentVariable("AWS_ENDPOINT_URL_S3")
                            .serviceEndpointOverrideSystemProperty("aws.endpointUrlS3")
                            .serviceProfileProperty("s3")
                            .profileFile(ProfileFile::defaultProfileFile)
                            .resolveFromOverrides()
                            .orElse(null);
        }
        S3ClientBuilder builder =
                S3Client.builder()
                        .httpClientBuilder(
                                Apache5HttpClient.builder()
                                        .proxyConfiguration(
                                                ProxyVariables.createConfiguration(
                                                        endpoint, System.getenv()))
                                        .maxConnections(MAX_CONNECTION_COUNT)
                                        .connectionTimeout(config.stallTimeout())
                                        .socketTimeout(Duration.ZERO))
                        .crossRegionAccessEnabled(config.bucketOptions().allowsOtherRegions())
                        .overrideConfiguration(
                                override ->
                                        override.retryStrategy(AwsRetryStrategy.doNotRetry())
                                                .addExecutionInterceptor(
                                                        config.bucketOptions().createInterceptor())
                                                .addExecutionInterceptor(new CutReplies()))
                        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                        .serviceConfiguration(
                                S3Configuration.builder().chunkedEncodingEnabled(false).build())
                        .putAuthScheme(new UnsignedPayloadScheme());
        if (endpoint != null) {
            // The default chain would ask the EC2 metadata service, and fail elsewhere.
            Region region =
                    new AwsRegionProviderChain(
                                    new SystemSettingsRegionProvider(),
                                    new AwsProfileRegionProvider(),
                                    () -> Region.US_EAST_1)
                            .getRegion();
            builder.endpointOverride(endpoint).forcePathStyle(true).region(region);
        }
        return builder;
    }

    /**
     * Signs a body's CRC32C header instead of its SHA-256. The SDK does that only over HTTPS; over
     * HTTP it would spend about one CPU-second per GB on the hash.
     */
    private static final class UnsignedPayloadScheme implements AwsV4AuthScheme, AwsV4HttpSigner {
        private final AwsV4AuthScheme standardScheme = AwsV4AuthScheme.create();

        @Override
        public String schemeId() {
            return standardScheme.schemeId();
        }

        @Override
        public IdentityProvider<AwsCredentialsIdentity> identityProvider(
                IdentityProviders providers) {
            return standardScheme.identityProvider(providers);
        }

        @Override
        public AwsV4HttpSigner signer() {
            return this;
        }

        @Override
        public SignedRequest sign(SignRequest<? extends AwsCredentialsIdentity> request) {
            if (request.request().method() != SdkHttpMethod.PUT
                    || request.request().firstMatchingHeader("x-amz-checksum-crc32c").isEmpty()) {
                return standardScheme.signer().sign(request);
            }
            var headerRequest =
                    request.toBuilder()
                            .payload(null)
                            .putProperty(PAYLOAD_SIGNING_ENABLED, false)
                            .build();
            return standardScheme.signer().sign(headerRequest).toBuilder()
                    .payload(request.payload().orElse(null))
                    .build();
        }

        @Override
        public CompletableFuture<AsyncSignedRequest> signAsync(
                AsyncSignRequest<? extends AwsCredentialsIdentity> request) {
            return standardScheme.signer().signAsync(request);
        }
    }
}
