package io.spotline.execution.capture;

import io.spotline.execution.capture.ValueShapes.Shape;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads an object of a library that has no exact digest, such as a Jackson {@code ObjectMapper}, as
 * its class alone. Like a library's static fields, its state must then count through all code,
 * arguments and external reads that can have produced it.
 */
final class OpaqueLibraryShapes implements ShapeReader {
    /** Finding an object unreadable can take as long as digesting the largest value. */
    private static final int MAX_OPAQUE_COUNT = 64;

    private static final Pattern NONDETERMINISTIC_METHOD =
            Pattern.compile(
                    StaticFields.RANDOM_SOURCE.pattern()
                            + "|java\\.(time\\.(.*\\.(now|dateNow)\\(|Clock\\.|InstantSource\\.)"
                            + "|util\\.(Date\\.<init>\\(\\)|Calendar\\.getInstance|GregorianCalendar\\.|Collections\\.shuffle)"
                            + "|lang\\.(System\\.(currentTimeMillis|nanoTime|identityHashCode)|Runtime\\.|ProcessHandle|management\\.)"
                            + "|net\\.InetAddress\\.getLocalHost)");

    private final ValueDigester exactDigester;
    private final JobClasses classes;
    private final Set<Object> opaqueObjects = Collections.newSetFromMap(new IdentityHashMap<>());

    OpaqueLibraryShapes(JobClasses classes, ValueDigester exactDigester) {
        this.classes = classes;
        this.exactDigester = exactDigester;
    }

    /**
     * Returns whether {@code methods} can give an object a state that their code does not
     * determine.
     */
    static boolean isNondeterministic(Collection<MemberName> methods) {
        return methods.stream()
                .anyMatch(
                        method ->
                                NONDETERMINISTIC_METHOD
                                        .matcher(method.getQualifiedName() + method.descriptor())
                                        .lookingAt());
    }

    @Override
    public Shape getShape(Class<?> type) {
        return exactDigester.shapes.getShape(type);
    }

    @Override
    public List<? extends @Nullable Object> listComponents(Object value, Shape shape) {
        if (opaqueObjects.size() < MAX_OPAQUE_COUNT
                && classes.isLibraryClass(value.getClass())
                && exactDigester.digestValue(value).value() == ValueDigester.UNKNOWN_DIGEST) {
            opaqueObjects.add(value);
        }
        return opaqueObjects.contains(value)
                ? List.of()
                : exactDigester.shapes.listComponents(value, shape);
    }

    @Override
    public Set<Class<?>> findOwnTypes(Object value, Shape shape) {
        return exactDigester.shapes.findOwnTypes(value, shape);
    }
}
