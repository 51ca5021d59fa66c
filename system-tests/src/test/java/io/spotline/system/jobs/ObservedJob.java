package io.spotline.system.jobs;

import io.spotline.api.Command;
import io.spotline.api.Counter;
import io.spotline.api.Job;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.Pipeline;
import io.spotline.api.TsvOptions;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * Counts, prints and rejects rows in each part of slow, divisible stages. Its last stage has the
 * gate 0 of a {@link GatedJob}.
 */
public final class ObservedJob implements Job {
    public static final int KEY_COUNT = 40;

    record Row(long number, String text) {}

    @Override
    public void define(Pipeline pipeline) {
        Path control = Path.of(pipeline.getArgument("control"));
        long delayNanos = 1_000_000 * Long.parseLong(pipeline.getArgument("delay_millis", "0"));
        pipeline.allowBadRecords(Integer.parseInt(pipeline.getArgument("max_bad")), "rejects");
        pipeline.setBroadcastLimit(0);
        if (Boolean.parseBoolean(pipeline.getArgument("prints_definition", "false"))) {
            System.out.println("defining");
        }
        Counter read = pipeline.getCounter("read");
        Counter mapped = pipeline.getCounter("mapped");
        Counter grouped = pipeline.getCounter("grouped");
        Counter piped = pipeline.getCounter("piped");
        pipeline.getCounter("unused");
        pipeline.readWithUri(
                        pipeline.getArgument("input"),
                        pipeline.createTsvFormat(Row.class, TsvOptions.DEFAULT),
                        Row.class,
                        uri -> {
                            System.getLogger("job").log(System.Logger.Level.INFO, "opened " + uri);
                            return (row, output) -> {
                                read.increment();
                                output.emit(row);
                            };
                        })
                .map(
                        Row.class,
                        row -> {
                            LockSupport.parkNanos(delayNanos);
                            mapped.increment();
                            System.out.println("mapped " + row.number());
                            return rejectMultiple(row, 101);
                        })
                .keyByLong(row -> row.number() % KEY_COUNT)
                .<Row>groupByKey(
                        Row.class,
                        (_, rows, output) -> {
                            grouped.increment();
                            rows.forEach(output::emit);
                        })
                .pipe(
                        Command.create("sh", "-c", "printf 'tool is running' >&2; cat")
                                .withBatchBytes(200),
                        row -> row.number() + "")
                .map(
                        Row.class,
                        line -> {
                            LockSupport.parkNanos(delayNanos / 2);
                            piped.increment();
                            return rejectMultiple(new Row(Long.parseLong(line), ""), 103);
                        })
                .sample(1, 1)
                .map(Row.class, row -> rejectMultiple(row, 107))
                .keyByLong(row -> 0)
                .semiJoin(pipeline.range(1).keyByLong(number -> number).broadcast())
                .sortByLong(Row::number)
                .<Row>mapPartitions(
                        Row.class,
                        _ -> {
                            GatedJob.passGate(control, 0);
                            return (row, output) -> output.emit(row);
                        })
                .writeText("rows", row -> row.number() + "");
    }

    private static Row rejectMultiple(Row row, int divisor) {
        if (row.number() % divisor == 0) {
            throw new MalformedRecordException("a multiple of " + divisor);
        }
        return row;
    }
}
