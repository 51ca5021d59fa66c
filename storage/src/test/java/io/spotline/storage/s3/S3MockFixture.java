package io.spotline.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/**
 * A client of a mock that sends the queued replies in order. A request with another method than the
 * next reply succeeds without a body.
 */
abstract class S3MockFixture {
    static final String OBJECT_URI = "s3://data/object";
    static final int PART_BYTES = 5 << 20;

    /** The status of a reply that closes the connection instead. */
    static final int DROPPED_CONNECTION = 0;

    record Reply(String method, int status, String body) {}

    final Queue<Reply> replies = new ConcurrentLinkedQueue<>();
    final List<Headers> requestHeaders = new CopyOnWriteArrayList<>();
    S3Config config;
    ObjectStore store;
    private volatile String uploadToken = "";
    private HttpServer mock;

    @BeforeEach
    void startMock() throws IOException {
        mock = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        mock.createContext("/", this::answerRequest);
        mock.start();
        config =
                S3Config.createDefault()
                        .withPartBytes(PART_BYTES)
                        .withEndpoint(
                                URI.create("http://127.0.0.1:" + mock.getAddress().getPort()),
                                new S3Config.AccessKey("test", "test"));
        store = ObjectStores.createStore(config);
    }

    @AfterEach
    void stopMock() throws IOException {
        store.close();
        mock.stop(0);
    }

    void addReply(String method, int status, String body) {
        replies.add(new Reply(method, status, body));
    }

    private void answerRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            requestHeaders.add(exchange.getRequestHeaders());
            String tokenHeader = "x-amz-meta-spotline-upload";
            uploadToken =
                    Objects.requireNonNullElse(
                            exchange.getRequestHeaders().getFirst(tokenHeader), uploadToken);
            exchange.getResponseHeaders().set(tokenHeader, uploadToken);
            exchange.getResponseHeaders().set("ETag", "\"e\"");
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.getResponseHeaders().set("Content-Length", "0");
                exchange.getResponseHeaders().set("Last-Modified", "Thu, 01 Jan 1970 00:00:01 GMT");
            }
            Reply reply = replies.peek();
            if (reply == null || !reply.method().equals(exchange.getRequestMethod())) {
                exchange.sendResponseHeaders(200, -1);
            } else if (replies.remove().status() != DROPPED_CONNECTION) {
                exchange.sendResponseHeaders(reply.status(), reply.body().length());
                exchange.getResponseBody().write(reply.body().getBytes(UTF_8));
            }
        }
    }
}
