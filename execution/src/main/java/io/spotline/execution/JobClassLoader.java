package io.spotline.execution;

import io.spotline.api.Job;
import io.spotline.execution.jvm.EngineLibraries;
import io.spotline.execution.jvm.JvmWideCalls;
import java.io.ByteArrayOutputStream;
import java.io.IOError;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Enumeration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.jar.JarFile;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * Shows a job the JDK, the Spotline libraries for jobs, and its own jar. The engine's dependencies
 * are hidden, so a job can bundle other versions of them.
 *
 * <p>Classes and resources are read long after the jar's hash was verified, and the JDK ignores the
 * CRC-32 of an entry, so each entry is verified when it is looked up.
 */
final class JobClassLoader extends URLClassLoader {
    static {
        registerAsParallelCapable();
    }

    private final JarFile jarFile;
    private final Consumer<String> jvmWideCallListener;
    private volatile boolean isClosed;

    /**
     * Throws for an unreadable jar, which the superclass would report as a missing class.
     *
     * @param jvmWideCallListener see {@link JobLoader#loadSubmittedJob}
     */
    JobClassLoader(Path jar, Consumer<String> jvmWideCallListener) throws IOException {
        super(new URL[] {jar.toUri().toURL()}, getPlatformClassLoader());
        this.jvmWideCallListener = jvmWideCallListener;
        jarFile = new JarFile(jar.toFile(), false, ZipFile.OPEN_READ, JarFile.runtimeVersion());
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        if (name.startsWith("io.spotline.api.") || name.startsWith("io.spotline.genomics.")) {
            return Job.class.getClassLoader().loadClass(name);
        }
        ByteArrayOutputStream classFile = new ByteArrayOutputStream();
        verifyEntry(name.replace('.', '/') + ".class", classFile);
        Optional<String> call =
                classFile.size() == 0
                        ? Optional.empty()
                        : JvmWideCalls.findCall(classFile.toByteArray());
        if (call.isPresent()) {
            jvmWideCallListener.accept(name + " refers to " + call.get());
            EngineLibraries.hideLibdeflate();
        }
        return super.findClass(name);
    }

    @Override
    protected @Nullable String findLibrary(String name) {
        if (EngineLibraries.isEngineLibrary(name)) {
            throw new UnsatisfiedLinkError(
                    "the installation's library " + name + " is not available to jobs");
        }
        return null;
    }

    @Override
    public @Nullable URL findResource(String name) {
        verifyEntry(name, OutputStream.nullOutputStream());
        return super.findResource(name);
    }

    @Override
    public Enumeration<URL> findResources(String name) throws IOException {
        verifyEntry(name, OutputStream.nullOutputStream());
        return super.findResources(name);
    }

    /** Throws an error, which neither job code nor the JDK takes for an absent entry. */
    private void verifyEntry(String name, OutputStream content) {
        if (isClosed) {
            return;
        }
        ZipEntry entry = jarFile.getEntry(name);
        if (entry == null) {
            return;
        }
        try (var input = new CheckedInputStream(jarFile.getInputStream(entry), new CRC32())) {
            input.transferTo(content);
            if (input.getChecksum().getValue() != entry.getCrc()) {
                throw new ZipException("incorrect CRC-32");
            }
        } catch (IOException exception) {
            throw new IOError(
                    new IOException(
                            "entry %s of %s is damaged: %s"
                                    .formatted(name, jarFile.getName(), exception),
                            exception));
        }
    }

    void closeJar() {
        isClosed = true;
        try (jarFile) {
            close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
