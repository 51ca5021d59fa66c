package io.spotline.storage.directory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The device and inode of a directory. They distinguish an absent file from an absent volume, since
 * both give the same error.
 */
public record DirectoryIdentity(Path directory, long device, long inode) {
    /** A directory was replaced or has vanished during its listing. */
    public static final class ChangedException extends IOException {
        private static final long serialVersionUID = 1;

        ChangedException(Path directory) {
            super(directory + " was unmounted, moved or deleted during the listing");
        }
    }

    /** Returns empty unless {@code directory} is an accessible directory. */
    public static Optional<DirectoryIdentity> findIdentity(Path directory) {
        try {
            Map<String, Object> attributes =
                    Files.readAttributes(directory, "unix:isDirectory,dev,ino");
            return Boolean.TRUE.equals(attributes.get("isDirectory"))
                    ? Optional.of(
                            new DirectoryIdentity(
                                    directory,
                                    (Long) Objects.requireNonNull(attributes.get("dev")),
                                    (Long) Objects.requireNonNull(attributes.get("ino"))))
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    public void checkUnchanged() throws ChangedException {
        if (hasChanged()) {
            throw new ChangedException(directory);
        }
    }

    boolean hasAnotherDevice() {
        return findIdentity(directory).filter(current -> current.device != device).isPresent();
    }

    boolean hasChanged() {
        return !findIdentity(directory).equals(Optional.of(this));
    }
}
