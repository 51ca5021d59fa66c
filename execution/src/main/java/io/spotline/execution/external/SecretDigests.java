package io.spotline.execution.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.jspecify.annotations.Nullable;

/** Digests the value of a variable or a property with a password hash, as it can be a secret. */
final class SecretDigests {
    private static final int ITERATION_COUNT = 100_000;
    private static final Map<List<String>, Long> DIGESTS = new ConcurrentHashMap<>();

    private SecretDigests() {}

    /** Returns 0 for a null {@code value}. The salt is {@code name}, which all workers share. */
    static long digestValue(String name, @Nullable String value) {
        return value == null
                ? 0
                : DIGESTS.computeIfAbsent(List.of(name, value), _ -> deriveKey(name, value));
    }

    private static long deriveKey(String name, String value) {
        byte[] salt = ("spotline:" + name).getBytes(UTF_8);
        PBEKeySpec specification =
                new PBEKeySpec(value.toCharArray(), salt, ITERATION_COUNT, Long.SIZE);
        try {
            SecretKeyFactory factory = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256");
            return ByteBuffer.wrap(factory.generateSecret(specification).getEncoded()).getLong();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot digest the value of name=" + name, e);
        }
    }
}
