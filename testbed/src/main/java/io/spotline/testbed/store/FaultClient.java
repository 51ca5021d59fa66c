package io.spotline.testbed.store;

import com.google.gson.Gson;
import io.spotline.storage.s3.S3Config.AccessKey;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;

/** Controls the fault injection of a {@link StoreServer}, which may run in another process. */
public final class FaultClient implements AutoCloseable {
    private static final Gson GSON = new Gson();
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final URI endpoint;
    private final AccessKey accessKey;

    public FaultClient(URI endpoint, AccessKey accessKey) {
        this.endpoint = endpoint;
        this.accessKey = accessKey;
    }

    public void addRule(FaultRule rule) throws IOException, InterruptedException {
        sendRequest(SdkHttpMethod.POST, "rules", GSON.toJson(rule));
    }

    /** Removes all rules. Held requests stay held. */
    public void clearRules() throws IOException, InterruptedException {
        sendRequest(SdkHttpMethod.DELETE, "rules", "");
    }

    /** Returns the held requests, oldest first. */
    public List<HeldRequest> listHeldRequests() throws IOException, InterruptedException {
        return sendRequest(SdkHttpMethod.GET, "held", "");
    }

    /** Waits until a request is held, and returns the oldest. */
    public HeldRequest awaitHeldRequest(Duration timeout) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        do {
            List<HeldRequest> heldRequests = listHeldRequests();
            if (!heldRequests.isEmpty()) {
                return heldRequests.getFirst();
            }
            Thread.sleep(POLL_INTERVAL);
        } while (System.nanoTime() - deadlineNanos < 0);
        throw new IOException("no request was held within timeout=" + timeout);
    }

    public void releaseRequest(HeldRequest request) throws IOException, InterruptedException {
        sendRequest(SdkHttpMethod.DELETE, "held?id=" + request.id(), "");
    }

    public void releaseAllRequests() throws IOException, InterruptedException {
        sendRequest(SdkHttpMethod.DELETE, "held", "");
    }

    @Override
    public void close() {
        httpClient.close();
    }

    private List<HeldRequest> sendRequest(SdkHttpMethod method, String path, String body)
            throws IOException, InterruptedException {
        URI uri = endpoint.resolve("/" + FaultInjector.ENDPOINT_NAME + "/" + path);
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
        return List.of(GSON.fromJson(response.body(), HeldRequest[].class));
    }
}
