package io.spotline.testbed.store;

import com.google.gson.Gson;
import io.spotline.storage.s3.S3Config.AccessKey;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import software.amazon.awssdk.http.SdkHttpMethod;

/** Controls the fault injection of a {@link StoreServer}, which may run in another process. */
public final class FaultClient implements AutoCloseable {
    private static final Gson GSON = new Gson();
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final ControlClient client;

    public FaultClient(URI endpoint, AccessKey accessKey) {
        client = new ControlClient(endpoint, accessKey);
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
        client.close();
    }

    private List<HeldRequest> sendRequest(SdkHttpMethod method, String path, String body)
            throws IOException, InterruptedException {
        String reply = client.sendRequest(method, FaultInjector.ENDPOINT_NAME + "/" + path, body);
        return List.of(GSON.fromJson(reply, HeldRequest[].class));
    }
}
