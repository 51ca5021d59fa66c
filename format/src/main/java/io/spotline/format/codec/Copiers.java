package io.spotline.format.codec;

import static io.spotline.format.codec.HiddenClassBuilder.findMethod;
import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Creates functions that copy the arrays and lists of a value, for operators that retain a record
 * whose producer may modify it after emitting it. Immutable parts are shared, and null stays null.
 */
public final class Copiers {
    private static final UnaryOperator<Object> IDENTITY = UnaryOperator.identity();
    private static final ClassValue<UnaryOperator<Object>> COPIERS =
            new ClassValue<>() {
                @Override
                protected UnaryOperator<Object> computeValue(Class<?> type) {
                    return createCopier(DataType.analyzeType(type));
                }
            };

    private Copiers() {}

    @SuppressWarnings("unchecked")
    public static <T> UnaryOperator<T> getCopier(Class<T> type) {
        return (UnaryOperator<T>) COPIERS.get(type);
    }

    /** Returns whether {@code copier} is that of an immutable type. */
    public static boolean isIdentity(UnaryOperator<?> copier) {
        return copier.equals(IDENTITY);
    }

    /** Returns whether values of {@code type} need no copy. Generates no code. */
    public static boolean isImmutable(Class<?> type) {
        return !isMutable(DataType.analyzeType(type));
    }

    private static boolean isMutable(DataType dataType) {
        return switch (dataType) {
            case DataType.Primitive _, DataType.Text _, DataType.Value _, DataType.Enumeration _ ->
                    false;
            case DataType.PrimitiveArray _, DataType.Sequence _ -> true;
            case DataType.Composite record ->
                    record.components().stream().anyMatch(component -> isMutable(component.type()));
        };
    }

    @SuppressWarnings("unchecked")
    private static UnaryOperator<Object> createCopier(DataType dataType) {
        return isMutable(dataType)
                ? HiddenClassBuilder.implementInterface(
                        "Copier", UnaryOperator.class, createHandle(dataType))
                : IDENTITY;
    }

    /** Returns a handle from Object to Object for the mutable {@code dataType}. */
    static MethodHandle createHandle(DataType dataType) {
        try {
            MethodHandles.Lookup lookup = MethodHandles.lookup();
            MethodHandle copy =
                    switch (dataType) {
                        case DataType.PrimitiveArray(Class<?> type) ->
                                lookup.findVirtual(
                                        type.arrayType(), "clone", methodType(Object.class));
                        case DataType.Sequence(DataType element) ->
                                lookup.findVirtual(
                                                ListCopier.class,
                                                "copyList",
                                                methodType(List.class, List.class))
                                        .bindTo(new ListCopier(createCopier(element)));
                        case DataType.Composite record ->
                                createRecordHandle(
                                        record,
                                        component -> isMutable(component.type()),
                                        Copiers::createHandle);
                        default ->
                                throw new IllegalArgumentException(
                                        "dataType=" + dataType + " is immutable");
                    };
            return passNull(copy);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException("Cannot copy " + dataType.describeType(), exception);
        }
    }

    /**
     * Returns a handle from Object to Object that applies {@code copy} unless the value is null.
     */
    static MethodHandle passNull(MethodHandle copy) {
        return MethodHandles.guardWithTest(
                findMethod(Objects.class, "isNull", boolean.class, Object.class),
                MethodHandles.identity(Object.class),
                copy.asType(copy.type().erase()));
    }

    static MethodHandle createRecordHandle(
            DataType.Composite record,
            Predicate<DataType.Component> isCopied,
            Function<DataType, MethodHandle> createCopy) {
        MethodHandle[] getters =
                record.components().stream()
                        .map(
                                component -> {
                                    MethodHandle getter =
                                            RecordCodecGenerator.findGetter(record, component);
                                    return isCopied.test(component)
                                            ? MethodHandles.filterReturnValue(
                                                    getter, createCopy.apply(component.type()))
                                            : getter;
                                })
                        .toArray(MethodHandle[]::new);
        return MethodHandles.permuteArguments(
                MethodHandles.filterArguments(
                        RecordCodecGenerator.findConstructor(record), 0, getters),
                methodType(Object.class, Object.class),
                new int[getters.length]);
    }

    private record ListCopier(UnaryOperator<Object> elementCopier) {
        @SuppressWarnings("UnusedMethod") // Called through a method handle.
        List<Object> copyList(List<Object> elements) {
            List<Object> copy = new ArrayList<>(elements);
            copy.replaceAll(elementCopier);
            return copy;
        }
    }
}
