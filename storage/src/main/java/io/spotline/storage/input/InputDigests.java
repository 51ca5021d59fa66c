package io.spotline.storage.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.storage.directory.LocalInputs;
import io.spotline.storage.object.ContentDigests;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/**
 * The digests of a job's local inputs that its submission has not hashed; see {@link LocalInputs}.
 * The leader stores them under {@code checkpointUri} while the job runs.
 */
public record InputDigests(ObjectStore store, String checkpointUri) {

    public static boolean lacksDigest(ObjectInfo input) {
        return !StorageUris.isS3Uri(input.uri()) && LocalInputs.lacksDigest(input);
    }

    /**
     * Hashes the pinned version {@code input}; empty if its digest is stored, or {@code isNeeded}
     * becomes false.
     */
    public Optional<String> computeMissingDigest(ObjectInfo input, BooleanSupplier isNeeded)
            throws IOException {
        if (store.findObject(getDigestUri(input)).isPresent()) {
            return Optional.empty();
        }
        try (InputStream content = store.openObject(input, 0)) {
            return Optional.of(
                    ContentDigests.computeXxh3(
                            content,
                            (_, _) -> {
                                if (!isNeeded.getAsBoolean()) {
                                    throw new CancellationException();
                                }
                            }));
        } catch (CancellationException _) {
            return Optional.empty();
        }
    }

    public void storeDigest(ObjectInfo input, String digest) throws IOException {
        store.putBytes(getDigestUri(input), digest.getBytes(UTF_8));
    }

    /** Returns {@code input} with its stored digest, by which it survives a new change time. */
    public Optional<ObjectInfo> findDigestedInput(ObjectInfo input) throws IOException {
        if (!lacksDigest(input)) {
            return Optional.empty();
        }
        try {
            return Optional.of(
                    LocalInputs.addDigest(
                            input, new String(store.readBytes(getDigestUri(input)), UTF_8)));
        } catch (ObjectNotFoundException _) {
            return Optional.empty();
        }
    }

    private String getDigestUri(ObjectInfo input) {
        long versionHash = Hashing.xxh3_64().hashCharsToLong(input.uri() + '\0' + input.etag());
        return StorageUris.joinUri(
                checkpointUri, "input-digests/" + HexFormat.of().toHexDigits(versionHash));
    }
}
