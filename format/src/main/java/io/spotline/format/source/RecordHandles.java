package io.spotline.format.source;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;

/** Composes a record's constructor with the method handles that read its components. */
final class RecordHandles {
    private RecordHandles() {}

    /** The result returns {@code Object}. It takes {@code parameterTypes}, as each reader does. */
    static MethodHandle composeConstructor(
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
