package io.spotline.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteSource;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import io.spotline.protocol.message.ResultColumn;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Prints the rows of a SELECT from its files, which hold one JSON array per line. */
final class RowPrinter {
    // A table's columns are aligned within this many rows.
    private static final int BATCH_ROW_COUNT = 10_000;

    private RowPrinter() {}

    /** Stops early if standard output is closed. */
    static void printRows(List<ResultColumn> columns, ByteSource files, ResultFormat format)
            throws IOException {
        List<String> names = columns.stream().map(ResultColumn::getName).toList();
        List<List<JsonElement>> rows = new ArrayList<>();
        boolean isFirstBatch = true;
        try (BufferedReader lines = files.asCharSource(UTF_8).openBufferedStream()) {
            for (String line; (line = lines.readLine()) != null; ) {
                rows.add(JsonParser.parseString(line).getAsJsonArray().asList());
                if (rows.size() == BATCH_ROW_COUNT) {
                    System.out.print(format.formatRows(names, rows, isFirstBatch));
                    if (System.out.checkError()) {
                        return;
                    }
                    rows.clear();
                    isFirstBatch = false;
                }
            }
        }
        System.out.print(format.formatRows(names, rows, isFirstBatch));
    }
}
