package io.spotline.worker.process;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Recognizes the threads of one job. Job code runs with its jar's class loader as the context class
 * loader, and the threads that it creates inherit that.
 *
 * @param jarFile the worker's link to the jar, which no other job uses
 */
public record JobIdentity(Path jarFile) {
    /** Returns whether {@code thread} is running the job's code, or was created by it. */
    public boolean ownsThread(Thread thread) {
        for (ClassLoader loader = thread.getContextClassLoader();
                loader != null;
                loader = loader.getParent()) {
            if (loader instanceof URLClassLoader jarLoader
                    && Arrays.stream(jarLoader.getURLs())
                            .map(URL::getPath)
                            .anyMatch(jarFile.toUri().getRawPath()::equals)) {
                return true;
            }
        }
        return false;
    }
}
