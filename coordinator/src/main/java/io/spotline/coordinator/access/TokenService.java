package io.spotline.coordinator.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.submission.RequestRefusedException;
import io.spotline.coordinator.submission.SizeLimits;
import io.spotline.coordinator.tenure.Tenure;
import io.spotline.protocol.message.NamedToken;
import io.spotline.protocol.message.StateRecord;
import io.spotline.protocol.message.TokenList;
import io.spotline.protocol.message.TokenReport;
import io.spotline.protocol.message.TokenRequest;
import io.spotline.protocol.security.ClientCredentials;
import io.spotline.protocol.security.Credentials;
import java.io.IOException;
import java.util.Locale;
import java.util.Optional;

/**
 * Creates, revokes and finds named tokens. The caller confirms that the state is current, and waits
 * for the decision log. Thread-safe.
 */
public final class TokenService {
    private static final String NAME_REGEX = "[a-z0-9][a-z0-9._@-]{0,63}";

    /** A revoked token's record stays until its name is used again. */
    private static final int MAX_NAME_COUNT = 10_000;

    private final Tenure leader;

    public TokenService(Tenure leader) {
        this.leader = leader;
    }

    /** A token is random, so its hash needs no salt, and the time of a lookup reveals nothing. */
    private static ByteString computeHash(String token) {
        return ByteString.copyFrom(Hashing.sha256().hashString(token, UTF_8).asBytes());
    }

    public static Optional<Caller> findCaller(MetadataState state, String token) {
        return state.findTokenByHash(computeHash(token))
                .filter(named -> !named.getIsRevoked())
                .map(NamedToken::getReport)
                .map(
                        report ->
                                new Caller(
                                        report.getName(),
                                        Role.valueOf(report.getRole().toUpperCase(Locale.ROOT))));
    }

    public static RequestRefusedException createUnauthorizedException() {
        return ErrorCode.UNAUTHORIZED.createException(
                "the Authorization header must be 'Bearer' and the cluster's API token, or a named token that is not revoked");
    }

    public TokenList listTokens() {
        return TokenList.newBuilder()
                .addAllTokens(
                        leader.getState().listTokens().stream()
                                .filter(token -> !token.getIsRevoked())
                                .map(NamedToken::getReport)
                                .toList())
                .build();
    }

    /** Returns empty if the name has another token, or this one has been used before. */
    public Optional<TokenReport> createToken(String name, TokenRequest request)
            throws IOException, InterruptedException {
        Role role = Role.parseName(request.getRole());
        checkName(name);
        if (!ClientCredentials.isNamedToken(request.getToken())) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "token must be spotline_ and 64 lower-case hexadecimal digits");
        } else if (leader.getState().findToken(name).isEmpty()) {
            SizeLimits.checkLimit(
                    "the number of token names",
                    leader.getState().listTokens().size() + 1L,
                    MAX_NAME_COUNT);
        }
        ByteString hash = computeHash(request.getToken());
        commitToken(
                NamedToken.newBuilder()
                        .setTokenSha256(hash)
                        .setReport(
                                TokenReport.newBuilder()
                                        .setName(name)
                                        .setRole(role.getName())
                                        .setCreatedEpochSeconds(
                                                leader.getClock().getNowMicros() / 1e6)));
        return leader.getState()
                .findToken(name)
                .filter(token -> !token.getIsRevoked() && token.getTokenSha256().equals(hash))
                .map(NamedToken::getReport)
                .filter(report -> report.getRole().equals(role.getName()));
    }

    /** Revoking twice succeeds. */
    public void revokeToken(String name) throws IOException, InterruptedException {
        checkName(name);
        NamedToken token =
                leader.getState()
                        .findToken(name)
                        .orElseThrow(
                                () ->
                                        ErrorCode.NOT_FOUND.createException(
                                                "there is no token " + name));
        commitToken(token.toBuilder().setIsRevoked(true));
    }

    private void commitToken(NamedToken.Builder token) throws IOException, InterruptedException {
        leader.getAppender()
                .commitProposal(
                        StateRecord.newBuilder()
                                .setRecord(leader.getClock().createRecord(0))
                                .setNamedToken(token)
                                .build());
    }

    private static void checkName(String name) throws RequestRefusedException {
        if (name.equals(Credentials.API_TOKEN_NAME)) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "name=%s belongs to the token of the cluster's bundle, which changes only with the bundle"
                            .formatted(name));
        } else if (!name.matches(NAME_REGEX)) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "name=\"%.100s\" must be 1 to 64 lower-case letters, digits or any of . _ @ -, and start with a letter or a digit"
                            .formatted(name));
        }
    }
}
