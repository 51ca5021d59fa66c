package io.spotline.storage.s3;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A reply whose connection ends inside its headers is lost, and says nothing about the object. */
class CutRepliesTest {
    private static final String CONTENT = "twelve bytes";
    private static final ObjectInfo OBJECT = new ObjectInfo("s3://data/object", 12, "\"e1\"");
    private static final String HEADERS =
            """
            HTTP/1.1 200 OK\r
            Connection: close\r
            Content-Length: 12\r
            Content-Range: bytes 0-11/12\r
            ETag: "e1"\r
            Last-Modified: Thu, 01 Jan 1970 00:00:01 GMT\r
            \r
            """;
    private static final String REFUSAL =
            "HTTP/1.1 412 Precondition Failed\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
    private static final int UNCUT_LENGTH = Integer.MAX_VALUE;

    /** The length of the next reply to a GET or HEAD. */
    private final AtomicInteger nextReplyLength = new AtomicInteger(UNCUT_LENGTH);

    private volatile String headers = HEADERS;
    private ServerSocket listener;
    private ObjectStore store;

    @BeforeEach
    void startMock() throws IOException {
        listener = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
        Thread.startVirtualThread(this::answerRequests);
        store =
                ObjectStores.createStore(
                        S3Config.createDefault()
                                .withEndpoint(
                                        URI.create("http://127.0.0.1:" + listener.getLocalPort()),
                                        new S3Config.AccessKey("test", "test")));
    }

    @AfterEach
    void stopMock() throws IOException {
        store.close();
        listener.close();
    }

    private void answerRequests() {
        while (!listener.isClosed()) {
            try (Socket socket = listener.accept()) {
                answerRequest(socket);
            } catch (IOException _) {
                // The client has aborted its request, or the test has ended.
            }
        }
    }

    private void answerRequest(Socket socket) throws IOException {
        var request = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
        String requestLine = request.lines().takeWhile(line -> !line.isEmpty()).toList().getFirst();
        String reply = REFUSAL;
        if (!requestLine.startsWith("PUT")) {
            reply = requestLine.startsWith("HEAD") ? headers : headers + CONTENT;
            int length = nextReplyLength.getAndSet(UNCUT_LENGTH);
            reply = reply.substring(0, Math.min(reply.length(), length));
        }
        socket.getOutputStream().write(reply.getBytes(US_ASCII));
        socket.shutdownOutput();
        // Unread bytes would reset the connection.
        var _ = request.skip(Long.MAX_VALUE);
    }

    private String readObject(ObjectInfo object) throws IOException {
        try (InputStream input = store.openObject(object, 0)) {
            return new String(input.readAllBytes(), US_ASCII);
        }
    }

    /** Each reply ends after {@code lastText}. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "200 OK\r\n",
                "Length: 1",
                "Length: 12\r\n",
                "0-11/1",
                "0-11/12\r\n",
                "ETag: \"",
                "ETag: \"e",
                "\"e1\"\r\n"
            })
    void repeatsTheRequest(String lastText) throws IOException {
        int length = HEADERS.indexOf(lastText) + lastText.length();

        nextReplyLength.set(length);
        assertThat(readObject(OBJECT)).isEqualTo(CONTENT);
        nextReplyLength.set(length);
        assertThat(store.readBytes(OBJECT.uri(), OBJECT.length())).asString().isEqualTo(CONTENT);
        nextReplyLength.set(length);
        assertThat(store.findObject(OBJECT.uri())).contains(OBJECT);
        nextReplyLength.set(length);
        assertThat(store.readModificationTime(OBJECT.uri())).isEqualTo(Instant.ofEpochSecond(1));
        nextReplyLength.set(length);
        assertThat(store.putIfAbsent(OBJECT.uri(), CONTENT.getBytes(US_ASCII)))
                .as("the object has the content of the PUT")
                .isTrue();
    }

    @Test
    @ExpectedToFail("Nothing shows that the reply to a HEAD lacks the rest of a number")
    void repeatsAHeadThatIsCutInsideItsLastLength() throws IOException {
        headers = "HTTP/1.1 200 OK\r\nETag: \"e1\"\r\nContent-Length: 12\r\n\r\n";
        nextReplyLength.set(headers.indexOf("12") + 1);

        assertThat(store.findObject(OBJECT.uri())).contains(OBJECT);
    }

    /** Some servers have no digest for a file that was not written through their API. */
    @Test
    void acceptsAnEtagOfOnlyQuotes() throws IOException {
        headers = HEADERS.replace("e1", "");

        assertThat(readObject(store.headObject(OBJECT.uri()))).isEqualTo(CONTENT);
    }

    @Test
    void reportsAnotherVersionInAWholeReply() throws IOException {
        assertThatThrownBy(() -> readObject(new ObjectInfo(OBJECT.uri(), 12, "\"e2\"")))
                .isInstanceOf(ObjectChangedException.class);
        assertThatThrownBy(() -> store.readBytes(OBJECT.uri(), 11))
                .isInstanceOf(ObjectChangedException.class);
        assertThat(store.putIfAbsent(OBJECT.uri(), new byte[11])).isFalse();
    }
}
