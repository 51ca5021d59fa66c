package io.spotline.cli.display;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Rows of text in left-aligned columns. */
public final class Table {
    private final List<List<String>> rows = new ArrayList<>();

    public Table addRow(Object... cells) {
        rows.add(
                Arrays.stream(cells)
                        .map(cell -> Formats.sanitizeText(cell.toString()).replaceAll("\\s", " "))
                        .toList());
        return this;
    }

    /** Returns the rows, each followed by a line feed. */
    public String formatTable() {
        int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
        for (List<String> row : rows) {
            for (int index = 0; index < row.size(); index++) {
                widths[index] = Math.max(widths[index], row.get(index).length());
            }
        }
        StringBuilder text = new StringBuilder();
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int index = 0; index < row.size(); index++) {
                line.append(row.get(index))
                        .repeat(' ', widths[index] - row.get(index).length() + 2);
            }
            text.append(line.toString().stripTrailing()).append('\n');
        }
        return text.toString();
    }
}
