package io.spotline.coordinator.access;

import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.submission.RequestRefusedException;
import io.spotline.protocol.security.Credentials;

/** The name and role of a request's token. */
public record Caller(String name, Role role) {
    /** Has the token of the cluster's bundle. */
    public static final Caller CLUSTER_ADMIN = new Caller(Credentials.API_TOKEN_NAME, Role.ADMIN);

    /** Calls a route that needs no token. */
    public static final Caller ANONYMOUS = new Caller("", Role.READ);

    public void checkRole(Role requiredRole, String operation) throws RequestRefusedException {
        if (role.compareTo(requiredRole) < 0) {
            throw ErrorCode.FORBIDDEN.createException(
                    "%s needs the role %s, but the token %s has the role %s"
                            .formatted(operation, requiredRole.getName(), name, role.getName()));
        }
    }

    public boolean canActFor(String owner) {
        return role == Role.ADMIN || name.equals(owner);
    }

    /** {@code object} names what belongs to {@code owner}. */
    public void checkOwner(String owner, String object) throws RequestRefusedException {
        if (!canActFor(owner)) {
            throw ErrorCode.FORBIDDEN.createException(
                    "%s belongs to %s, and the token %s does not have the role admin"
                            .formatted(object, owner, name));
        }
    }
}
