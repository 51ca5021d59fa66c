package io.spotline.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.endpoint.AwsClientEndpointProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.auth.aws.scheme.AwsV4AuthScheme;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignRequest;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignedRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.http.urlconnection.ProxyConfiguration;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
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
    private S3Clients() {}

    /** Creates the client; {@code uri} is only for the message about an invalid configuration. */
    static S3Client createClient(S3Config config, String uri) throws StorageException {
        try {
            return configureBuilder(config).build();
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
                        .httpClient(createHttpClient(config.stallTimeout()))
                        .overrideConfiguration(
                                override -> override.retryStrategy(AwsRetryStrategy.doNotRetry()))
                        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                        .serviceConfiguration(
                                S3Configuration.builder().chunkedEncodingEnabled(false).build())
                        .putAuthScheme(new UnsignedPayloadScheme());
        if (endpoint == null) {
            builder.crossRegionAccessEnabled(true);
        } else {
            // The default chain would ask the EC2 metadata service, and fail elsewhere.
            Region region =
                    new AwsRegionProviderChain(
                                    new SystemSettingsRegionProvider(),
                                    new AwsProfileRegionProvider(),
                                    () -> Region.US_EAST_1)
                            .getRegion();
            builder.endpointOverride(endpoint).forcePathStyle(true).region(region);
        }
        S3Config.AccessKey accessKey = config.accessKey();
        if (accessKey != null) {
            builder.credentialsProvider(
                    StaticCredentialsProvider.create(
                            AwsBasicCredentials.create(accessKey.id(), accessKey.secret())));
        }
        return builder;
    }

    private static SdkHttpClient createHttpClient(Duration connectTimeout) {
        if (ProxyConfiguration.builder().build().host() != null) {
            // Only the SDK's own connections follow the proxy environment variables.
            return UrlConnectionHttpClient.builder()
                    .connectionTimeout(connectTimeout)
                    .socketTimeout(Duration.ZERO)
                    .build();
        }
        return UrlConnectionHttpClient.create(
                uri -> {
                    try {
                        return new BufferedUploadConnection(uri, connectTimeout);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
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
