package io.spotline.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S3 can send status 200 before it knows the outcome. A mock replays such bodies in order. */
class S3ReplyTest {
    private static final String OBJECT_URI = "s3://data/object";
    private static final int PART_BYTES = 5 << 20;
    private static final String XML_DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
    private static final String INTERNAL_ERROR = "<Error><Code>InternalError</Code></Error>";

    private final Queue<String> replyBodies = new ConcurrentLinkedQueue<>();
    private volatile String uploadToken = "";
    @TempDir private Path directory;
    private HttpServer mock;
    private ObjectStore store;

    @BeforeEach
    void startMock() throws IOException {
        mock = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        mock.createContext("/", this::answerRequest);
        mock.start();
        store =
                ObjectStores.createStore(
                        S3Config.createDefault()
                                .withPartBytes(PART_BYTES)
                                .withEndpoint(
                                        URI.create(
                                                "http://127.0.0.1:" + mock.getAddress().getPort()),
                                        new S3Config.AccessKey("test", "test")));
    }

    @AfterEach
    void stopMock() throws IOException {
        store.close();
        mock.stop(0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "   ",
                XML_DECLARATION + "   ",
                "<CompleteMultipartUploadResult>",
                XML_DECLARATION + "   " + INTERNAL_ERROR,
                "<Error><Code>SlowDown</Code></Error>",
                "<Error><Code>ServiceUnavailable</Code></Error>"
            })
    void repeatsCompletionUntilItsResultArrives(String firstBody) throws IOException {
        putMultipartFile(
                firstBody,
                "  <CompleteMultipartUploadResult><ETag>e</ETag></CompleteMultipartUploadResult>");
        assertThat(replyBodies).isEmpty();
    }

    @Test
    void acceptsOwnObjectWhenRepeatedCompletionFindsNoUpload() throws IOException {
        putMultipartFile(INTERNAL_ERROR, "<Error><Code>NoSuchUpload</Code></Error>");
        assertThat(replyBodies).isEmpty();
    }

    @Test
    void reportsPermanentErrorOfCompletion() {
        assertThatThrownBy(
                        () ->
                                putMultipartFile(
                                        "<Error><Code>InvalidPart</Code><Message>part 2</Message></Error>"))
                .isExactlyInstanceOf(StorageException.class)
                .hasMessageContaining("part 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", XML_DECLARATION, "<ListBucketResult><Contents>", INTERNAL_ERROR})
    void repeatsListingWithInvalidBody(String firstBody) throws IOException {
        replyBodies.add(firstBody);
        replyBodies.add(
                """
                <ListBucketResult><IsTruncated>false</IsTruncated>
                <Contents><Key>object</Key><Size>1</Size><ETag>e</ETag></Contents></ListBucketResult>
                """);
        assertThat(store.listPage("s3://data/", true, null).objects())
                .containsExactly(new ObjectInfo(OBJECT_URI, 1, "\"e\""));
    }

    @ParameterizedTest
    @ValueSource(strings = {INTERNAL_ERROR, "<DeleteResult>" + INTERNAL_ERROR + "</DeleteResult>"})
    void repeatsBatchDeletionAfterError(String firstBody) throws IOException {
        replyBodies.addAll(List.of(firstBody, "<DeleteResult/>"));
        store.deleteObjects(List.of(OBJECT_URI, "s3://data/other"));
        assertThat(replyBodies).isEmpty();
    }

    private void putMultipartFile(String... completionBodies) throws IOException {
        replyBodies.add(
                "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>");
        replyBodies.addAll(List.of(completionBodies));
        store.putFile(OBJECT_URI, Files.write(directory.resolve("file"), new byte[PART_BYTES + 1]));
    }

    private void answerRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            String tokenHeader = "x-amz-meta-spotline-upload";
            uploadToken =
                    Objects.requireNonNullElse(
                            exchange.getRequestHeaders().getFirst(tokenHeader), uploadToken);
            exchange.getResponseHeaders().set(tokenHeader, uploadToken);
            if (List.of("GET", "POST").contains(exchange.getRequestMethod())) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(replyBodies.remove().getBytes(UTF_8));
            } else {
                exchange.getResponseHeaders().set("ETag", "\"e\"");
                exchange.sendResponseHeaders(200, -1);
            }
        }
    }
}
