package io.spotline.execution.loader;

import java.io.Closeable;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOError;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Optional;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * A job's jar, which is read long after its hash was verified. An entry that this class returns is
 * verified before its use. What the job reads by the jar's path is verified after its use, by
 * {@link #findDamage}. Thread-safe.
 */
final class JobJar implements Closeable {
    private final Path path;
    private final JarFile jarFile;
    private final @Nullable Manifest manifest;
    private final long fileChecksum;
    private volatile boolean needsFileCheck;
    private volatile @Nullable IOException damage;
    private volatile boolean isClosed;

    JobJar(Path path) throws IOException {
        this.path = path;
        fileChecksum = computeFileChecksum();
        // The index of the entries is read here, and stays in memory.
        jarFile = new JarFile(path.toFile(), false, ZipFile.OPEN_READ, JarFile.runtimeVersion());
        try {
            manifest = jarFile.getManifest();
        } catch (IOException exception) {
            jarFile.close();
            throw exception;
        }
    }

    @Nullable Manifest getManifest() {
        return manifest;
    }

    @Nullable ZipEntry findEntry(String name) {
        return isClosed ? null : jarFile.getEntry(name);
    }

    /** Throws an error for a damaged entry, which the JDK does not take for an absent one. */
    byte[] readEntry(ZipEntry entry) {
        // The JDK ignores the CRC-32 of an entry.
        try (var input = new CheckedInputStream(jarFile.getInputStream(entry), new CRC32())) {
            byte[] content = input.readAllBytes();
            if (input.getChecksum().getValue() != entry.getCrc()) {
                throw new ZipException("incorrect CRC-32");
            }
            return content;
        } catch (IOException exception) {
            // A malformed entry of an unchanged file was submitted that way.
            requireFileChecks();
            if (!(exception instanceof ZipException || exception instanceof EOFException)) {
                damage = exception;
            }
            throw new IOError(
                    new IOException(
                            "entry %s of %s is damaged: %s"
                                    .formatted(entry.getName(), path, exception),
                            exception));
        }
    }

    /** Makes each {@link #findDamage} read the whole file. Call before the job learns its path. */
    void requireFileChecks() {
        needsFileCheck = true;
    }

    /** Returns the damage that the job's code may have seen so far, even if it caught the error. */
    Optional<IOException> findDamage() {
        if (needsFileCheck && damage == null && !isClosed) {
            try {
                if (computeFileChecksum() != fileChecksum) {
                    damage = new IOException(path + " has changed since it was opened");
                }
            } catch (IOException exception) {
                damage = exception;
            }
        }
        return Optional.ofNullable(damage);
    }

    private long computeFileChecksum() throws IOException {
        try (InputStream file = new FileInputStream(path.toFile());
                var input = new CheckedInputStream(file, new CRC32C())) {
            input.transferTo(OutputStream.nullOutputStream());
            return input.getChecksum().getValue();
        }
    }

    @Override
    public void close() throws IOException {
        isClosed = true;
        jarFile.close();
    }
}
