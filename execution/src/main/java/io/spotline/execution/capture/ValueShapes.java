package io.spotline.execution.capture;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.api.Dataset;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.WeakHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads values for the check of the definition, without the parts that may differ between
 * processes.
 */
final class ValueShapes implements ShapeReader {
    /** The JDK packages whose functions wrap other functions, and which bin/spotline opens. */
    private static final Set<String> OPEN_PACKAGES =
            Set.of(
                    "java.lang",
                    "java.util",
                    "java.util.function",
                    "java.util.regex",
                    "java.util.stream");

    private static final Pattern CACHED_HASH_NAME =
            Pattern.compile("(?i)_?(cached|memoized)?_?hash_?(code|value)?");

    /**
     * How the instances of a class are digested.
     *
     * @param typeDigest identifies the class or, for a lambda, its method
     * @param ownTypes the class itself, if it has code of the job
     */
    record Shape(Kind kind, long typeDigest, List<Field> fields, Set<Class<?>> ownTypes) {}

    enum Kind {
        FIELDS,
        OBJECT_ARRAY,
        PRIMITIVE_ARRAY,
        COLLECTION,
        JDK_VALUE
    }

    /** The content of a collection or a map, which is read without a copy. */
    record Elements(Iterator<?> iterator, boolean isOrdered) {}

    private final JobClasses classes;
    private final Map<Class<?>, Shape> shapesByType = new HashMap<>();

    private final boolean readsLibraryFields;

    private boolean hasOmittedFields;

    /** Only a library knows which of its fields are caches, timestamps or identifiers. */
    ValueShapes(JobClasses classes, boolean readsLibraryFields) {
        this.classes = classes;
        this.readsLibraryFields = readsLibraryFields;
    }

    /** Returns whether a shape so far lacks the fields of a library class. */
    boolean hasOmittedFields() {
        return hasOmittedFields;
    }

    @Override
    public Shape getShape(Class<?> type) {
        return shapesByType.computeIfAbsent(type, this::createShape);
    }

    @Override
    public List<? extends @Nullable Object> listComponents(Object value, Shape shape) {
        return switch (shape.kind()) {
            case OBJECT_ARRAY -> Arrays.asList((Object[]) value);
            case PRIMITIVE_ARRAY -> List.of(JdkValues.hashPrimitiveArray(value));
            case JDK_VALUE -> JdkValues.listComponents(value);
            case FIELDS -> readFields(value, shape);
            case COLLECTION -> {
                List<@Nullable Object> components = readFields(value, shape);
                addElements(value, components);
                yield components;
            }
        };
    }

    /** Returns a mutable list of the values of the shape's fields, and an enum constant's name. */
    static List<@Nullable Object> readFields(Object value, Shape shape) {
        List<@Nullable Object> components = new ArrayList<>(shape.fields().size() + 1);
        for (Field field : shape.fields()) {
            components.add(readField(field, value));
        }
        if (value instanceof Enum<?> constant) {
            components.add(constant.name());
        }
        return components;
    }

    /** Returns those of the named fields that {@code type} declares, made accessible. */
    static List<Field> findFields(Class<?> type, String... names) {
        List<Field> fields =
                listDeclaredFields(type).stream()
                        .filter(field -> List.of(names).contains(field.getName()))
                        .toList();
        fields.forEach(field -> field.setAccessible(true));
        return fields;
    }

    /** Shorter names come first, which keeps a lambda's arg$2 before its arg$10. */
    static List<Field> listDeclaredFields(Class<?> type) {
        return Arrays.stream(type.getDeclaredFields())
                .sorted(
                        Comparator.comparingInt((Field field) -> field.getName().length())
                                .thenComparing(Field::getName))
                .toList();
    }

    static Kind getArrayKind(Class<?> type) {
        return type.componentType().isPrimitive() ? Kind.PRIMITIVE_ARRAY : Kind.OBJECT_ARRAY;
    }

    static @Nullable Object readField(Field field, @Nullable Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException exception) {
            throw new IllegalStateException("Cannot read " + field, exception);
        }
    }

    /** A logger refers to the start time, configuration and streams of its process. */
    static boolean isLogger(@Nullable Class<?> type) {
        if (type == null) {
            return false;
        }
        String name = type.getName();
        return name.endsWith(".Logger")
                || name.equals("java.lang.System$Logger")
                || name.endsWith(".Log")
                || name.endsWith(".FluentLogger")
                || isLogger(type.getSuperclass())
                || Arrays.stream(type.getInterfaces()).anyMatch(ValueShapes::isLogger);
    }

    private void addElements(Object value, List<@Nullable Object> components) {
        try {
            Collection<?> elements =
                    value instanceof Map<?, ?> map ? map.entrySet() : (Collection<?>) value;
            boolean isOrdered =
                    elements instanceof List
                            || elements.spliterator().hasCharacteristics(Spliterator.ORDERED);
            components.add(new Elements(iterateElements(value), isOrdered));
        } catch (UnsupportedOperationException _) {
            // A map that only supports lookups has nothing but its fields.
        }
        components.add(findComparator(value));
    }

    static @Nullable Comparator<?> findComparator(Object collection) {
        return switch (collection) {
            case SortedMap<?, ?> map -> map.comparator();
            case SortedSet<?> set -> set.comparator();
            default -> null;
        };
    }

    /** Returns the elements of a collection, or the entries of a map. */
    static Iterator<?> iterateElements(Object collection) {
        return collection instanceof Map<?, ?> map
                ? copyEntries(map.entrySet().iterator())
                : ((Collection<?>) collection).iterator();
    }

    /** An iterator may reuse its entry object, and an entry may refer to the rest of its bucket. */
    private static Iterator<?> copyEntries(Iterator<?> entries) {
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return entries.hasNext();
            }

            @Override
            public Object next() {
                return new SimpleImmutableEntry<>((Map.Entry<?, ?>) entries.next());
            }
        };
    }

    private Shape createShape(Class<?> type) {
        boolean isOwn = classes.isOwnClass(type) && !type.isArray();
        Set<Class<?>> ownTypes = isOwn ? Set.of(type) : Set.of();
        if (type.isArray()) {
            return new Shape(getArrayKind(type), hashText(type.getName()), List.of(), ownTypes);
        }
        if (Proxy.class.isAssignableFrom(type)) {
            // The name of a proxy class has a counter of its JVM.
            return new Shape(
                    Kind.JDK_VALUE,
                    hashText(Arrays.toString(type.getInterfaces())),
                    List.of(),
                    Set.of());
        }
        if (Lambdas.isLambda(type)) {
            String methods =
                    classes.isOwnClass(type) ? Lambdas.listCalledMethods(type).toString() : "";
            return new Shape(Kind.FIELDS, hashText(methods), listFields(type), ownTypes);
        }
        if (!isOwn && isOpaque(type)) {
            return new Shape(Kind.FIELDS, 0, List.of(), ownTypes);
        }
        if (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type)) {
            return isOwn
                    ? new Shape(
                            Kind.COLLECTION, hashText(type.getName()), listFields(type), ownTypes)
                    : new Shape(Kind.COLLECTION, 0, List.of(), ownTypes);
        }
        if (!isOwn && Map.Entry.class.isAssignableFrom(type)) {
            return new Shape(Kind.JDK_VALUE, 0, List.of(), ownTypes);
        }
        if (!isInJdk(type)) {
            List<Field> fields = type.isEnum() && !isOwn ? List.of() : listFields(type);
            // A library can choose an implementation that suits the machine.
            boolean omitsName = !readsLibraryFields && classes.isLibraryClass(type);
            hasOmittedFields |= omitsName;
            return new Shape(
                    Kind.FIELDS,
                    type.isHidden() || omitsName ? 0 : hashText(type.getName()),
                    fields,
                    ownTypes);
        }
        if (!type.isEnum()
                && (Comparator.class.isAssignableFrom(type)
                        || type.getName().endsWith("$SuppliedThreadLocal")
                        || type.getName().endsWith("$CollectorImpl"))) {
            return new Shape(Kind.FIELDS, hashText(type.getName()), listFields(type), ownTypes);
        }
        return new Shape(Kind.JDK_VALUE, 0, List.of(), ownTypes);
    }

    /** True for resources, caches that the collector clears, and the engine's datasets. */
    private boolean isOpaque(Class<?> type) {
        return isLogger(type)
                || (AutoCloseable.class.isAssignableFrom(type)
                        && !Collection.class.isAssignableFrom(type)
                        && !Map.class.isAssignableFrom(type))
                || WeakHashMap.class.isAssignableFrom(type)
                || (!classes.isInJar(type) && JobClasses.isEngineClass(type.getName()));
    }

    static boolean isGraph(Class<?> type) {
        return Stream.of(Pipeline.class, Dataset.class, KeyedDataset.class)
                .anyMatch(api -> api.isAssignableFrom(type));
    }

    private List<Field> listFields(Class<?> type) {
        if (isClosed(type)) {
            return List.of();
        }
        List<Field> fields = new ArrayList<>();
        Class<?> owner = type;
        do {
            List<Field> declaredFields;
            try {
                declaredFields = listDeclaredFields(owner);
            } catch (LinkageError _) {
                // A field has the type of an absent optional dependency.
                declaredFields = List.of();
            }
            for (Field field : declaredFields) {
                if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
                        && !isCachedHashCode(field, type)) {
                    if (!readsLibraryFields && classes.isLibraryClass(owner)) {
                        hasOmittedFields = true;
                        continue;
                    }
                    field.setAccessible(true);
                    fields.add(field);
                }
            }
            owner = owner.getSuperclass();
        } while (owner != null && !isInJdk(owner));
        return fields;
    }

    /** A cached hash code can derive from the identity hash code of an enum or a class. */
    private static boolean isCachedHashCode(Field field, Class<?> type) {
        try {
            return field.getType() == int.class
                    && !field.getDeclaringClass().isRecord()
                    && CACHED_HASH_NAME.matcher(field.getName()).matches()
                    && type.getMethod("hashCode").getDeclaringClass() != Object.class;
        } catch (NoSuchMethodException | LinkageError _) {
            return false;
        }
    }

    /** Returns whether reflection cannot read the fields of {@code type}. */
    static boolean isClosed(Class<?> type) {
        return isInJdk(type) && !OPEN_PACKAGES.contains(type.getPackageName());
    }

    static boolean isInJdk(Class<?> type) {
        return type.getModule().isNamed();
    }

    static long hashText(String text) {
        return Hashing.xxh3_64().hashCharsToLong(text);
    }
}
