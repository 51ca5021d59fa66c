package io.spotline.execution;

import java.util.Arrays;

/**
 * Attributes the stack frames of any thread to jobs. All jobs' class loaders have equal names, so
 * that stack traces do not vary, but each has its own instance of that string.
 */
public final class JobFrames {
    private static final String LOADER_NAME = "job";

    private JobFrames() {}

    public static String createLoaderName() {
        return String.valueOf(LOADER_NAME.toCharArray());
    }

    /** Returns {@code text} without the loader's name in its formatted frames. */
    public static String removeLoaderName(String text) {
        return text.replace("at " + LOADER_NAME + "//", "at ");
    }

    public static boolean isJobFrame(StackTraceElement frame) {
        return LOADER_NAME.equals(frame.getClassLoaderName());
    }

    /**
     * Returns whether {@code stack} has a frame of a class that the job's {@code loader} defined.
     */
    @SuppressWarnings("ReferenceEquality")
    public static boolean containsCodeOf(StackTraceElement[] stack, ClassLoader loader) {
        return Arrays.stream(stack)
                .anyMatch(
                        frame ->
                                isJobFrame(frame)
                                        && frame.getClassLoaderName() == loader.getName());
    }
}
