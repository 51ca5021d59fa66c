package io.spotline.execution.external;

import static io.spotline.protocol.ProgramVersions.UNPROVEN_NAME;

import io.spotline.protocol.ProgramVersions;
import java.io.File;
import java.lang.classfile.ClassFile;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.net.URL;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the classes of one loader have read so far, as names of {@link ExternalValues}. A
 * <i>reader</i> is the method that made the call, as {@code class.method}.
 */
public final class ExternalReads {
    /** The reader that stands for code without probes, which any stage may have run. */
    private static final String ANY_READER = "";

    /** A digest reads the whole file, of which the job may need only a small part. */
    private static final long MAX_DIGESTED_BYTES = 4L << 30;

    /** A logger's configuration belongs to the process. */
    private static final Pattern LOGGING_PACKAGE =
            Pattern.compile(
                    "(ch\\.qos\\.logback|org\\.(slf4j|apache\\.(log4j|logging|commons\\.logging)))\\.");

    private record Read(String readerName, String valueName, boolean isFromTask) {}

    private final Set<Read> reads = ConcurrentHashMap.newKeySet();
    private final Map<String, Map<String, Long>> firstDigestsByName = new ConcurrentHashMap<>();
    private final AtomicLong digestedBytes = new AtomicLong();
    private final String resourceUrlPrefix;
    private volatile boolean hasStartedTask;

    public ExternalReads(URL jarUrl) {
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
            recordValue(ANY_READER, UNPROVEN_NAME);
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
    public Map<String, Long> digestReads(Predicate<String> isSelectedReader) {
        List<String> names =
                reads.stream()
                        .filter(
                                read ->
                                        read.isFromTask()
                                                || read.readerName().equals(ANY_READER)
                                                || isSelectedReader.test(read.readerName()))
                        .map(Read::valueName)
                        .distinct()
                        .toList();
        Map<String, Long> digests = new HashMap<>();
        names.forEach(
                name ->
                        ProgramVersions.addDigests(
                                digests, firstDigestsByName.getOrDefault(name, Map.of())));
        return ExternalValues.confirmDigests(digests, CommandEnvironment.INHERITED);
    }

    void recordCall(String readerName, ReadKind kind, @Nullable Object[] operands) {
        String valueName =
                switch (kind) {
                    case VARIABLE -> ExternalValues.VARIABLE_PREFIX + operands[0];
                    case PROPERTY -> findPropertyName(String.valueOf(operands[0]));
                    case FILE_TYPE -> findFileName(ExternalValues.TYPE_PREFIX, operands[0]);
                    case FILE_CONTENT -> findFileName(ExternalValues.CONTENT_PREFIX, operands[0]);
                    case URL ->
                            Arrays.stream(operands).anyMatch(this::isExternalUrl)
                                    ? UNPROVEN_NAME
                                    : null;
                    case REFLECTION -> selectsRead(operands) ? UNPROVEN_NAME : null;
                    case XML -> {
                        XmlInputs inputs =
                                new XmlInputs(() -> recordValue(readerName, UNPROVEN_NAME));
                        for (int index = 1; index < operands.length; index++) {
                            operands[index] = inputs.observeOperand(operands[index]);
                        }
                        yield null;
                    }
                    case UNRECORDED -> UNPROVEN_NAME;
                    case PATH_OR_WRITE, NONE -> null;
                };
        if (valueName != null) {
            recordValue(readerName, valueName);
        }
    }

    private void recordValue(String readerName, String valueName) {
        if (reads.contains(new Read(readerName, valueName, hasStartedTask))) {
            return;
        }
        String recordedName =
                firstDigestsByName.size() < ProgramVersions.MAX_FILE_COUNT
                                || firstDigestsByName.containsKey(valueName)
                        ? valueName
                        : UNPROVEN_NAME;
        firstDigestsByName.computeIfAbsent(recordedName, this::digestValue);
        reads.add(new Read(readerName, recordedName, hasStartedTask));
    }

    private Map<String, Long> digestValue(String name) {
        boolean exceedsLimit =
                name.startsWith(ExternalValues.CONTENT_PREFIX)
                        && digestedBytes.addAndGet(
                                        new File(
                                                        name.substring(
                                                                ExternalValues.CONTENT_PREFIX
                                                                        .length()))
                                                .length())
                                > MAX_DIGESTED_BYTES;
        return ExternalValues.digestValues(
                List.of(exceedsLimit ? UNPROVEN_NAME : hashAbsentPath(name)));
    }

    /** A library can test whether a secret is the path of a file. */
    private static String hashAbsentPath(String name) {
        if (!name.startsWith(ExternalValues.CONTENT_PREFIX)
                && !name.startsWith(ExternalValues.TYPE_PREFIX)) {
            return name;
        }
        try {
            Path path = Path.of(name.substring(name.indexOf(':') + 1));
            return Files.exists(path)
                    ? name
                    : ExternalValues.ABSENT_PREFIX + HashedNames.encodePath(path);
        } catch (InvalidPathException _) {
            return UNPROVEN_NAME;
        }
    }

    /** The launcher derives the omitted properties from the paths of the installation. */
    private static @Nullable String findPropertyName(String property) {
        return property.startsWith("java.") || property.startsWith("spotline.")
                ? null
                : ExternalValues.PROPERTY_PREFIX + property;
    }

    private static String findFileName(String prefix, @Nullable Object operand) {
        String path =
                switch (operand) {
                    case String text -> text;
                    case File file -> file.getPath();
                    case Path file when file.getFileSystem().equals(FileSystems.getDefault()) ->
                            file.toString();
                    case null, default -> null;
                };
        return path == null ? UNPROVEN_NAME : prefix + path;
    }

    /** A stage's identity covers the resources of the jar. */
    private boolean isExternalUrl(@Nullable Object operand) {
        return operand instanceof URL url
                && !url.getProtocol().equals("jrt")
                && !url.toString().startsWith(resourceUrlPrefix);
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
