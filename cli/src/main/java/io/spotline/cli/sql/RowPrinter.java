package io.spotline.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteSource;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import io.spotline.protocol.message.ResultColumn;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;

/** Prints the rows of a SELECT from its files, which hold one JSON array per line. */
final class RowPrinter {
    // A table's columns are aligned within a batch, which pads each row to about the longest.
    private static final int BATCH_ROW_COUNT = 10_000;
    static final int MAX_BATCH_CHAR_COUNT = 8 << 20;

    private RowPrinter() {}

    /** Stops early if {@code output} is closed. */
    static void printRows(
            List<ResultColumn> columns, ByteSource files, ResultFormat format, PrintStream output)
            throws IOException {
        List<String> names = columns.stream().map(ResultColumn::getName).toList();
        List<List<JsonElement>> rows = new ArrayList<>();
        boolean isFirstBatch = true;
        long maxLineLength = 0;
        try (BufferedReader lines = files.asCharSource(UTF_8).openBufferedStream()) {
            for (String line; (line = lines.readLine()) != null; ) {
                maxLineLength = Math.max(maxLineLength, line.length());
                if (rows.size() == BATCH_ROW_COUNT
                        || maxLineLength * rows.size() > MAX_BATCH_CHAR_COUNT) {
                    output.print(format.formatRows(names, rows, isFirstBatch));
                    if (output.checkError()) {
                        return;
                    }
                    rows.clear();
                    isFirstBatch = false;
                    maxLineLength = line.length();
                }
                rows.add(JsonParser.parseString(line).getAsJsonArray().asList());
            }
        }
        output.print(format.formatRows(names, rows, isFirstBatch));
    }
}
