package io.spotline.execution.jvm;

import com.fulcrumgenomics.jlibdeflate.LibdeflateDecompressor;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Keeps the installation's native libraries from jobs that bundle the same Java libraries, because
 * only one class loader can load a file. Such a job then extracts its own copy.
 */
public final class EngineLibraries {
    private static final String LIBDEFLATE_PROPERTY = "jlibdeflate.library.path";

    private EngineLibraries() {}

    /** Loads the engine's libdeflate, and removes the system property that names its file. */
    public static synchronized void hideLibdeflate() {
        if (System.getProperty(LIBDEFLATE_PROPERTY) != null) {
            new LibdeflateDecompressor().close();
            System.clearProperty(LIBDEFLATE_PROPERTY);
        }
    }

    /** Returns whether {@code System.loadLibrary(name)} would find a file of the installation. */
    public static boolean isEngineLibrary(String name) {
        String directoryPrefix = System.getProperty("spotline.home") + "/lib/native/";
        return Stream.of(System.getProperty("java.library.path", "").split(File.pathSeparator, -1))
                .filter(directory -> directory.startsWith(directoryPrefix))
                .anyMatch(
                        directory -> Files.exists(Path.of(directory, System.mapLibraryName(name))));
    }
}
