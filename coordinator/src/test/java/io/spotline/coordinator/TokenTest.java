package io.spotline.coordinator;

import static io.spotline.coordinator.SingleMemberFixture.assertError;
import static io.spotline.coordinator.TestGroup.parseReply;
import static io.spotline.testsupport.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.protobuf.util.JsonFormat;
import io.spotline.protocol.message.CacheList;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.protocol.message.TokenList;
import io.spotline.protocol.message.TokenRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Named tokens, their roles, and the owners of jobs. */
class TokenTest {
    private static final String READ_TOKEN = "spotline_" + "1".repeat(64);
    private static final String ANN_TOKEN = "spotline_" + "2".repeat(64);
    private static final String BOB_TOKEN = "spotline_" + "3".repeat(64);
    private static final String NEW_TOKEN = "spotline_" + "4".repeat(64);

    @TempDir private Path directory;
    private TestGroup group;

    @BeforeEach
    void startGroup() throws Exception {
        group = new TestGroup(directory, 3);
        group.startAllMembers();
        assertThat(createToken("viewer", "read", READ_TOKEN).statusCode()).isEqualTo(200);
        assertThat(createToken("ann", "submit", ANN_TOKEN).statusCode()).isEqualTo(200);
        assertThat(createToken("bob", "submit", BOB_TOKEN).statusCode()).isEqualTo(200);
    }

    @AfterEach
    void stopGroup() {
        group.close();
    }

    private HttpResponse<String> createToken(String name, String role, String token)
            throws Exception {
        return group.callLeader(
                "PUT",
                "/v1/tokens/" + name,
                TokenRequest.newBuilder().setRole(role).setToken(token).build());
    }

    private HttpResponse<String> sendRequest(String token, String method, String path, String body)
            throws Exception {
        return group.sendRequest(
                group.findLeaderIndex(), method, path, body.getBytes(UTF_8), token);
    }

    @Test
    void limitsEachRoleToItsRoutes() throws Exception {
        JsonObject paths =
                JsonParser.parseString(group.callLeader("GET", "/v1/openapi.json").body())
                        .getAsJsonObject()
                        .getAsJsonObject("paths");
        Map<String, List<String>> refusalsByToken =
                Map.of(READ_TOKEN, new ArrayList<>(), ANN_TOKEN, new ArrayList<>());
        List<String> writes = new ArrayList<>();
        for (String template : paths.keySet()) {
            for (String lowerCaseMethod : paths.getAsJsonObject(template).keySet()) {
                String method = lowerCaseMethod.toUpperCase(Locale.ROOT);
                if (!method.equals("GET")) {
                    writes.add(method + " " + template);
                }
                for (String token : refusalsByToken.keySet()) {
                    if (sendRequest(
                                            token,
                                            method,
                                            template.replaceAll("\\{\\w+}", "0123456789abcdef"),
                                            "")
                                    .statusCode()
                            == 403) {
                        refusalsByToken.get(token).add(method + " " + template);
                    }
                }
            }
        }

        writes.add("GET /v1/tokens");
        assertThat(refusalsByToken.get(READ_TOKEN)).containsExactlyInAnyOrderElementsOf(writes);
        assertThat(refusalsByToken.get(ANN_TOKEN))
                .containsExactlyInAnyOrder(
                        "GET /v1/tokens",
                        "PUT /v1/tokens/{name}",
                        "DELETE /v1/tokens/{name}",
                        "PUT /v1/prices/{pool}",
                        "POST /v1/fleet",
                        "PUT /v1/statistics",
                        "POST /v1/store-probe");
    }

    @Test
    void letsOnlyTheOwnerAndAdminsChangeTheSizeLimitOfACache() throws Exception {
        assertThat(submitWithCache(ANN_TOKEN, "first", 2000).statusCode()).isBetween(200, 201);

        assertError(submitWithCache(BOB_TOKEN, "smaller", 1000), "forbidden", "belongs to ann");
        assertThat(submitWithCache(BOB_TOKEN, "equal", 2000).statusCode()).isBetween(200, 201);
        assertThat(submitWithCache(BOB_TOKEN, "default", 0).statusCode()).isBetween(200, 201);
        assertThat(readCacheLimitBytes()).isEqualTo(2000);

        assertThat(submitWithCache(group.credentials.getApiToken(), "admin", 1000).statusCode())
                .isBetween(200, 201);
        assertThat(readCacheLimitBytes()).isEqualTo(1000);
    }

    private HttpResponse<String> submitWithCache(
            String token, String outputPath, long maxCacheBytes) throws Exception {
        SubmitRequest.Builder request = group.createRequest(outputPath);
        request.getGraphBuilder().addScattersBuilder();
        request.getGraphBuilder().addStageIdentitiesBuilder();
        request.getOptionsBuilder().setCacheName("nightly").setMaxCacheBytes(maxCacheBytes);
        return sendRequest(token, "POST", "/v1/jobs", JsonFormat.printer().print(request));
    }

    private double readCacheLimitBytes() throws Exception {
        return parseReply(group.callLeader("GET", "/v1/caches"), CacheList.newBuilder())
                .getCaches(0)
                .getMaxBytes();
    }

    @Test
    void letsOnlyTheOwnerAndAdminsEndAJob() throws Exception {
        String submission = JsonFormat.printer().print(group.createRequest("output"));
        JobReport.Builder job =
                parseReply(
                        sendRequest(ANN_TOKEN, "POST", "/v1/jobs", submission),
                        JobReport.newBuilder());
        String path = "/v1/jobs/" + job.getJobId();
        String adminJobId = group.submitJob("other");

        assertThat(job.getOwner()).isEqualTo("ann");
        assertError(
                sendRequest(BOB_TOKEN, "POST", "/v1/jobs", submission),
                "idempotency_conflict",
                "owner");
        assertError(
                sendRequest(BOB_TOKEN, "POST", path + "/cancel", ""),
                "forbidden",
                "belongs to ann");
        assertError(
                sendRequest(BOB_TOKEN, "GET", path + "/result", ""), "forbidden", "belongs to ann");
        assertError(
                sendRequest(BOB_TOKEN, "GET", path + "/result/0", ""),
                "forbidden",
                "belongs to ann");
        assertError(
                sendRequest(BOB_TOKEN, "DELETE", path + "/result", ""),
                "forbidden",
                "belongs to ann");
        assertError(
                sendRequest(BOB_TOKEN, "DELETE", "/v1/retained/" + job.getJobId(), ""),
                "forbidden",
                "belongs to ann");
        assertError(
                sendRequest(ANN_TOKEN, "POST", "/v1/jobs/" + adminJobId + "/cancel", ""),
                "forbidden",
                "belongs to admin");
        assertThat(
                        parseReply(
                                        sendRequest(ANN_TOKEN, "POST", path + "/cancel", ""),
                                        JobReport.newBuilder())
                                .getState())
                .isEqualTo("cancelled");
        assertThat(group.getJob(job.getJobId()).getOwner()).isEqualTo("ann");
        assertThat(createToken("ops", "admin", NEW_TOKEN).statusCode()).isEqualTo(200);
        assertThat(
                        sendRequest(NEW_TOKEN, "POST", "/v1/jobs/" + adminJobId + "/cancel", "")
                                .statusCode())
                .isEqualTo(200);
    }

    @Test
    void keepsRevocationThroughRecoveryAndStoresNoToken() throws Exception {
        assertThat(createToken("ann", "submit", ANN_TOKEN).statusCode()).isEqualTo(200);
        assertError(createToken("ann", "submit", NEW_TOKEN), "token_exists", "ann");
        assertError(createToken("ann", "admin", ANN_TOKEN), "token_exists", "ann");
        assertError(createToken("admin", "read", NEW_TOKEN), "invalid_request", "bundle");
        assertError(createToken("Ann", "read", NEW_TOKEN), "invalid_request", "lower-case");
        assertError(createToken("eve", "root", NEW_TOKEN), "invalid_request", "role=root");
        assertError(createToken("eve", "read", "secret"), "invalid_request", "64");
        assertError(group.callLeader("DELETE", "/v1/tokens/eve"), "not_found", "eve");
        assertThat(group.callLeader("DELETE", "/v1/tokens/ann").statusCode()).isEqualTo(200);

        for (int index = 0; index < 3; index++) {
            group.stopMember(index);
        }
        for (Path file : MoreFiles.fileTraverser().breadthFirst(directory)) {
            assertThat(
                            Files.isRegularFile(file)
                                    && Files.readString(file, StandardCharsets.ISO_8859_1)
                                            .contains(BOB_TOKEN))
                    .as("%s has the token", file)
                    .isFalse();
        }
        for (int index = 0; index < 3; index++) {
            group.wipeMember(index);
        }
        Coordinator.recoverGroup(group.getStoreUri());
        group.startMember(0);
        // An empty replica must not make a client give up.
        assertError(
                group.sendRequest(0, "GET", "/v1/jobs", new byte[0], BOB_TOKEN), "not_leader", "");
        group.startAllMembers();

        assertError(sendRequest(ANN_TOKEN, "GET", "/v1/jobs", ""), "unauthorized", "revoked");
        assertThat(sendRequest(BOB_TOKEN, "GET", "/v1/jobs", "").statusCode()).isEqualTo(200);
        assertThat(group.callLeader("DELETE", "/v1/tokens/ann").statusCode()).isEqualTo(200);
        assertError(createToken("ann", "submit", ANN_TOKEN), "token_exists", "used before");
        assertThat(createToken("ann", "read", NEW_TOKEN).statusCode()).isEqualTo(200);
        assertThat(
                        parseReply(group.callLeader("GET", "/v1/tokens"), TokenList.newBuilder())
                                .getTokensList())
                .map(token -> token.getName() + " " + token.getRole())
                .containsExactly("ann read", "bob submit", "viewer read");
    }

    @Test
    void followerServesMetricsAndForwardsTheCallersToken() throws Exception {
        int followerIndex = (group.findLeaderIndex() + 1) % 3;
        waitUntil(
                "the follower has the token",
                () ->
                        group.sendRequest(followerIndex, "GET", "/metrics", new byte[0], READ_TOKEN)
                                        .statusCode()
                                == 200);

        assertThat(sendForwardedRequest(followerIndex, "/v1/jobs").statusCode()).isEqualTo(200);
        assertError(sendForwardedRequest(followerIndex, "/v1/tokens"), "forbidden", "role admin");
        group.callLeader("DELETE", "/v1/tokens/viewer");
        assertError(sendForwardedRequest(followerIndex, "/v1/jobs"), "unauthorized", "revoked");
    }

    private HttpResponse<String> sendForwardedRequest(int index, String path) throws Exception {
        return group.sendForwardedRequest(index, path, READ_TOKEN);
    }
}
