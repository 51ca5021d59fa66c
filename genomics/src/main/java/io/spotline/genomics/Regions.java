package io.spotline.genomics;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A set of reference positions, for the {@code selectRegions} methods of {@link BamFormat}, {@link
 * CramFormat} and {@link VcfFormat}. Immutable.
 */
public final class Regions {
    private static final Pattern RANGE =
            Pattern.compile("(.+):([0-9][0-9,]{0,17})-([0-9][0-9,]{0,17})?");
    private static final long MAX_END = 1L << 40;

    private record Interval(String contig, long start, long end) {}

    // The zero-based starts and exclusive ends of disjoint intervals, ascending.
    private final Map<String, long[]> boundsByContig = new TreeMap<>();

    // The intervals of length 0, each of which lies between two positions.
    private final Map<String, NavigableSet<Long>> sitesByContig = new TreeMap<>();
    // Like boundsByContig, with the position after each site.
    private final Map<String, long[]> searchBoundsByContig = new TreeMap<>();

    private Regions(List<Interval> intervals) {
        addBounds(
                intervals.stream().filter(interval -> interval.start < interval.end),
                boundsByContig);
        addBounds(
                intervals.stream()
                        .map(
                                interval ->
                                        new Interval(
                                                interval.contig,
                                                interval.start,
                                                Math.max(interval.end, interval.start + 1))),
                searchBoundsByContig);
        for (Interval interval : intervals) {
            if (interval.start == interval.end) {
                sitesByContig
                        .computeIfAbsent(interval.contig, _ -> new TreeSet<>())
                        .add(interval.start);
            }
        }
    }

    private static void addBounds(Stream<Interval> intervals, Map<String, long[]> target) {
        intervals
                .sorted(Comparator.comparingLong(Interval::start))
                .collect(Collectors.groupingBy(Interval::contig))
                .forEach((contig, sorted) -> target.put(contig, mergeIntervals(sorted)));
    }

    /**
     * Parses regions such as {@code chr1}, {@code chr1:1,001-2,000} or {@code chr1:1001-}.
     * Positions are one-based, and include the end.
     */
    public static Regions parseRegions(String... texts) {
        return new Regions(Arrays.stream(texts).map(text -> parseInterval(text.strip())).toList());
    }

    /**
     * Returns the positions of BED intervals, as {@code Pipeline.load} returns them. One of length
     * 0 overlaps what has the positions on both its sides.
     */
    public static Regions collectIntervals(Collection<BedRecord> records) {
        return new Regions(records.stream().map(Regions::convertRecord).toList());
    }

    private static Interval convertRecord(BedRecord record) {
        if (record.end() < record.start()) {
            throw new IllegalArgumentException("the interval " + record + " ends before its start");
        }
        return new Interval(
                record.contig(),
                Math.min(record.start(), MAX_END),
                Math.min(record.end(), MAX_END));
    }

    /** Returns whether the zero-based interval {@code [start, end)} overlaps this set. */
    public boolean overlapsInterval(String contig, long start, long end) {
        NavigableSet<Long> sites = sitesByContig.get(contig);
        Long nextSite = sites == null ? null : sites.higher(start);
        if (nextSite != null && nextSite < end) {
            return true;
        }
        long[] bounds = boundsByContig.getOrDefault(contig, new long[0]);
        int searchResult = Arrays.binarySearch(bounds, start);
        int nextIndex = searchResult < 0 ? -searchResult - 1 : searchResult + 1;
        return start < end
                && nextIndex < bounds.length
                && (nextIndex % 2 == 1 || bounds[nextIndex] < end);
    }

    Set<String> getContigs() {
        return searchBoundsByContig.keySet();
    }

    /**
     * Returns the starts, at even indexes, and the ends of intervals in which each overlapping
     * record has a position.
     */
    long[] getBounds(String contig) {
        return searchBoundsByContig.getOrDefault(contig, new long[0]);
    }

    /** Counts a whole contig as 2^40 positions. */
    long countPositions() {
        long count = 0;
        for (long[] bounds : boundsByContig.values()) {
            for (int index = 0; index < bounds.length; index += 2) {
                count += bounds[index + 1] - bounds[index];
            }
        }
        return count;
    }

    private static Interval parseInterval(String text) {
        Matcher range = RANGE.matcher(text);
        if (!range.matches()) {
            return new Interval(text, 0, MAX_END);
        }
        long first = parsePosition(range.group(2));
        long last = range.group(3) == null ? MAX_END : parsePosition(range.group(3));
        if (first < 1 || last < first) {
            throw new IllegalArgumentException(
                    "region=\"%s\" must start at 1 or later, and must not end before its start"
                            .formatted(text));
        }
        return new Interval(range.group(1), first - 1, last);
    }

    private static long parsePosition(String digits) {
        return Math.min(Long.parseLong(digits.replace(",", "")), MAX_END);
    }

    private static long[] mergeIntervals(List<Interval> sortedIntervals) {
        List<Long> bounds = new ArrayList<>();
        for (Interval interval : sortedIntervals) {
            if (bounds.isEmpty() || bounds.getLast() < interval.start) {
                bounds.add(interval.start);
                bounds.add(interval.end);
            } else {
                bounds.add(Math.max(bounds.removeLast(), interval.end));
            }
        }
        return bounds.stream().mapToLong(Long::longValue).toArray();
    }
}
