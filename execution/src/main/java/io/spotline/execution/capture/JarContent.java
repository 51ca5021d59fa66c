package io.spotline.execution.capture;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.execution.capture.CodeDigester.Reach;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Digests the entries of a job's jar and of its manifest's {@code Class-Path}, without their order,
 * compression or timestamps.
 */
final class JarContent {
    final SortedSet<String> ownClassNames = new TreeSet<>();

    /** The own classes that the bytecode of a library names, directly or through one of them. */
    final Set<String> linkedClassNames = new HashSet<>();

    private final Map<String, Long> digestsByOwnClassName = new HashMap<>();
    private final JobClasses classes;
    private final Set<Path> visitedPaths = new HashSet<>();
    private final Map<Reach, HashStream64> hashesByReach = new EnumMap<>(Reach.class);
    private final byte[] buffer = new byte[1 << 16];
    private boolean isComplete = true;

    JarContent(JobClasses classes) {
        this.classes = classes;
        try {
            for (URL url : ((URLClassLoader) classes.getJobClass().getClassLoader()).getURLs()) {
                addLocation(URI.create(url.toString()), url.toString());
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        Deque<String> pendingNames = new ArrayDeque<>(linkedClassNames);
        for (String className; (className = pendingNames.poll()) != null; ) {
            classes.findClass(className).stream()
                    .flatMap(this::findOwnReferences)
                    .filter(linkedClassNames::add)
                    .forEach(pendingNames::add);
        }
        for (String className : ownClassNames) {
            addDigest(
                    linkedClassNames.contains(className) ? Reach.LIBRARIES : Reach.WHOLE_JAR,
                    digestsByOwnClassName.getOrDefault(className, 0L));
        }
    }

    /** Returns false if the class path has an element that is not a local file. */
    boolean isComplete() {
        return isComplete;
    }

    /** Covers the entries that code with {@code reach} can read. */
    long digestEntries(Reach reach) {
        return hashesByReach.entrySet().stream()
                .filter(entry -> entry.getKey().compareTo(reach) <= 0)
                .mapToLong(entry -> entry.getValue().getAsLong())
                .sum();
    }

    private void addLocation(URI baseUri, String location) throws IOException {
        Path path;
        try {
            path = new File(baseUri.resolve(location)).toPath();
        } catch (IllegalArgumentException _) {
            isComplete = false;
            return;
        }
        if (!visitedPaths.add(path)) {
            return;
        }
        if (Files.isDirectory(path)) {
            try (var files = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
                for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                    addEntry(path.relativize(file).toString(), Files.newInputStream(file));
                }
            }
        } else if (Files.exists(path)) {
            addJar(path);
        }
    }

    private void addJar(Path path) throws IOException {
        try (JarFile jar = new JarFile(path.toFile(), /* verify= */ false)) {
            for (JarEntry entry :
                    jar.stream().sorted(Comparator.comparing(JarEntry::getName)).toList()) {
                if (!entry.isDirectory()) {
                    addEntry(entry.getName(), jar.getInputStream(entry));
                }
            }
            String classPath =
                    Optional.ofNullable(jar.getManifest())
                            .map(
                                    manifest ->
                                            manifest.getMainAttributes()
                                                    .getValue(Attributes.Name.CLASS_PATH))
                            .orElse("");
            for (String location : classPath.split("\\s+", -1)) {
                if (!location.isEmpty()) {
                    addLocation(path.toUri(), location);
                }
            }
        }
    }

    private void addEntry(String name, InputStream content) throws IOException {
        HashStream64 entryHash = Hashing.xxh3_64().hashStream().putString(name);
        try (content) {
            if (name.endsWith(".class")) {
                byte[] bytes = content.readAllBytes();
                addClassFile(name, bytes, entryHash.putBytes(bytes).getAsLong());
                return;
            }
            for (int length; (length = content.read(buffer)) >= 0; ) {
                entryHash.putBytes(buffer, 0, length);
            }
        }
        addDigest(Reach.RESOURCES, entryHash.getAsLong());
    }

    private void addClassFile(String entryName, byte[] bytes, long digest) {
        String className = entryName.replaceFirst("\\.class$", "").replace('/', '.');
        if (classes.hasOwnPackage(className)) {
            ownClassNames.add(className);
            if (className.endsWith(".package-info")) {
                addDigest(Reach.RESOURCES, digest);
            }
            // The class loader uses the first entry with a name.
            digestsByOwnClassName.putIfAbsent(className, digest);
            return;
        }
        addDigest(Reach.LIBRARIES, digest);
        try {
            findOwnReferences(ClassFile.of().parse(bytes)).forEach(linkedClassNames::add);
        } catch (IllegalArgumentException _) {
            // The JVM cannot load a malformed class file either, or one for a later Java release.
        }
    }

    private Stream<String> findOwnReferences(ClassModel model) {
        return StreamSupport.stream(model.constantPool().spliterator(), false)
                .filter(ClassEntry.class::isInstance)
                .map(entry -> JobClasses.getClassName((ClassEntry) entry))
                .map(name -> name.startsWith("[") ? name.replaceAll("^\\[+L|;$", "") : name)
                .filter(classes::hasOwnPackage);
    }

    private void addDigest(Reach reach, long digest) {
        hashesByReach.computeIfAbsent(reach, _ -> Hashing.xxh3_64().hashStream()).putLong(digest);
    }
}
