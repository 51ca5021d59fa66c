package io.spotline.coordinator.rest;

import io.spotline.coordinator.access.Caller;
import io.spotline.coordinator.access.Role;
import io.spotline.coordinator.access.TokenService;
import io.spotline.coordinator.submission.RequestRefusedException;
import io.spotline.protocol.security.ClientCredentials;
import io.spotline.protocol.security.Credentials;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;

/** Finds the caller of a request, and checks its role against the route. */
final class Authenticator {
    private static final String BEARER_PREFIX = "Bearer ";

    /** Other routes need the role read for a GET, and otherwise admin. */
    private static final Map<String, Role> ROLES_BY_OPERATION =
            Map.ofEntries(
                    Map.entry("PUT /v1/jars/{jar_sha256}", Role.SUBMIT),
                    Map.entry("POST /v1/jobs", Role.SUBMIT),
                    Map.entry("POST /v1/submissions/{submission_id}/withdraw", Role.SUBMIT),
                    Map.entry("POST /v1/explain", Role.SUBMIT),
                    Map.entry("POST /v1/jobs/{job_id}/cancel", Role.SUBMIT),
                    Map.entry("POST /v1/jobs/{job_id}/export", Role.SUBMIT),
                    Map.entry("DELETE /v1/jobs/{job_id}/result", Role.SUBMIT),
                    Map.entry("DELETE /v1/caches/{name}", Role.SUBMIT),
                    Map.entry("DELETE /v1/retained/{job_id}", Role.SUBMIT),
                    Map.entry("GET /v1/tokens", Role.ADMIN));

    /** A coordinator that does not lead serves these, and so can use only its own replica. */
    private static final Set<String> LOCAL_PATHS =
            Set.of("/metrics", "/v1/connections", "/v1/openapi.json", "/v1/store-probe");

    private final Credentials credentials;
    private final CoordinatorView coordinator;

    Authenticator(Credentials credentials, CoordinatorView coordinator) {
        this.credentials = credentials;
        this.coordinator = coordinator;
    }

    /**
     * Only the leader refuses a named token. Another replica may lack it, and a client does not
     * repeat a request after such a refusal. Does not call the store.
     */
    Caller identifyCaller(Request request, String rawPath)
            throws IOException, InterruptedException {
        String header = Objects.toString(request.getHeaders().get(HttpHeader.AUTHORIZATION), "");
        String token =
                header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                        ? header.substring(BEARER_PREFIX.length())
                        : "";
        if (credentials.matchesApiToken(token)) {
            return Caller.CLUSTER_ADMIN;
        } else if (!ClientCredentials.isNamedToken(token)) {
            throw TokenService.createUnauthorizedException();
        }
        Optional<Caller> localCaller =
                LOCAL_PATHS.contains(rawPath)
                        ? coordinator
                                .findLocalState()
                                .flatMap(state -> TokenService.findCaller(state, token))
                        : Optional.empty();
        return localCaller.isPresent()
                ? localCaller.get()
                : coordinator.getLeaderService().identifyCaller(token);
    }

    static void checkRole(Caller caller, Route route) throws RequestRefusedException {
        String operation = route.method() + " " + route.path();
        caller.checkRole(
                ROLES_BY_OPERATION.getOrDefault(
                        operation, route.method().equals("GET") ? Role.READ : Role.ADMIN),
                operation);
    }
}
