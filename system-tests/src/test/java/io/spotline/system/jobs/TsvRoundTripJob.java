package io.spotline.system.jobs;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.OutputOptions;
import io.spotline.api.Pipeline;
import io.spotline.api.TsvOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes TSV outputs with default options or, with the argument {@code input}, reads them. */
public final class TsvRoundTripJob implements Job {
    public static final List<String> VALUES =
            List.of("\uFEFFa", "", "a", ".", " ", "\"a,b\"", "\"\"", "");

    record Cell(@Nullable String text) {}

    record Pair(@Nullable String left, @Nullable String right) {}

    @Override
    public void define(Pipeline pipeline) {
        String input = pipeline.getArgument("input", "");
        if (input.isEmpty()) {
            writeTables(pipeline);
        } else if (pipeline.getArgument("mixed", "").isEmpty()) {
            readTables(pipeline, input);
        } else {
            pipeline.readTsv(input + "/mixed/part-*", Cell.class)
                    .writeText("mixed", Cell::toString);
        }
    }

    private static void writeTables(Pipeline pipeline) {
        Dataset<String> values =
                pipeline.range(VALUES.size())
                        .map(String.class, index -> VALUES.get(index.intValue()));
        values.map(Cell.class, Cell::new).writeTsv("cells");
        values.map(Pair.class, value -> new Pair(value, value.isEmpty() ? "" : null))
                .writeTsv("pairs", OutputOptions.DEFAULT.withHeaderInEveryPart("left\tright"));
        pipeline.range(2)
                .map(Cell.class, index -> new Cell(index == 0 ? "." : null))
                .writeTsv("mixed");
        values.map(Cell.class, Cell::new).toFile("named").writeTsv();
    }

    private static void readTables(Pipeline pipeline, String input) {
        pipeline.readTsv(input + "/cells/part-*", Cell.class)
                .writeText("cells", cell -> "<" + cell.text() + ">");
        List<Cell> loaded =
                pipeline.loadTsv(pipeline.getArgument("copy") + "/cells/part-*", Cell.class);
        pipeline.range(loaded.size())
                .writeText("loaded", index -> "<" + loaded.get(index.intValue()).text() + ">");
        pipeline.readTsvWithHeader(input + "/pairs/part-*", Pair.class)
                .writeText("pairs", pair -> pair.left() + "|" + pair.right());
        pipeline.readTsv(
                        input + "/mixed/part-*", Cell.class, TsvOptions.DEFAULT.withNullMarker("."))
                .writeText("mixed", cell -> String.valueOf(cell.text()));
        pipeline.readTsv(input + "/named/*", Cell.class)
                .writeText("named", cell -> String.valueOf(cell.text()));
    }
}
