package io.spotline.format.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.UndeclaredThrowableException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * Creates functions that copy every object of a value. Which references of a copy are equal depends
 * only on its content, so a value and its decoded form have indistinguishable copies.
 *
 * <p>What has no equivalent copy is returned itself: a record whose constructor throws or changes
 * its components, and a list that is not {@linkplain ListClasses#isReplaceable replaceable}.
 */
@SuppressWarnings("UnusedMethod") // Method handles call the private methods.
public final class DeepCopiers {
    private static final ClassValue<UnaryOperator<Object>> COPIERS =
            new ClassValue<>() {
                @Override
                protected UnaryOperator<Object> computeValue(Class<?> type) {
                    DataType dataType = DataType.analyzeType(type);
                    return new CheckedCopier(createCopy(dataType), createEquality(dataType));
                }
            };

    private DeepCopiers() {}

    @SuppressWarnings("unchecked")
    public static <T> UnaryOperator<T> getCopier(Class<T> type) {
        return (UnaryOperator<T>) COPIERS.get(type);
    }

    private record CheckedCopier(MethodHandle copyValue, MethodHandle hasEqualContent)
            implements UnaryOperator<Object> {
        @Override
        public Object apply(Object value) {
            try {
                Object copy = (Object) copyValue.invokeExact(value);
                return (boolean) hasEqualContent.invokeExact(value, copy) ? copy : value;
            } catch (RuntimeException _) {
                return value;
            } catch (Error error) {
                throw error;
            } catch (Throwable exception) {
                throw new UndeclaredThrowableException(exception);
            }
        }
    }

    /** Returns a handle from Object to Object, which accepts null. */
    private static MethodHandle createCopy(DataType dataType) {
        return Copiers.passNull(
                switch (dataType) {
                    case DataType.Enumeration _ -> MethodHandles.identity(Object.class);
                    case DataType.Primitive(Class<?> type) ->
                            MethodHandles.identity(type).asType(methodType(type, type).wrap());
                    case DataType.PrimitiveArray _ -> Copiers.createHandle(dataType);
                    case DataType.Text _ ->
                            findMethod(DeepCopiers.class, "copyValue", String.class, String.class);
                    case DataType.Value(Class<?> type) ->
                            findMethod(DeepCopiers.class, "copyValue", type, type);
                    case DataType.Sequence(DataType element) ->
                            findMethod(
                                            DeepCopiers.class,
                                            "copyList",
                                            List.class,
                                            MethodHandle.class,
                                            List.class)
                                    .bindTo(createCopy(element));
                    case DataType.Composite record ->
                            Copiers.createRecordHandle(
                                    record,
                                    component -> !component.declaredType().isPrimitive(),
                                    DeepCopiers::createCopy);
                });
    }

    /** Returns a handle from two Objects, which can be null, to whether their content is equal. */
    private static MethodHandle createEquality(DataType dataType) {
        MethodHandle deepEquals =
                findMethod(Objects.class, "deepEquals", boolean.class, Object.class, Object.class);
        MethodHandle equality =
                switch (dataType) {
                    case DataType.Sequence(DataType element) ->
                            findMethod(
                                            DeepCopiers.class,
                                            "hasEqualElements",
                                            boolean.class,
                                            MethodHandle.class,
                                            List.class,
                                            List.class)
                                    .bindTo(createEquality(element));
                    case DataType.Composite record -> createRecordEquality(record);
                    case DataType.Text _ ->
                            findMethod(
                                    DeepCopiers.class,
                                    "hasEqualText",
                                    boolean.class,
                                    String.class,
                                    String.class);
                    default -> deepEquals;
                };
        return MethodHandles.guardWithTest(
                findMethod(
                        DeepCopiers.class,
                        "isEitherNull",
                        boolean.class,
                        Object.class,
                        Object.class),
                deepEquals,
                equality.asType(deepEquals.type()));
    }

    private static MethodHandle createRecordEquality(DataType.Composite record) {
        MethodHandle equality = createConstantTest(true);
        for (DataType.Component component : record.components()) {
            MethodHandle getter = RecordCodecGenerator.findGetter(record, component);
            MethodHandle test =
                    component.declaredType().isPrimitive()
                            ? createPrimitiveEquality(component.declaredType())
                            : createEquality(component.type());
            equality =
                    MethodHandles.guardWithTest(
                            MethodHandles.filterArguments(test, 0, getter, getter),
                            equality,
                            createConstantTest(false));
        }
        return equality;
    }

    private static MethodHandle createPrimitiveEquality(Class<?> type) {
        return MethodHandles.filterReturnValue(
                findMethod(methodType(type).wrap().returnType(), "compare", int.class, type, type),
                findMethod(DeepCopiers.class, "isZero", boolean.class, int.class));
    }

    private static MethodHandle createConstantTest(boolean result) {
        return MethodHandles.dropArguments(
                MethodHandles.constant(boolean.class, result), 0, Object.class, Object.class);
    }

    private static MethodHandle findMethod(
            Class<?> owner, String name, Class<?> returnType, Class<?>... parameterTypes) {
        try {
            return MethodHandles.lookup()
                    .findStatic(owner, name, methodType(returnType, parameterTypes));
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError(owner.getName() + "." + name, exception);
        }
    }

    private static String copyValue(String text) {
        return new String(text);
    }

    private static BigDecimal copyValue(BigDecimal number) {
        return new BigDecimal(number.unscaledValue(), number.scale());
    }

    private static LocalDate copyValue(LocalDate date) {
        return LocalDate.of(date.getYear(), date.getMonthValue(), date.getDayOfMonth());
    }

    private static Instant copyValue(Instant instant) {
        return Instant.ofEpochSecond(instant.getEpochSecond(), instant.getNano());
    }

    private static List<?> copyList(MethodHandle copyElement, List<?> elements) throws Throwable {
        if (!ListClasses.isReplaceable(elements)) {
            return elements;
        }
        List<Object> copy = new ArrayList<>(elements.size());
        for (Object element : elements) {
            copy.add((Object) copyElement.invokeExact(element));
        }
        return copy;
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean hasEqualElements(MethodHandle equality, List<?> original, List<?> copy)
            throws Throwable {
        if (original == copy) {
            return true;
        }
        Iterator<?> copies = copy.iterator();
        for (Object element : original) {
            if (!copies.hasNext()
                    || !(boolean) equality.invokeExact(element, (Object) copies.next())) {
                return false;
            }
        }
        return !copies.hasNext();
    }

    private static boolean hasEqualText(String original, String copy) {
        return original.equals(copy);
    }

    private static boolean isEitherNull(Object first, Object second) {
        return first == null || second == null;
    }

    private static boolean isZero(int comparison) {
        return comparison == 0;
    }
}
