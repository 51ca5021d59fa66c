package io.spotline.coordinator;

import static io.spotline.coordinator.TestGroup.parseReply;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.spotline.protocol.message.PriceChanged;
import io.spotline.protocol.message.RevocationStatistics;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** Authentication, and the routes that concern no job. */
class ApiTest extends SingleMemberFixture {
    @Test
    void requiresTokenOnAllRoutesButHealth() throws Exception {
        JsonObject paths =
                JsonParser.parseString(group.callLeader("GET", "/v1/openapi.json").body())
                        .getAsJsonObject()
                        .getAsJsonObject("paths");
        assertThat(paths.keySet()).contains("/v1/jobs", "/metrics");
        for (String template : paths.keySet()) {
            for (String method : paths.getAsJsonObject(template).keySet()) {
                if (template.startsWith("/v1/") || template.equals("/metrics")) {
                    String path = template.replaceAll("\\{\\w+}", "0123456789abcdef");
                    assertError(
                            group.sendRequest(
                                    0, method.toUpperCase(Locale.ROOT), path, new byte[0], ""),
                            "unauthorized",
                            "token");
                }
            }
        }
        for (String path : List.of("/v1/jobs", "/absent")) {
            assertError(
                    group.sendRequest(0, "GET", path, new byte[0], "wrong"),
                    "unauthorized",
                    "token");
        }
        assertThat(group.getHealth(0).getRole()).isEqualTo("leader");
    }

    @Test
    void storesPricesAndStatistics() throws Exception {
        RevocationStatistics statistics = RevocationStatistics.newBuilder().setJobCount(7).build();
        PriceChanged price = PriceChanged.newBuilder().setPrice(0.25).build();

        assertThat(group.callLeader("PUT", "/v1/statistics", statistics).statusCode())
                .isEqualTo(200);
        assertThat(
                        parseReply(
                                        group.callLeader("GET", "/v1/statistics"),
                                        RevocationStatistics.newBuilder())
                                .getJobCount())
                .isEqualTo(7);
        assertThat(
                        parseReply(
                                        group.callLeader("PUT", "/v1/prices/a%20b", price),
                                        PriceChanged.newBuilder())
                                .getPool())
                .isEqualTo("a b");
        assertError(
                group.callLeader("PUT", "/v1/prices/a", price.toBuilder().setPrice(-1).build()),
                "invalid_request",
                "price");
        assertError(
                group.callLeader(
                        "PUT",
                        "/v1/statistics",
                        statistics.toBuilder().setJobCount(Double.NaN).build()),
                "invalid_request",
                "job_count");
    }
}
