package io.spotline.testbed.store;

import io.spotline.storage.s3.S3Config.AccessKey;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;

/** Sends signed requests to the endpoints of a {@link StoreServer} that are not part of S3. */
final class ControlClient implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final URI endpoint;
    private final AccessKey accessKey;

    ControlClient(URI endpoint, AccessKey accessKey) {
        this.endpoint = endpoint;
        this.accessKey = accessKey;
    }

    /** Returns the body of the reply, whose status must be 200. */
    String sendRequest(SdkHttpMethod method, String path, String body)
            throws IOException, InterruptedException {
        URI uri = endpoint.resolve("/" + path);
        SdkHttpRequest signedRequest =
                AwsV4HttpSigner.create()
                        .sign(
                                request ->
                                        request.identity(
                                                        AwsCredentialsIdentity.create(
                                                                accessKey.id(), accessKey.secret()))
                                                .request(
                                                        SdkHttpRequest.builder()
                                                                .method(method)
                                                                .uri(uri)
                                                                .build())
                                                .payload(ContentStreamProvider.fromUtf8String(body))
                                                .putProperty(
                                                        AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                                                .putProperty(
                                                        AwsV4HttpSigner.REGION_NAME,
                                                        StoreServer.REGION))
                        .request();
        HttpRequest.Builder request =
                HttpRequest.newBuilder(uri)
                        .timeout(REQUEST_TIMEOUT)
                        .method(method.name(), HttpRequest.BodyPublishers.ofString(body));
        signedRequest.forEachHeader(
                (name, values) -> {
                    // The HTTP client sets this header itself.
                    if (!name.equalsIgnoreCase("Host")) {
                        request.header(name, values.getFirst());
                    }
                });
        var response = httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 200) {
            throw new IOException(
                    uri + " replied status=" + response.statusCode() + ": " + response.body());
        }
        return response.body();
    }

    @Override
    public void close() {
        httpClient.close();
    }
}
