package io.spotline.format.codec;

import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tests whether job code could tell a list from an {@code ArrayList} with the same elements. */
final class ListClasses {
    private static final ClassValue<Boolean> IS_REPLACEABLE =
            new ClassValue<>() {
                @Override
                protected Boolean computeValue(Class<?> type) {
                    try {
                        return !hasOwnCastTarget(type)
                                && type.getMethod("toString")
                                        .getDeclaringClass()
                                        .getModule()
                                        .equals(List.class.getModule());
                    } catch (NoSuchMethodException exception) {
                        throw new LinkageError(type.getName(), exception);
                    }
                }
            };

    private ListClasses() {}

    /**
     * The contract of {@link List} fixes every result but those of {@code toString} and of casts.
     */
    static boolean isReplaceable(List<?> list) {
        return IS_REPLACEABLE.get(list.getClass());
    }

    /** Returns whether job code can name a supertype of {@code type} that ArrayList lacks. */
    private static boolean hasOwnCastTarget(@Nullable Class<?> type) {
        if (type == null || type.isAssignableFrom(ArrayList.class)) {
            return false;
        }
        boolean isVisible =
                type.getModule().isNamed()
                        ? Modifier.isPublic(type.getModifiers())
                        : !type.isAnonymousClass();
        return isVisible
                || hasOwnCastTarget(type.getSuperclass())
                || Arrays.stream(type.getInterfaces()).anyMatch(ListClasses::hasOwnCastTarget);
    }
}
