package io.spotline.execution.environment;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import com.google.gson.annotations.SerializedName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A directory in the OCI image layout. Each blob that is used must have its digest. */
record ImageLayout(Path directory) {
    private static final String DIGEST_PREFIX = "sha256:";
    private static final String ARCHITECTURE =
            System.getProperty("os.arch").equals("aarch64")
                    ? "arm64"
                    : System.getProperty("os.arch");

    /** {@code layers} are tar files, the lowest first. */
    record Image(List<Path> layers, List<String> variables) {}

    private record Descriptor(@Nullable String digest, @Nullable Configuration platform) {}

    /** An index has {@code manifests}, and an image's manifest has the other fields. */
    private record Manifest(
            @Nullable List<Descriptor> manifests,
            @Nullable Descriptor config,
            @Nullable List<Descriptor> layers) {}

    private record Configuration(
            @Nullable String os, @Nullable String architecture, @Nullable Defaults config) {
        boolean matchesMachine() {
            return "linux".equals(os) && ARCHITECTURE.equals(architecture);
        }
    }

    private record Defaults(@SerializedName("Env") @Nullable List<String> variables) {}

    /** Returns the only image for this machine's platform. */
    Image readImage() throws IOException {
        Set<Image> images = new LinkedHashSet<>();
        addImages(directory.resolve("index.json"), images);
        if (images.size() != 1) {
            throw new InvalidEnvironmentException(
                    "it has %d images for linux/%s, expected 1"
                            .formatted(images.size(), ARCHITECTURE));
        }
        return images.iterator().next();
    }

    private void addImages(Path manifestFile, Set<Image> images) throws IOException {
        Manifest manifest = parseFile(manifestFile, Manifest.class);
        for (Descriptor child : replaceNull(manifest.manifests())) {
            // An archive can list the platforms whose blobs it omits.
            if (child.platform() == null || child.platform().matchesMachine()) {
                addImages(verifyBlob(child), images);
            }
        }
        if (manifest.config() == null) {
            return;
        }
        Configuration configuration = parseFile(verifyBlob(manifest.config()), Configuration.class);
        if (configuration.matchesMachine()) {
            List<Path> layers = new ArrayList<>();
            for (Descriptor layer : replaceNull(manifest.layers())) {
                layers.add(verifyBlob(layer));
            }
            Defaults defaults = configuration.config();
            images.add(
                    new Image(layers, replaceNull(defaults == null ? null : defaults.variables())));
        }
    }

    private static <T> List<T> replaceNull(@Nullable List<T> values) {
        return values == null ? List.of() : values.stream().filter(Objects::nonNull).toList();
    }

    private Path verifyBlob(Descriptor descriptor) throws IOException {
        String digest = String.valueOf(descriptor.digest());
        if (!digest.matches(DIGEST_PREFIX + "[0-9a-f]{64}")) {
            throw new InvalidEnvironmentException("digest=%.100s is no SHA-256".formatted(digest));
        }
        String expectedHash = digest.substring(DIGEST_PREFIX.length());
        Path blob = checkFile(directory.resolve("blobs/sha256").resolve(expectedHash));
        String hash = MoreFiles.asByteSource(blob).hash(Hashing.sha256()).toString();
        if (!hash.equals(expectedHash)) {
            throw new InvalidEnvironmentException(
                    "its blob %s is damaged, and has the SHA-256 %s".formatted(digest, hash));
        }
        return blob;
    }

    private Path checkFile(Path file) throws InvalidEnvironmentException {
        if (!Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
            throw new InvalidEnvironmentException("it lacks " + directory.relativize(file));
        }
        return file;
    }

    private <T> T parseFile(Path file, Class<T> type) throws IOException {
        String problem = "it is empty";
        try {
            T value = new Gson().fromJson(Files.readString(checkFile(file)), type);
            if (value != null) {
                return value;
            }
        } catch (JsonParseException exception) {
            problem = String.valueOf(exception.getMessage());
        }
        throw new InvalidEnvironmentException(
                "its %s is malformed: %.300s".formatted(directory.relativize(file), problem));
    }
}
