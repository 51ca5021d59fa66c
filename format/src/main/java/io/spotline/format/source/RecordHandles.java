package io.spotline.format.source;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;

/** Composes a record's constructor with the method handles that read its components. */
public final class RecordHandles {
    private RecordHandles() {}

    /** Returns the canonical constructor of the record {@code type}, made accessible. */
    public static <T> Constructor<T> getConstructor(Class<T> type) {
        Class<?>[] componentTypes =
                Arrays.stream(type.getRecordComponents())
                        .map(RecordComponent::getType)
                        .toArray(Class<?>[]::new);
        try {
            Constructor<T> constructor = type.getDeclaredConstructor(componentTypes);
            constructor.setAccessible(true);
            return constructor;
        } catch (NoSuchMethodException exception) {
            throw new IllegalArgumentException("cannot construct " + type.getName(), exception);
        }
    }

    /** The result returns {@code Object}. It takes {@code parameterTypes}, as each reader does. */
    public static MethodHandle composeConstructor(
            Constructor<?> constructor, MethodHandle[] readers, Class<?>... parameterTypes)
            throws IllegalAccessException {
        MethodHandle handle = MethodHandles.lookup().unreflectConstructor(constructor);
        int lastIndex = readers.length - 1;
        // The parameters replace the last component. Appending them could exceed the JVM's 255
        // slots.
        handle =
                lastIndex < 0
                        ? MethodHandles.dropArguments(handle, 0, parameterTypes)
                        : MethodHandles.collectArguments(handle, lastIndex, readers[lastIndex]);
        for (int index = lastIndex - 1; index >= 0; index--) {
            handle = MethodHandles.foldArguments(handle, index, readers[index]);
        }
        return handle.asType(handle.type().changeReturnType(Object.class));
    }
}
