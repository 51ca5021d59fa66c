package io.spotline.sql.runtime;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The values of a window's frame, divided at one rank. Adding or removing a value, and moving that
 * rank by one, take logarithmic time.
 */
final class RankedValues {
    private record Entry(Object value, long rowIndex) implements Comparable<Entry> {
        @Override
        public int compareTo(Entry other) {
            int order = Values.compareValues(value, other.value);
            return order != 0 ? order : Long.compare(rowIndex, other.rowIndex);
        }
    }

    private final Deque<Entry> entriesByRow = new ArrayDeque<>();
    private final NavigableSet<Entry> lowerEntries = new TreeSet<>();
    private final NavigableSet<Entry> upperEntries = new TreeSet<>();

    /** Ignores null. {@code rowIndex} exceeds those of the earlier values. */
    void addValue(@Nullable Object value, long rowIndex) {
        if (value != null) {
            Entry entry = new Entry(value, rowIndex);
            entriesByRow.add(entry);
            boolean isLower = !lowerEntries.isEmpty() && entry.compareTo(lowerEntries.last()) < 0;
            (isLower ? lowerEntries : upperEntries).add(entry);
        }
    }

    void removeRowsBefore(long rowIndex) {
        while (!entriesByRow.isEmpty() && entriesByRow.getFirst().rowIndex < rowIndex) {
            Entry entry = entriesByRow.removeFirst();
            if (!lowerEntries.remove(entry)) {
                upperEntries.remove(entry);
            }
        }
    }

    int countValues() {
        return entriesByRow.size();
    }

    /** Returns the value that has {@code rank} smaller ones before it. */
    Object findValue(int rank) {
        while (lowerEntries.size() > rank + 1) {
            upperEntries.add(lowerEntries.removeLast());
        }
        while (lowerEntries.size() < rank) {
            lowerEntries.add(upperEntries.removeFirst());
        }
        return (lowerEntries.size() == rank ? upperEntries.first() : lowerEntries.last()).value;
    }
}
