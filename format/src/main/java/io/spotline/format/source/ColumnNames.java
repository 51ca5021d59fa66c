package io.spotline.format.source;

import io.spotline.api.ColumnName;
import io.spotline.api.MalformedRecordException;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The names that record components have in files. */
public final class ColumnNames {
    private ColumnNames() {}

    public static String getName(RecordComponent component) {
        ColumnName annotation = component.getAnnotation(ColumnName.class);
        return annotation == null ? component.getName() : annotation.value();
    }

    /**
     * Returns the component's exact name, or else the one that differs only in case and, without a
     * {@link ColumnName}, in punctuation.
     *
     * @throws MalformedRecordException if several {@code names} match
     */
    public static Optional<String> findName(RecordComponent component, List<String> names) {
        String name = getName(component);
        List<String> matches = names.stream().filter(name::equals).toList();
        if (matches.isEmpty()) {
            boolean ignoresPunctuation = !component.isAnnotationPresent(ColumnName.class);
            matches =
                    names.stream()
                            .filter(
                                    other ->
                                            ignoresPunctuation
                                                    ? normalizeName(other)
                                                            .equals(normalizeName(name))
                                                    : other.equalsIgnoreCase(name))
                            .toList();
        }
        if (matches.size() > 1) {
            throw new MalformedRecordException(
                    "the file has more than one column \"%s\": %s".formatted(name, matches));
        }
        return matches.stream().findFirst();
    }

    static String normalizeName(String name) {
        return name.replaceAll("[^\\p{L}\\p{N}]", "").toLowerCase(Locale.ROOT);
    }
}
