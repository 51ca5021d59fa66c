package io.spotline.execution.external;

import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_CONTENT;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_JAR;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_PROPERTY;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_TYPE;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_VARIABLE;

import io.spotline.protocol.message.DependencyKind;
import java.io.File;
import java.lang.classfile.ClassFile;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.net.URL;
import java.nio.file.FileSystems;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the classes of one loader have read so far. A <i>reader</i> is the method that made the
 * call, as {@code class.method}.
 */
public final class ExternalReads {
    /** The reader that stands for code without probes, which any stage may have run. */
    private static final String ANY_READER = "";

    /** Each result of a task compares all reads again. */
    private static final int MAX_READ_COUNT = 10_000;

    /** A logger's configuration belongs to the process. */
    private static final Pattern LOGGING_PACKAGE =
            Pattern.compile(
                    "(ch\\.qos\\.logback|org\\.(slf4j|apache\\.(log4j|logging|commons\\.logging)))\\.");

    /** {@code key} is null for a read that has no digest. */
    private record Read(String readerName, @Nullable DependencyKey key, boolean isFromTask) {}

    private final Set<Read> reads = ConcurrentHashMap.newKeySet();
    private final Map<DependencyKey, Dependencies> firstDigestsByKey = new ConcurrentHashMap<>();
    private final Set<String> networkReaderNames = ConcurrentHashMap.newKeySet();
    private final DependencyDigester digester;
    private final Predicate<String> isOwnClass;
    private final String resourceUrlPrefix;
    private volatile boolean hasStartedTask;
    private volatile boolean hasUnobservedClass;
    private volatile @Nullable Thread definingThread;
    private volatile boolean hasBranchRead;

    public ExternalReads(URL jarUrl, String jarSha256, Predicate<String> isOwnClass) {
        digester = new DependencyDigester(jarSha256);
        this.isOwnClass = isOwnClass;
        resourceUrlPrefix = "jar:" + jarUrl + "!/";
    }

    /** Returns the class file to define in place of {@code classFile}. */
    public byte[] observeClass(String className, byte[] classFile) {
        if (LOGGING_PACKAGE.matcher(className).lookingAt()) {
            return classFile;
        }
        return ReadProbes.insertProbes(classFile)
                .filter(probed -> !extendsFile(probed))
                .orElseGet(
                        () -> {
                            recordUnobservedClass(className);
                            return classFile;
                        });
    }

    /**
     * A call can name such a class as the owner of a method of {@link File}, and then has no probe.
     */
    private static boolean extendsFile(byte[] classFile) {
        return ClassFile.of()
                .parse(classFile)
                .superclass()
                .filter(parent -> parent.name().equalsString("java/io/File"))
                .isPresent();
    }

    public void recordUnobservedClass(String className) {
        if (!LOGGING_PACKAGE.matcher(className).lookingAt()) {
            hasUnobservedClass = true;
            recordUnprovenRead(ANY_READER);
        }
    }

    /** Returns the result of {@code defineBranch}. Calls must not overlap. */
    public <T> T observeBranchDefinition(Supplier<T> defineBranch) {
        definingThread = Thread.currentThread();
        try {
            return defineBranch.get();
        } finally {
            definingThread = null;
        }
    }

    /** Returns whether the definition of a branch can have read a file, a variable or the like. */
    public boolean mayBranchesHaveRead() {
        return hasBranchRead || hasUnobservedClass;
    }

    private void markBranchRead() {
        if (Thread.currentThread().equals(definingThread)) {
            hasBranchRead = true;
        }
    }

    /** Later reads are those of tasks, and not of the job's definition. */
    public void recordTaskStart() {
        hasStartedTask = true;
    }

    /**
     * Returns the digests of what the selected readers have read; unproven if it has changed since.
     * Includes the reads of all tasks, because one can have filled a cache, so that a selected
     * reader never ran.
     */
    public Dependencies digestReads(Predicate<String> isSelectedReader) {
        Dependencies dependencies = new Dependencies();
        for (Read read : reads) {
            if (!read.isFromTask
                    && !read.readerName.equals(ANY_READER)
                    && !isSelectedReader.test(read.readerName)) {
                continue;
            }
            if (read.key == null) {
                dependencies.markUnproven(
                        "%s has used something that cannot be compared, such as a directory, a process or the network"
                                .formatted(
                                        read.readerName.isEmpty() ? "a class" : read.readerName));
            } else {
                dependencies.addDependencies(
                        Objects.requireNonNull(firstDigestsByKey.get(read.key)));
            }
        }
        digester.verifyDigests(dependencies);
        return dependencies;
    }

    /** Returns what else than their input can have made the selected readers' functions throw. */
    public Optional<String> findDoubt(Predicate<String> isSelectedReader) {
        Optional<String> networkReader =
                networkReaderNames.stream().filter(isSelectedReader).findAny();
        if (networkReader.isPresent()) {
            return Optional.of(networkReader.get() + " uses the network");
        }
        Dependencies files = new Dependencies();
        for (Read read : reads) {
            // A function can have deleted its own temporary file.
            if (read.key != null
                    && read.key.kind() == DEPENDENCY_KIND_CONTENT
                    && isSelectedReader.test(read.readerName)
                    && new File(read.key.name()).isFile()) {
                files.addDependencies(Objects.requireNonNull(firstDigestsByKey.get(read.key)));
            }
        }
        digester.verifyDigests(files);
        return files.isProven() ? Optional.empty() : Optional.of(files.getUnprovenReason());
    }

    void recordCall(String readerName, ReadKind kind, @Nullable Object[] operands) {
        switch (kind) {
            case VARIABLE ->
                    recordRead(
                            readerName,
                            new DependencyKey(
                                    DEPENDENCY_KIND_VARIABLE, String.valueOf(operands[0])));
            case PROPERTY -> recordProperty(readerName, String.valueOf(operands[0]));
            case FILE_TYPE -> recordFile(readerName, DEPENDENCY_KIND_TYPE, operands[0]);
            case FILE_CONTENT -> recordFile(readerName, DEPENDENCY_KIND_CONTENT, operands[0]);
            case URL -> {
                if (Arrays.stream(operands).anyMatch(this::isExternalUrl)) {
                    recordUnprovenRead(readerName);
                }
                if (Arrays.stream(operands).anyMatch(ExternalReads::isNetworkUrl)) {
                    networkReaderNames.add(readerName);
                }
            }
            case NETWORK -> {
                recordUnprovenRead(readerName);
                networkReaderNames.add(readerName);
            }
            case REFLECTION -> {
                if (selectsRead(operands)) {
                    recordUnprovenRead(readerName);
                }
            }
            case XML -> {
                XmlInputs inputs = new XmlInputs(() -> recordUnprovenRead(readerName));
                for (int index = 1; index < operands.length; index++) {
                    operands[index] = inputs.observeOperand(operands[index]);
                }
            }
            case CLASS_NAME -> {
                for (Object operand : operands) {
                    if (operand instanceof String name
                            && isOwnClass.test(getElementClassName(name))) {
                        recordClassLookup(readerName, name);
                    }
                }
            }
            case CLASS_NAMES -> recordClassLookup(readerName, "");
            case UNRECORDED -> recordUnprovenRead(readerName);
            case PATH_OR_WRITE, NONE -> {}
        }
    }

    /**
     * No analysis can tell which members of the class a library then uses. A stage's identity
     * covers the lookups of own code.
     */
    private void recordClassLookup(String readerName, String className) {
        if (!isOwnClass.test(readerName.substring(0, readerName.lastIndexOf('.')))) {
            recordRead(readerName, new DependencyKey(DEPENDENCY_KIND_JAR, className));
        }
    }

    private static String getElementClassName(String name) {
        return name.startsWith("[") ? name.substring(name.indexOf('L') + 1) : name;
    }

    private void recordUnprovenRead(String readerName) {
        markBranchRead();
        reads.add(new Read(readerName, null, hasStartedTask));
    }

    private void recordRead(String readerName, DependencyKey key) {
        markBranchRead();
        Read read = new Read(readerName, key, hasStartedTask);
        if (reads.contains(read)) {
            return;
        }
        if (reads.size() >= MAX_READ_COUNT) {
            recordUnprovenRead(readerName);
        } else {
            firstDigestsByKey.computeIfAbsent(key, this::digestValue);
            reads.add(read);
        }
    }

    /** A library can test whether a secret is the path of a file, so an absent one is hashed. */
    private Dependencies digestValue(DependencyKey key) {
        boolean isAbsentFile =
                (key.kind() == DEPENDENCY_KIND_TYPE || key.kind() == DEPENDENCY_KIND_CONTENT)
                        && !new File(key.name()).exists();
        Dependencies dependencies = new Dependencies();
        try {
            if (isAbsentFile) {
                digester.addAbsence(dependencies, Path.of(key.name()));
            } else {
                digester.addCurrentDigest(dependencies, key);
            }
        } catch (InvalidPathException _) {
            dependencies.markUnproven("a function has used an invalid path");
        }
        return dependencies;
    }

    /** The launcher derives the omitted properties from the paths of the installation. */
    private void recordProperty(String readerName, String property) {
        if (!property.startsWith("java.") && !property.startsWith("spotline.")) {
            recordRead(readerName, new DependencyKey(DEPENDENCY_KIND_PROPERTY, property));
        }
    }

    private void recordFile(String readerName, DependencyKind kind, @Nullable Object operand) {
        switch (operand) {
            case String text -> recordRead(readerName, new DependencyKey(kind, text));
            case File file -> recordRead(readerName, new DependencyKey(kind, file.getPath()));
            case Path file when file.getFileSystem().equals(FileSystems.getDefault()) ->
                    recordRead(readerName, new DependencyKey(kind, file.toString()));
            case null, default -> recordUnprovenRead(readerName);
        }
    }

    /** A stage's identity covers the resources of the jar. */
    private boolean isExternalUrl(@Nullable Object operand) {
        return operand instanceof URL url
                && !url.getProtocol().equals("jrt")
                && !url.toString().startsWith(resourceUrlPrefix);
    }

    private static boolean isNetworkUrl(@Nullable Object operand) {
        return operand instanceof URL url && url.getProtocol().matches("https?|ftp");
    }

    private static boolean selectsRead(@Nullable Object[] operands) {
        Object target = operands[0] instanceof Executable ? operands[0] : operands[1];
        if (target instanceof Executable method) {
            return method.getDeclaringClass().getModule().isNamed()
                    && isRead(
                            method.getDeclaringClass(),
                            method instanceof Constructor<?> ? "<init>" : method.getName(),
                            MethodType.methodType(void.class, method.getParameterTypes()));
        }
        // The operands of a lookup: itself, the class, the name unless of a constructor, and the
        // type.
        return target instanceof Class<?> owner
                && operands[operands.length - 1] instanceof MethodType type
                && isRead(owner, operands[2] instanceof String name ? name : "<init>", type);
    }

    private static boolean isRead(Class<?> owner, String methodName, MethodType type) {
        return ReadKind.classifyMethod(owner.getName(), methodName, type.descriptorString())
                .isRead();
    }
}
