package io.spotline.format.source;

import io.spotline.api.ColumnName;
import io.spotline.api.MalformedRecordException;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The names that record components have in files. */
public final class ColumnNames {
    private ColumnNames() {}

    public static String getName(RecordComponent component) {
        ColumnName annotation = component.getAnnotation(ColumnName.class);
        return annotation == null ? component.getName() : annotation.value();
    }

    /**
     * Returns the one of {@link #listMatches}.
     *
     * @throws MalformedRecordException if several {@code names} match
     */
    public static Optional<String> findName(RecordComponent component, List<String> names) {
        List<String> matches = listMatches(component, names);
        if (matches.size() > 1) {
            throw new MalformedRecordException(
                    "the file has more than one column \"%s\": %s"
                            .formatted(getName(component), matches));
        }
        return matches.stream().findFirst();
    }

    /** Returns the {@code names} that equal the component's, or else the similar ones. */
    static List<String> listMatches(RecordComponent component, List<String> names) {
        String name = getName(component);
        return names.contains(name)
                ? names.stream().filter(name::equals).toList()
                : listSimilarNames(component, names);
    }

    /**
     * Returns the {@code names} that differ from the component's at most in case and, without a
     * {@link ColumnName}, in punctuation. The exact name of another component never matches.
     */
    static List<String> listSimilarNames(RecordComponent component, List<String> names) {
        String name = getName(component);
        Set<String> componentNames =
                Stream.of(component.getDeclaringRecord().getRecordComponents())
                        .map(ColumnNames::getName)
                        .filter(other -> !other.equals(name))
                        .collect(Collectors.toSet());
        Predicate<String> isSimilar =
                component.isAnnotationPresent(ColumnName.class)
                        ? name::equalsIgnoreCase
                        : other -> normalizeName(other).equals(normalizeName(name));
        return names.stream()
                .filter(other -> isSimilar.test(other) && !componentNames.contains(other))
                .toList();
    }

    private static String normalizeName(String name) {
        return name.replaceAll("[^\\p{L}\\p{N}]", "").toLowerCase(Locale.ROOT);
    }
}
