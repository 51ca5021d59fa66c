package io.spotline.system.jobs;

import io.spotline.api.Branches;
import io.spotline.api.Command;
import io.spotline.api.Counter;
import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.Pipeline;
import java.nio.file.Path;
import java.util.List;

/**
 * One branch for each of the comma-separated {@code samples}, whose numbers are in {@code
 * <input>/<sample>.txt}. The branch {@code gated} passes gate 0 of {@link GatedJob}, and the cohort
 * gate 1. The command of the branch {@code crashing} ends with the shell command {@code crash}.
 * With {@code environment}, each branch also runs the program {@code sign} of that archive.
 */
public final class SampleBranchesJob implements Job {
    record Row(String sample, long key, long value) {}

    record Results(Dataset<Row> sums, Dataset<String> lines) {}

    @Override
    public void define(Pipeline pipeline) {
        Path control = Path.of(pipeline.getArgument("control"));
        pipeline.allowBadRecords(100, "rejects");
        KeyedDataset<Long, Long> table = pipeline.range(5).keyByLong(key -> key).broadcast();
        Branches<Results> branches =
                pipeline.scatter(
                        List.of(pipeline.getArgument("samples").split(",")),
                        sample -> sample,
                        sample -> defineBranch(pipeline, table, control, sample));
        addGate(branches.gather(Row.class, Results::sums), Row.class, control, 1)
                .keyByLong(Row::key)
                .reduceByKey(
                        (left, right) ->
                                new Row(
                                        left.sample() + right.sample(),
                                        left.key(),
                                        left.value() + right.value()))
                .writeTsv("cohort");
        branches.gather(String.class, Results::lines).writeText("lines", line -> line);
    }

    private static Results defineBranch(
            Pipeline pipeline, KeyedDataset<Long, Long> table, Path control, String sample) {
        String input = pipeline.getArgument("input");
        Counter counter = pipeline.getCounter("numbers");
        Dataset<Row> rows =
                pipeline.readText(input + "/" + sample + ".txt")
                        .map(
                                Row.class,
                                line -> {
                                    counter.add(1);
                                    if (line.isEmpty()) {
                                        throw new MalformedRecordException("an empty line");
                                    }
                                    return new Row(
                                            sample, Long.parseLong(line) % 7, Long.parseLong(line));
                                })
                        .named("parse");
        rows.toFile("rows").writeTsv();
        Dataset<Row> sums =
                rows.keyByLong(Row::key)
                        .reduceByKey(
                                (left, right) ->
                                        new Row(sample, left.key(), left.value() + right.value()));
        if (sample.equals("gated")) {
            sums = addGate(sums, Row.class, control, 0);
        }
        sums =
                sums.keyByLong(Row::key)
                        .join(table, Row.class, (row, _) -> row)
                        .sortByLong(Row::key);
        sums.writeTsv("sums");
        String end =
                sample.equals("crashing") ? pipeline.getArgument("crash", "kill -SEGV $$") : "";
        Command command =
                Command.create("sh", "-c", "cat reference.txt -; " + end)
                        .withSideFiles(input + "/reference.txt");
        Command ownCommand =
                Command.create("cat", "-", sample + ".txt", "reference.txt")
                        .withSideFiles(input + "/" + sample + ".txt")
                        .withSideFiles(input + "/reference.txt");
        Dataset<String> lines = sums.pipe(command, Row::toString).pipe(ownCommand, line -> line);
        String environment = pipeline.getArgument("environment", "");
        return new Results(
                sums,
                environment.isEmpty()
                        ? lines
                        : lines.pipe(
                                Command.create("sign").withEnvironment(environment), line -> line));
    }

    private static <T> Dataset<T> addGate(
            Dataset<T> records, Class<T> type, Path control, int gateIndex) {
        return records.<T>mapPartitions(
                type,
                _ -> {
                    GatedJob.passGate(control, gateIndex);
                    return (record, output) -> output.emit(record);
                });
    }
}
