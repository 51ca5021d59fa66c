package io.spotline.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/**
 * The device and inode of a directory. They distinguish an absent file from an absent volume, since
 * both give the same error.
 */
record DirectoryIdentity(Path directory, String fileKey) {
    /** A directory was replaced or has vanished during its listing. */
    static final class ChangedException extends IOException {
        private static final long serialVersionUID = 1;

        ChangedException(Path directory) {
            super(directory + " was unmounted, moved or deleted during the listing");
        }
    }

    /** Returns empty unless {@code directory} is an accessible directory. */
    static Optional<DirectoryIdentity> findIdentity(Path directory) {
        try {
            BasicFileAttributes attributes =
                    Files.readAttributes(directory, BasicFileAttributes.class);
            return attributes.isDirectory()
                    ? Optional.of(
                            new DirectoryIdentity(directory, String.valueOf(attributes.fileKey())))
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    void checkUnchanged() throws ChangedException {
        if (hasChanged()) {
            throw new ChangedException(directory);
        }
    }

    boolean hasChanged() {
        return !findIdentity(directory).equals(Optional.of(this));
    }
}
