package io.spotline.execution;

import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.StageGraph;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;

/** Packages the jobs of a test, and plans them as a client does. */
public final class JobJars {
    private JobJars() {}

    /**
     * Packages the nest of {@code host}, with the jars of {@code libraryClasses} on its class path.
     */
    public static Path createJar(Path directory, Class<?> host, Class<?>... libraryClasses)
            throws IOException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Arrays.stream(libraryClasses)
                                .map(
                                        type ->
                                                type.getProtectionDomain()
                                                        .getCodeSource()
                                                        .getLocation()
                                                        .toString())
                                .collect(Collectors.joining(" ")));
        Path jar = directory.resolve("job.jar");
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
            for (Class<?> type : host.getNestMembers()) {
                String name = type.getName().replace('.', '/') + ".class";
                output.putNextEntry(new JarEntry(name));
                try (InputStream input = type.getClassLoader().getResourceAsStream(name)) {
                    input.transferTo(output);
                }
            }
        }
        return jar;
    }

    /** Returns what a worker would receive for the job. */
    public static JobStart createJobStart(
            Path jar, Class<?> jobClass, Map<String, String> arguments) throws InvalidJobException {
        return createJobStart(jar, jobClass.getName(), arguments);
    }

    public static JobStart createJobStart(Path jar, String className, Map<String, String> arguments)
            throws InvalidJobException {
        try (LoadedJob job = JobLoader.loadJob(jar, className, arguments)) {
            StageGraph graph = job.getStageGraph();
            return JobStart.newBuilder()
                    .setGraph(graph)
                    .setDefinition(
                            JobDefinition.newBuilder()
                                    .setClassName(className)
                                    .putAllArguments(arguments)
                                    .setFingerprint(graph.getFingerprint()))
                    .build();
        }
    }
}
