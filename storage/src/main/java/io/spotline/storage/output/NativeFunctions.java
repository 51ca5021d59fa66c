package io.spotline.storage.output;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/** Calls the functions of the C library for which the JDK has no API. Not for a hot path. */
public final class NativeFunctions {
    private NativeFunctions() {}

    /** Returns the function's integer result. Throws if the platform lacks the function. */
    @SuppressWarnings("restricted")
    public static long callFunction(String name, FunctionDescriptor signature, Object... arguments)
            throws IOException {
        Linker linker = Linker.nativeLinker();
        try {
            return ((Number)
                            linker.downcallHandle(
                                            linker.defaultLookup().findOrThrow(name), signature)
                                    .invokeWithArguments(arguments))
                    .longValue();
        } catch (Throwable e) {
            throw new IOException("cannot call function=" + name, e);
        }
    }
}
