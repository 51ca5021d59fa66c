package io.spotline.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StoreAccessDeniedException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Regions and credentials, against one mock of S3, STS and a container's credentials endpoint. */
@Timeout(120)
class S3AccessTest {
    private static final String OBJECT_URI = "s3://data/object";
    private static final String ROLE_ARN = "arn:aws:iam::000000000000:role/spotline";
    private static final String EXPIRATION = "2999-01-01T00:00:00Z";

    private final List<String> acceptedAuthorizations = new CopyOnWriteArrayList<>();
    private final AtomicInteger expiredTokenReplyCount = new AtomicInteger();
    private final AtomicInteger credentialsErrorCount = new AtomicInteger();
    private final AtomicInteger proxiedRequestCount = new AtomicInteger();
    private volatile String bucketRegion = "us-east-1";
    @TempDir private Path directory;
    private HttpServer mock;
    private String endpoint;

    /** The standard AWS configuration is read from the environment, so it needs a new process. */
    static final class Client {
        public static void main(String[] arguments) {
            try (ObjectStore store = ObjectStores.createDefault()) {
                for (String uri : arguments) {
                    store.headObject(uri);
                }
                System.out.println("success");
            } catch (IOException e) {
                System.out.println(e);
            }
        }

        private Client() {}
    }

    @BeforeEach
    void startMock() throws IOException {
        mock = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        mock.createContext("/data", this::answerS3Request);
        mock.createContext("/", this::answerCredentialsRequest);
        mock.start();
        endpoint = "http://127.0.0.1:" + mock.getAddress().getPort();
    }

    @AfterEach
    void stopMock() {
        mock.stop(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 3 << 20})
    void redirectsFirstPutToRegionOfBucket(int length) throws IOException {
        bucketRegion = "eu-west-1";
        try (ObjectStore store = createStore()) {
            store.putBytes(OBJECT_URI, new byte[length]);
        }
        assertThat(acceptedAuthorizations).singleElement().asString().contains("/eu-west-1/");
    }

    @Test
    void retriesHeadWithExpiredTokenAndThenReportsDenial() throws IOException {
        try (ObjectStore store = createStore()) {
            expiredTokenReplyCount.set(2);
            assertThat(store.findObject(OBJECT_URI)).isPresent();

            expiredTokenReplyCount.set(Integer.MAX_VALUE);
            assertThatThrownBy(() -> store.findObject(OBJECT_URI))
                    .isInstanceOf(StoreAccessDeniedException.class);
        }
    }

    @Test
    void assumesRoleWithWebIdentity() throws Exception {
        Path tokenFile = Files.writeString(directory.resolve("token"), "dummy");

        assertThat(
                        runClient(
                                Map.of(
                                        "AWS_WEB_IDENTITY_TOKEN_FILE",
                                        tokenFile.toString(),
                                        "AWS_ROLE_ARN",
                                        ROLE_ARN)))
                .contains("success");
        assertThat(acceptedAuthorizations)
                .isNotEmpty()
                .allMatch(header -> header.contains("=temporary/"));
    }

    @Test
    void assumesRoleOfProfile() throws Exception {
        Files.writeString(
                directory.resolve("config"),
                """
                [default]
                role_arn = %s
                source_profile = source
                [profile source]
                aws_access_key_id = dummy
                aws_secret_access_key = dummy
                """
                        .formatted(ROLE_ARN));

        assertThat(runClient(Map.of())).contains("success");
        assertThat(acceptedAuthorizations)
                .isNotEmpty()
                .allMatch(header -> header.contains("=temporary/"));
    }

    @Test
    void outlastsErrorsOfCredentialsEndpoint() throws Exception {
        // More than the provider's own retries.
        credentialsErrorCount.set(7);

        assertThat(
                        runClient(
                                Map.of(
                                        "AWS_CONTAINER_CREDENTIALS_FULL_URI",
                                        endpoint + "/credentials")))
                .contains("success");
    }

    @Test
    void reportsFailingCredentialsEndpointAsDenial() throws Exception {
        credentialsErrorCount.set(Integer.MAX_VALUE);

        assertThat(
                        runClient(
                                Map.of(
                                        "AWS_CONTAINER_CREDENTIALS_FULL_URI",
                                        endpoint + "/credentials")))
                .contains("StoreAccessDeniedException", "cannot obtain AWS credentials");
    }

    @Test
    void usesProxyUnlessNoProxyListsDomainOfEndpoint() throws Exception {
        // The mock is also the proxy, which a client asks for an absolute URI.
        Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.1 s3.store.test\n");
        Map<String, String> variables = new HashMap<>();
        variables.put("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + hostsFile);
        variables.put("AWS_ACCESS_KEY_ID", "test");
        variables.put("AWS_SECRET_ACCESS_KEY", "test");
        variables.put("http_proxy", endpoint);
        endpoint = endpoint.replace("127.0.0.1", "s3.store.test");

        assertThat(runClient(variables)).contains("success");
        assertThat(proxiedRequestCount).hasValue(1);

        variables.put("no_proxy", "localhost, .store.test");
        assertThat(runClient(variables)).contains("success");
        assertThat(proxiedRequestCount).hasValue(1);
    }

    private ObjectStore createStore() {
        return ObjectStores.createStore(
                S3Config.createDefault()
                        .withEndpoint(
                                URI.create(endpoint), new S3Config.AccessKey("test", "test")));
    }

    private String runClient(Map<String, String> variables) throws Exception {
        ProcessBuilder builder =
                new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Client.class.getName(),
                        OBJECT_URI);
        builder.environment().clear();
        builder.environment().putAll(variables);
        builder.environment()
                .putAll(
                        Map.of(
                                "AWS_ENDPOINT_URL",
                                endpoint,
                                "AWS_REGION",
                                "us-east-1",
                                "AWS_EC2_METADATA_DISABLED",
                                "true",
                                "AWS_CONFIG_FILE",
                                directory.resolve("config").toString(),
                                "AWS_SHARED_CREDENTIALS_FILE",
                                directory.resolve("absent").toString()));
        return new String(
                builder.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);
    }

    private void answerS3Request(HttpExchange exchange) throws IOException {
        String authorization = exchange.getRequestHeaders().getFirst("Authorization");
        if (exchange.getRequestURI().isAbsolute()) {
            proxiedRequestCount.incrementAndGet();
        }
        exchange.getResponseHeaders().set("x-amz-bucket-region", bucketRegion);
        if (!authorization.contains("/" + bucketRegion + "/")) {
            sendReply(exchange, 301, "<Error><Code>PermanentRedirect</Code></Error>");
        } else if (expiredTokenReplyCount.getAndDecrement() > 0) {
            sendReply(exchange, 400, "");
        } else {
            acceptedAuthorizations.add(authorization);
            exchange.getResponseHeaders().set("ETag", "\"e\"");
            exchange.getResponseHeaders().set("Content-Length", "0");
            sendReply(exchange, 200, "");
        }
    }

    private void answerCredentialsRequest(HttpExchange exchange) throws IOException {
        if (credentialsErrorCount.getAndDecrement() > 0) {
            sendReply(exchange, 503, "");
        } else if (exchange.getRequestMethod().equals("GET")) {
            sendReply(
                    exchange,
                    200,
                    """
                    {"AccessKeyId": "temporary", "SecretAccessKey": "dummy", "Token": "dummy", "Expiration": "%s"}
                    """
                            .formatted(EXPIRATION));
        } else {
            String form = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            String action =
                    form.contains("WebIdentity") ? "AssumeRoleWithWebIdentity" : "AssumeRole";
            sendReply(
                    exchange,
                    200,
                    """
                    <%1$sResponse><%1$sResult><Credentials><AccessKeyId>temporary</AccessKeyId>
                    <SecretAccessKey>dummy</SecretAccessKey><SessionToken>dummy</SessionToken>
                    <Expiration>%2$s</Expiration></Credentials></%1$sResult></%1$sResponse>
                    """
                            .formatted(action, EXPIRATION));
        }
    }

    private static void sendReply(HttpExchange exchange, int status, String body)
            throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
