package io.spotline.execution;

import io.spotline.api.Job;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;

/**
 * Shows a job the JDK, the Spotline libraries for jobs, and its own jar. The engine's dependencies
 * are hidden, so a job can bundle other versions of them.
 */
final class JobClassLoader extends URLClassLoader {
    static {
        registerAsParallelCapable();
    }

    JobClassLoader(Path jar) throws MalformedURLException {
        super(new URL[] {jar.toUri().toURL()}, getPlatformClassLoader());
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        if (name.startsWith("io.spotline.api.") || name.startsWith("io.spotline.genomics.")) {
            return Job.class.getClassLoader().loadClass(name);
        }
        return super.findClass(name);
    }

    void closeJar() {
        try {
            close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
