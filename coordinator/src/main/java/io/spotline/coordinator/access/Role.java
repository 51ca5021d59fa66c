package io.spotline.coordinator.access;

import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.submission.RequestRefusedException;
import java.util.Locale;

/** Each role has the rights of the earlier ones. */
public enum Role {
    READ,
    SUBMIT,
    ADMIN;

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    static Role parseName(String name) throws RequestRefusedException {
        for (Role role : values()) {
            if (role.getName().equals(name)) {
                return role;
            }
        }
        throw ErrorCode.INVALID_REQUEST.createException(
                "role=%.100s must be read, submit or admin".formatted(name));
    }
}
