package promises;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.OutputOptions;
import io.spotline.api.Pipeline;
import java.util.List;
import promises.ProgramSteps.Row;

/** Runs the program of its arguments. programs.py generates those. */
public final class ProgramJob implements Job {
    record PaddedRow(long gene, long score, String padding) {}

    /** An element {@code <name>:<glob>} of the sheet. */
    private record Sample(String name, String glob) {}

    @Override
    public void define(Pipeline pipeline) {
        if (Boolean.parseBoolean(pipeline.getArgument("partitions_tables"))) {
            pipeline.setBroadcastLimit(0);
        }
        ProgramSteps steps = new ProgramSteps(pipeline);
        List<Sample> samples =
                ProgramSteps.parsePairs(pipeline.getArgument("sheet")).stream()
                        .map(pair -> new Sample(pair[0], pair[1]))
                        .toList();
        Dataset<Row> rows =
                Boolean.parseBoolean(pipeline.getArgument("has_branches"))
                        ? pipeline.scatter(
                                samples,
                                Sample::name,
                                Row.class,
                                sample -> defineSample(pipeline, steps, sample, "samples"))
                        : samples.stream()
                                .map(
                                        sample ->
                                                defineSample(
                                                        pipeline,
                                                        steps,
                                                        sample,
                                                        "samples-" + sample.name()))
                                .reduce(Dataset::union)
                                .orElseThrow();
        writeRows(steps.applySteps(rows, pipeline.getArgument("cohort_steps")), "cohort", "parts");
    }

    private static Dataset<Row> defineSample(
            Pipeline pipeline, ProgramSteps sharedSteps, Sample sample, String outputName) {
        ProgramSteps steps =
                Boolean.parseBoolean(pipeline.getArgument("has_table_per_sample"))
                        ? new ProgramSteps(pipeline)
                        : sharedSteps;
        String glob = pipeline.getArgument("input") + sample.glob();
        Dataset<Row> source =
                pipeline.getArgument("reader").equals("readCsv")
                        ? pipeline.readCsv(glob, PaddedRow.class, ',')
                                .map(Row.class, row -> new Row(row.gene(), row.score()))
                        : pipeline.readText(glob)
                                .filter(line -> !line.startsWith(Row.HEADER))
                                .map(Row.class, Row::parseLine);
        Dataset<Row> rows = steps.applySteps(source, pipeline.getArgument("sample_steps"));
        writeRows(rows, outputName, pipeline.getArgument("sink"));
        return rows;
    }

    private static void writeRows(Dataset<Row> rows, String outputName, String sink) {
        OutputOptions options = OutputOptions.DEFAULT.withHeader(Row.HEADER);
        switch (sink) {
            case "parts" ->
                    rows.writeText(
                            outputName, Row::formatLine, options.withHeaderInEveryPart(Row.HEADER));
            case "file" -> rows.toFile(outputName).writeText(Row::formatLine, options);
            case "gzip_file" ->
                    rows.toFile(outputName)
                            .writeText(
                                    Row::formatLine,
                                    options.withCompression(OutputOptions.Compression.GZIP));
            default -> throw new IllegalArgumentException("sink=" + sink + " is unknown");
        }
    }
}
