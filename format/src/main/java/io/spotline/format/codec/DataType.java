package io.spotline.format.codec;

import static java.lang.invoke.MethodType.methodType;

import io.spotline.api.ComparedByAccessor;
import io.spotline.api.Descending;
import java.lang.classfile.TypeKind;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The validated structure of a supported type. */
public sealed interface DataType {
    /** A primitive or its wrapper; {@code type} is the primitive. */
    record Primitive(Class<?> type) implements DataType {}

    /** An array of the primitive {@code elementType}. */
    record PrimitiveArray(Class<?> elementType) implements DataType {}

    record Text() implements DataType {}

    /** An immutable class of the JDK that {@link ValueCodecs} supports. */
    record Value(Class<?> type) implements DataType {}

    record Enumeration(Class<?> type, List<String> constantNames) implements DataType {}

    record Sequence(DataType elementType) implements DataType {}

    record Composite(Class<?> type, List<Component> components) implements DataType {}

    /** A component of a record; {@code declaredType} is its erased Java type. */
    record Component(
            String name,
            Class<?> declaredType,
            DataType type,
            boolean isDescending,
            boolean isComparedByAccessor) {
        private String describeComponent() {
            return String.join(
                    " ",
                    name,
                    declaredType.getName(),
                    type.describeType(),
                    isDescending ? "-" : "+");
        }
    }

    /** Returns a text that covers everything on which the type's encodings depend. */
    default String describeType() {
        return switch (this) {
            case Primitive primitive -> primitive.type().getName();
            case PrimitiveArray array -> array.elementType().getName() + "[]";
            case Text _ -> "String";
            case Value value -> value.type().getName();
            case Enumeration values -> values.type().getName() + values.constantNames();
            case Sequence list -> "List<" + list.elementType().describeType() + ">";
            case Composite record ->
                    record.type().getName()
                            + record.components().stream()
                                    .map(Component::describeComponent)
                                    .toList();
        };
    }

    /** Throws an {@link IllegalArgumentException} that names the unsupported part of a type. */
    static DataType analyzeType(Class<?> type) {
        return analyzeType(type, type.getTypeName(), new HashSet<>());
    }

    private static DataType analyzeType(Type type, String path, Set<Class<?>> enclosingRecords) {
        if (type instanceof ParameterizedType list && list.getRawType().equals(List.class)) {
            Type elementType = list.getActualTypeArguments()[0];
            return new Sequence(analyzeType(elementType, path + "[]", enclosingRecords));
        }
        if (type instanceof Class<?> rawType) {
            Class<?> unwrappedType = methodType(rawType).unwrap().returnType();
            if (unwrappedType.isPrimitive() && unwrappedType != void.class) {
                return new Primitive(unwrappedType);
            } else if (rawType.isArray() && rawType.getComponentType().isPrimitive()) {
                return new PrimitiveArray(rawType.getComponentType());
            } else if (rawType == String.class) {
                return new Text();
            } else if (ValueCodecs.supportsType(rawType)) {
                return new Value(rawType);
            } else if (rawType.isEnum()) {
                return new Enumeration(
                        rawType,
                        Arrays.stream(rawType.getEnumConstants())
                                .map(constant -> ((Enum<?>) constant).name())
                                .toList());
            } else if (rawType.isRecord()) {
                return analyzeRecord(rawType, path, enclosingRecords);
            }
        }
        throw new IllegalArgumentException(
                ("%s has the unsupported type %s; use a primitive or its wrapper, String, BigDecimal, LocalDate, Instant, an enum,"
                                + " an array of primitives, a non-generic record or, as a record"
                                + " component, a List of those")
                        .formatted(path, type.getTypeName()));
    }

    private static DataType analyzeRecord(
            Class<?> type, String path, Set<Class<?>> enclosingRecords) {
        if (!enclosingRecords.add(type)) {
            throw new IllegalArgumentException(
                    "%s has the recursive type %s, which is unsupported"
                            .formatted(path, type.getName()));
        }
        List<Component> components = new ArrayList<>();
        for (RecordComponent component : type.getRecordComponents()) {
            String name = component.getName();
            components.add(
                    new Component(
                            name,
                            component.getType(),
                            analyzeType(
                                    component.getGenericType(),
                                    path + "." + name,
                                    enclosingRecords),
                            component.isAnnotationPresent(Descending.class),
                            component.isAnnotationPresent(ComparedByAccessor.class)));
        }
        enclosingRecords.remove(type);
        // The JVM allows 255 slots, of which a constructor's method handle needs two.
        int maxSlotCount = 253;
        int slotCount =
                components.stream()
                        .mapToInt(component -> TypeKind.from(component.declaredType()).slotSize())
                        .sum();
        if (slotCount > maxSlotCount) {
            throw new IllegalArgumentException(
                    "%s has %d components, counting each long and double twice, but the limit is %d; move some into a nested record"
                            .formatted(path, slotCount, maxSlotCount));
        }
        return new Composite(type, List.copyOf(components));
    }
}
