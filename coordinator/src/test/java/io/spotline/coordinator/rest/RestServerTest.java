package io.spotline.coordinator.rest;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.TestGroup;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.security.Credentials;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestServerTest {
    @Test
    void servesHttpsWithClusterCertificate(@TempDir Path directory) throws Exception {
        Credentials credentials = Credentials.createBundle(directory.resolve("credentials"));
        CoordinatorAddress address = TestGroup.findFreeAddress();
        try (RestServer _ = new RestServer(address, /* usesTls= */ true, credentials, null, null);
                HttpClient client =
                        HttpClient.newBuilder()
                                .sslContext(credentials.createSslContext())
                                .build()) {
            HttpRequest request =
                    HttpRequest.newBuilder(URI.create("https://" + address + "/v1/openapi.json"))
                            .header("Authorization", "Bearer " + credentials.getApiToken())
                            .build();

            assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).body())
                    .contains("\"/v1/jobs\"");
        }
    }

    @Test
    void rejectsAnEscapeOfInvalidUtf8WithJson(@TempDir Path directory) throws Exception {
        assertThat(sendRawRequest(directory, "/v1/%ff"))
                .startsWith("HTTP/1.1 404")
                .contains("application/json", "not_found");
    }

    @Test
    void rejectsAMalformedEscapeWithJson(@TempDir Path directory) throws Exception {
        assertThat(sendRawRequest(directory, "/v1/jobs/%zz"))
                .startsWith("HTTP/1.1 400")
                .contains("application/json", "invalid_request");
    }

    @Test
    void rejectsAMalformedEscapeInTheQueryWithJson(@TempDir Path directory) throws Exception {
        assertThat(sendRawRequest(directory, "/v1/jobs/1?wait_seconds=%zz"))
                .startsWith("HTTP/1.1 400")
                .contains("application/json", "invalid_request", "%zz");
    }

    /** Returns the whole reply. {@link HttpClient} cannot send a malformed {@code rawPath}. */
    private static String sendRawRequest(Path directory, String rawPath) throws Exception {
        Credentials credentials = Credentials.createBundle(directory.resolve("credentials"));
        CoordinatorAddress address = TestGroup.findFreeAddress();
        try (RestServer _ = new RestServer(address, /* usesTls= */ false, credentials, null, null);
                Socket socket = new Socket(address.host(), address.port())) {
            String request =
                    "GET %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nConnection: close\r\n\r\n"
                            .formatted(rawPath, credentials.getApiToken());
            socket.getOutputStream().write(request.getBytes(US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), US_ASCII);
        }
    }
}
