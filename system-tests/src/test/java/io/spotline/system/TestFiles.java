package io.spotline.system;

import io.spotline.system.jobs.JvmStateJob;
import io.spotline.system.jobs.StubDriver;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;

/** Reads directory trees, and packages the test jobs. */
final class TestFiles {
    private TestFiles() {}

    static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }

    static boolean isOnPath(String program) {
        return Stream.of(System.getenv("PATH").split(":", -1))
                .anyMatch(entry -> Files.isExecutable(Path.of(entry, program)));
    }

    /** Returns the content of each part file, one character per byte, by relative path. */
    static Map<String, String> readParts(Path directory) throws IOException {
        Map<String, String> contents = new TreeMap<>();
        for (Path file : listFiles(directory)) {
            if (file.getFileName().toString().startsWith("part-")) {
                contents.put(
                        directory.relativize(file).toString(),
                        Files.readString(file, StandardCharsets.ISO_8859_1));
            }
        }
        return contents;
    }

    static String concatenateParts(Path directory) throws IOException {
        return String.join("", readParts(directory).values());
    }

    /**
     * Writes the package {@code jobs}, with its service providers, to {@code jobs.jar} in {@code
     * directory}.
     */
    static Path createJobsJar(Path directory) throws IOException, URISyntaxException {
        return createJobsJar(directory, "");
    }

    /** Like the other method, for the classes whose simple names start with {@code namePrefix}. */
    static Path createJobsJar(Path directory, String namePrefix)
            throws IOException, URISyntaxException {
        Path classes =
                Path.of(
                        TestFiles.class
                                .getProtectionDomain()
                                .getCodeSource()
                                .getLocation()
                                .toURI());
        Path jar = directory.resolve("jobs.jar");
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar))) {
            for (Path file : listFiles(classes.resolve("io/spotline/system/jobs"))) {
                if (file.getFileName().toString().startsWith(namePrefix)) {
                    output.putNextEntry(new JarEntry(classes.relativize(file).toString()));
                    Files.copy(file, output);
                }
            }
            for (Class<?> provider : List.of(JvmStateJob.class, StubDriver.class)) {
                if (!provider.getSimpleName().startsWith(namePrefix)) {
                    continue;
                }
                output.putNextEntry(
                        new JarEntry("META-INF/services/" + provider.getInterfaces()[0].getName()));
                output.write(provider.getName().getBytes(StandardCharsets.UTF_8));
            }
        }
        return jar;
    }
}
