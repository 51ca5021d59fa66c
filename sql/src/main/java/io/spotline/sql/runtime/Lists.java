package io.spotline.sql.runtime;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Functions of lists, whose elements have external types and can be null. */
public final class Lists {
    private static final class Accumulator extends ArrayList<Object> {
        private static final long serialVersionUID = 1L;

        Accumulator(List<?> elements) {
            super(elements);
        }
    }

    private Lists() {}

    public static int countElements(List<?> list) {
        return list.size();
    }

    /** Returns the elements of the innermost lists. */
    public static List<?> flattenList(List<?> list) {
        List<Object> elements = new ArrayList<>(list.size());
        for (Object item : list) {
            if (item instanceof List<?> inner) {
                elements.addAll(flattenList(inner));
            } else {
                elements.add(item);
            }
        }
        return elements;
    }

    /** Counts from 1, and returns null outside the list. */
    public static @Nullable Object getElement(List<?> list, long position) {
        return position >= 1 && position <= list.size() ? list.get((int) position - 1) : null;
    }

    public static boolean containsElement(List<?> list, Object value) {
        return list.stream()
                .anyMatch(item -> item != null && Values.compareValues(item, value) == 0);
    }

    /** Skips nulls, and returns null if nothing remains. */
    public static @Nullable Object selectMin(List<?> list) {
        return selectExtreme(list, -1);
    }

    /** Like {@link #selectMin}. */
    public static @Nullable Object selectMax(List<?> list) {
        return selectExtreme(list, 1);
    }

    private static @Nullable Object selectExtreme(List<?> list, int sign) {
        Object extreme = null;
        for (Object item : list) {
            if (item != null
                    && (extreme == null
                            || Integer.signum(Values.compareValues(item, extreme)) == sign)) {
                extreme = item;
            }
        }
        return extreme;
    }

    public static boolean containsNull(List<?> list) {
        return list.stream().anyMatch(item -> item == null);
    }

    public static List<?> concatLists(List<?> first, List<?> second) {
        List<Object> both = new ArrayList<>(first);
        both.addAll(second);
        return both;
    }

    /** Like {@link #concatLists}, but reuses a {@code first} list that it has returned itself. */
    public static List<?> appendList(List<?> first, List<?> second) {
        Accumulator result = first instanceof Accumulator own ? own : new Accumulator(first);
        result.addAll(second);
        return result;
    }

    public static Set<?> toSet(List<?> list) {
        return new HashSet<>(list);
    }
}
