package io.spotline.execution.capture;

import io.spotline.api.Counter;
import io.spotline.api.Pipeline;
import io.spotline.execution.capture.ValueShapes.Elements;
import io.spotline.execution.capture.ValueShapes.Kind;
import io.spotline.execution.capture.ValueShapes.Shape;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.ToLongFunction;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads values for the comparison of two jobs, in which equal digests must prove equal values. An
 * object counts by its exact class and all its fields, including transient and inherited ones,
 * unless its exact class is known to expose its whole state. Any other object cannot be compared.
 */
final class ExactShapes implements ShapeReader {
    /** Their iteration order differs in each process, so no result may depend on it. */
    private static final Set<Class<?>> UNORDERED_COLLECTIONS =
            Set.of(Set.of().getClass(), Set.of(1).getClass(), Map.of().getClass());

    private static final Set<Class<?>> HASH_TABLES =
            Set.of(HashMap.class, HashSet.class, ConcurrentHashMap.class);
    private static final Set<Class<?>> ORDERED_COLLECTIONS =
            Set.of(
                    ArrayList.class,
                    LinkedList.class,
                    ArrayDeque.class,
                    LinkedHashMap.class,
                    LinkedHashSet.class,
                    TreeMap.class,
                    TreeSet.class,
                    ConcurrentLinkedQueue.class,
                    ConcurrentSkipListMap.class,
                    ConcurrentSkipListSet.class,
                    CopyOnWriteArrayList.class,
                    CopyOnWriteArraySet.class);

    /** The name stands for an enum's fields. No task sees the defining thread's local values. */
    private static final Set<Class<?>> STATELESS_SUPERCLASSES =
            Set.of(Object.class, Enum.class, ThreadLocal.class);

    private static final Pattern LOGGING_PACKAGE =
            Pattern.compile("logging|slf4j|log4j|logback|logger|^htsjdk\\.");

    private final JobClasses classes;
    private final ToLongFunction<Class<?>> digestLambda;
    private final Map<Class<?>, Shape> shapesByType = new HashMap<>();

    /** {@code digestLambda} identifies the class of a lambda, whose name is not stable. */
    ExactShapes(JobClasses classes, ToLongFunction<Class<?>> digestLambda) {
        this.classes = classes;
        this.digestLambda = digestLambda;
    }

    @Override
    public Shape getShape(Class<?> type) {
        return shapesByType.computeIfAbsent(type, this::createShape);
    }

    /** Includes library classes, and {@link Pipeline} for the object that has all arguments. */
    @Override
    public Set<Class<?>> findOwnTypes(Object value, Shape shape) {
        return value instanceof Class<?> type ? findJarTypes(type) : shape.ownTypes();
    }

    private Set<Class<?>> findJarTypes(Class<?> type) {
        if (type.isArray()) {
            return findJarTypes(type.componentType());
        }
        return classes.isInJar(type) ? Set.of(type) : Set.of();
    }

    @Override
    public List<? extends @Nullable Object> listComponents(Object value, Shape shape) {
        return switch (shape.kind()) {
            case OBJECT_ARRAY -> Arrays.asList((Object[]) value);
            case PRIMITIVE_ARRAY -> List.of(JdkValues.hashPrimitiveArray(value));
            case JDK_VALUE -> JdkValues.listAllComponents(value);
            case FIELDS -> {
                List<@Nullable Object> components = ValueShapes.readFields(value, shape);
                // The fields of the JDK's loggers are inaccessible.
                if (value instanceof Logger logger) {
                    components.add(logger.getName());
                    components.add(String.valueOf(logger.getLevel()));
                } else if (value instanceof System.Logger logger
                        && ValueShapes.isInJdk(value.getClass())) {
                    components.add(logger.getName());
                }
                yield components;
            }
            case COLLECTION -> {
                List<@Nullable Object> components = ValueShapes.readFields(value, shape);
                components.add(
                        new Elements(
                                ValueShapes.iterateElements(value), hasRepeatableOrder(value)));
                components.add(ValueShapes.findComparator(value));
                yield components;
            }
        };
    }

    /** The hash code of an enum constant differs in each process. */
    private static boolean hasRepeatableOrder(Object value) {
        Collection<?> keys = value instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) value;
        return !UNORDERED_COLLECTIONS.contains(value.getClass())
                && !(HASH_TABLES.contains(value.getClass())
                        && keys.stream().allMatch(Enum.class::isInstance));
    }

    private Shape createShape(Class<?> type) {
        Set<Class<?>> jarTypes = findJarTypes(type);
        long typeDigest =
                Lambdas.isLambda(type)
                        ? digestLambda.applyAsLong(type)
                        : ValueShapes.hashText(type.getName());
        if (type.isArray()) {
            return new Shape(ValueShapes.getArrayKind(type), typeDigest, List.of(), jarTypes);
        }
        if (UNORDERED_COLLECTIONS.contains(type)
                || HASH_TABLES.contains(type)
                || ORDERED_COLLECTIONS.contains(type)) {
            return new Shape(
                    Kind.COLLECTION,
                    typeDigest,
                    ValueShapes.findFields(type, "accessOrder"),
                    jarTypes);
        }
        if (!classes.isOwnClass(type)
                && ValueShapes.isLogger(type)
                && LOGGING_PACKAGE.matcher(type.getPackageName()).find()
                && (ValueShapes.isInJdk(type)
                        || Logger.class.isAssignableFrom(type)
                        || !listNameFields(type).isEmpty())) {
            return new Shape(Kind.FIELDS, 0, listNameFields(type), Set.of());
        }
        if (jarTypes.isEmpty() && ValueShapes.isGraph(type)) {
            return new Shape(Kind.FIELDS, 0, List.of(), Set.of(Pipeline.class));
        }
        if (ValueShapes.isInJdk(type) && Enum.class.isAssignableFrom(type)) {
            return new Shape(Kind.FIELDS, typeDigest, List.of(), jarTypes);
        }
        List<Field> fields = listAllFields(type);
        if (fields == null) {
            return new Shape(Kind.JDK_VALUE, typeDigest, List.of(), jarTypes);
        }
        if (jarTypes.isEmpty() && Counter.class.isAssignableFrom(type)) {
            // Its index depends on the other counters.
            fields.removeIf(field -> field.getType() != String.class);
        }
        if (type.getName().equals("io.spotline.format.source.RowParser")) {
            // Its method handles derive from its record class and the fields of its format.
            fields.removeIf(field -> field.getType() != Class.class);
        }
        // The components have only the values, so the type's digest binds each index to a name.
        List<String> fieldNames =
                fields.stream()
                        .map(
                                field ->
                                        field.getDeclaringClass() == type
                                                ? field.getName()
                                                : field.toString())
                        .toList();
        return new Shape(
                Kind.FIELDS, ValueShapes.hashText(typeDigest + " " + fieldNames), fields, jarTypes);
    }

    /** A logger counts by its name. Its other state belongs to the process. */
    private static List<Field> listNameFields(Class<?> loggerType) {
        List<Field> fields = new ArrayList<>();
        for (Class<?> owner = loggerType; owner != null; owner = owner.getSuperclass()) {
            ValueShapes.listDeclaredFields(owner).stream()
                    .filter(
                            field ->
                                    field.getName().equals("name")
                                            && field.getType() == String.class)
                    .filter(Field::trySetAccessible)
                    .forEach(fields::add);
        }
        return fields;
    }

    /** The text of a {@link DateTimeFormatter} omits settings, so it is read by its fields. */
    private static boolean isClosed(Class<?> type) {
        return ValueShapes.isClosed(type)
                && !type.getPackageName().equals(DateTimeFormatter.class.getPackageName());
    }

    /** Returns null if reflection cannot read the whole state, or another jar has the code. */
    private @Nullable List<Field> listAllFields(Class<?> type) {
        if (JdkValues.hasCompleteComponents(type)
                || !(classes.isInJar(type)
                        || ValueShapes.isInJdk(type)
                        || Pipeline.class.getClassLoader().equals(type.getClassLoader()))) {
            return null;
        }
        List<Field> fields = new ArrayList<>();
        for (Class<?> owner = type;
                owner != null && !STATELESS_SUPERCLASSES.contains(owner);
                owner = owner.getSuperclass()) {
            // The JVM has state of threads, class loaders and the like that no field shows.
            if (owner.getPackageName().startsWith("java.lang")
                    && owner.getNestHost() == owner
                    && owner != Record.class
                    && owner != Number.class) {
                return null;
            }
            for (Field field : ValueShapes.listDeclaredFields(owner)) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    if (isClosed(owner) || !field.trySetAccessible()) {
                        return null;
                    }
                    fields.add(field);
                }
            }
        }
        return fields;
    }
}
