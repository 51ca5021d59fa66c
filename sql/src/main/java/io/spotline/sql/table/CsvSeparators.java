package io.spotline.sql.table;

import io.spotline.sql.plan.QueryException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Detects the separator of a CSV file. */
final class CsvSeparators {
    private static final List<String> PRINTABLE_SEPARATORS = List.of(",", ";", "|");

    private CsvSeparators() {}

    static String detectInHeader(String line) {
        String unquoted = removeQuotedText(line);
        return unquoted.contains("\t")
                ? "\t"
                : PRINTABLE_SEPARATORS.stream()
                        .max(
                                Comparator.comparingLong(
                                        separator -> countMatches(unquoted, separator)))
                        .orElseThrow();
    }

    /**
     * Values can have any of the candidates, so it takes the one that all rows have equally often.
     */
    static String detectInRows(CsvTables.Sample sample) {
        List<String> lines =
                removeQuotedText(sample.text()).lines().filter(line -> !line.isBlank()).toList();
        List<String> rows =
                sample.isComplete() || lines.size() < 2
                        ? lines
                        : lines.subList(0, lines.size() - 1);
        List<String> candidates =
                Stream.concat(Stream.of("\t"), PRINTABLE_SEPARATORS.stream())
                        .filter(separator -> hasConstantCount(rows, separator))
                        .toList();
        if (candidates.size() > 1 && !candidates.contains("\t")) {
            throw new QueryException(
                    "the separator could be '%s'; add delim => '%s' or another of them"
                            .formatted(String.join("' or '", candidates), candidates.getFirst()));
        }
        return candidates.isEmpty()
                ? detectInHeader(rows.isEmpty() ? "" : rows.getFirst())
                : candidates.getFirst();
    }

    private static boolean hasConstantCount(List<String> rows, String separator) {
        long count = rows.isEmpty() ? 0 : countMatches(rows.getFirst(), separator);
        return count > 0 && rows.stream().allMatch(row -> countMatches(row, separator) == count);
    }

    private static long countMatches(String text, String separator) {
        return text.chars().filter(character -> character == separator.charAt(0)).count();
    }

    private static String removeQuotedText(String text) {
        return text.replaceAll("\"[^\"]*+\"", "_");
    }
}
