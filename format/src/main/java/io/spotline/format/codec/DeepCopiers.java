package io.spotline.format.codec;

import static io.spotline.format.codec.HiddenClassBuilder.findMethod;
import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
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
public final class DeepCopiers {
    /** The package of the classes that SQL generates, whose functions compare no references. */
    public static final String QUERY_PACKAGE_NAME = "io.spotline.query";

    private static final ClassValue<UnaryOperator<Object>> COPIERS =
            new ClassValue<>() {
                @Override
                @SuppressWarnings("unchecked")
                protected UnaryOperator<Object> computeValue(Class<?> type) {
                    return HiddenClassBuilder.implementInterface(
                            type.getSimpleName().replace("[]", "Array") + "DeepCopier",
                            UnaryOperator.class,
                            createCheckedCopy(DataType.analyzeType(type)));
                }
            };

    private DeepCopiers() {}

    @SuppressWarnings("unchecked")
    public static <T> UnaryOperator<T> getCopier(Class<T> type) {
        return (UnaryOperator<T>) COPIERS.get(type);
    }

    /**
     * Returns false if no function that receives {@code type} can tell a value from its copy. That
     * holds for SQL's rows, which have the flag ACC_SYNTHETIC. A job can use their package, but
     * source code can neither declare a synthetic record nor refer to one.
     */
    public static boolean isCopyObservable(Class<?> type) {
        return !(type.isSynthetic() && type.getPackageName().equals(QUERY_PACKAGE_NAME));
    }

    /** Returns a handle from Object to Object: to the copy if that is equivalent. */
    private static MethodHandle createCheckedCopy(DataType dataType) {
        MethodHandle identity = MethodHandles.identity(Object.class);
        // These three take the copy and the value.
        MethodHandle getCopy = MethodHandles.dropArguments(identity, 1, Object.class);
        MethodHandle getValue = MethodHandles.dropArguments(identity, 0, Object.class);
        MethodHandle selectResult =
                MethodHandles.guardWithTest(
                        MethodHandles.permuteArguments(
                                createEquality(dataType),
                                methodType(boolean.class, Object.class, Object.class),
                                1,
                                0),
                        getCopy,
                        getValue);
        return MethodHandles.catchException(
                MethodHandles.foldArguments(selectResult, createCopy(dataType)),
                RuntimeException.class,
                MethodHandles.dropArguments(identity, 0, RuntimeException.class));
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
        MethodHandle objectEquals =
                findMethod(Objects.class, "equals", boolean.class, Object.class, Object.class);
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
                    case DataType.PrimitiveArray(Class<?> type) ->
                            findMethod(
                                    Arrays.class,
                                    "equals",
                                    boolean.class,
                                    type.arrayType(),
                                    type.arrayType());
                    case DataType.Primitive _, DataType.Enumeration _, DataType.Value _ ->
                            objectEquals;
                };
        return MethodHandles.guardWithTest(
                findMethod(
                        DeepCopiers.class,
                        "isEitherNull",
                        boolean.class,
                        Object.class,
                        Object.class),
                objectEquals,
                equality.asType(objectEquals.type()));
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

    static String copyValue(String text) {
        return new String(text);
    }

    static BigDecimal copyValue(BigDecimal number) {
        return new BigDecimal(number.unscaledValue(), number.scale());
    }

    static LocalDate copyValue(LocalDate date) {
        return LocalDate.of(date.getYear(), date.getMonthValue(), date.getDayOfMonth());
    }

    static Instant copyValue(Instant instant) {
        return Instant.ofEpochSecond(instant.getEpochSecond(), instant.getNano());
    }

    static List<?> copyList(MethodHandle copyElement, List<?> elements) throws Throwable {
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
    static boolean hasEqualElements(MethodHandle equality, List<?> original, List<?> copy)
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

    static boolean hasEqualText(String original, String copy) {
        return original.equals(copy);
    }

    static boolean isEitherNull(Object first, Object second) {
        return first == null || second == null;
    }

    static boolean isZero(int comparison) {
        return comparison == 0;
    }
}
