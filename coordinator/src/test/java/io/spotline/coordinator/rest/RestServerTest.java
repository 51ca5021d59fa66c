package io.spotline.coordinator.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.TestGroup;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.security.Credentials;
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
}
