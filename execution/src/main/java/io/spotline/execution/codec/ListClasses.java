package io.spotline.execution.codec;

import java.util.List;

/** Tests whether job code could tell a list from an {@code ArrayList} with the same elements. */
final class ListClasses {
    private static final ClassValue<Boolean> HAS_JDK_TO_STRING =
            new ClassValue<>() {
                @Override
                protected Boolean computeValue(Class<?> type) {
                    try {
                        return type.getMethod("toString")
                                .getDeclaringClass()
                                .getModule()
                                .equals(List.class.getModule());
                    } catch (NoSuchMethodException exception) {
                        throw new LinkageError(type.getName(), exception);
                    }
                }
            };

    private ListClasses() {}

    /** The contract of {@link List} fixes every result but that of {@code toString}. */
    static boolean isReplaceable(List<?> list) {
        return HAS_JDK_TO_STRING.get(list.getClass());
    }
}
