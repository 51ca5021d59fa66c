import io.spotline.api.Branches;
import io.spotline.api.Command;
import io.spotline.api.CommandCall;
import io.spotline.api.Dataset;
import io.spotline.api.InputFormat;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/**
 * The counts of stages, tasks and processes of the sequencing example. Only bytes give a shuffle
 * many readers, so each command runs beside the shuffle that precedes it in the example.
 */
public final class SequencingShape implements Job {
    private static final int BATCH_COUNT = 115;
    private static final int CONTIG_COUNT = 25;
    private static final int KEY_COUNT = 16;

    record Total(long sample, String step, long key, long sum) {}

    record Results(Dataset<SparseReads.Read> calls, Dataset<Total> totals) {}

    /** Only the reads whose index is a multiple of the divisor get a process or are in a part. */
    record Divisors(int processDivisor, int partDivisor) {}

    @Override
    public void define(Pipeline pipeline) {
        String directory = pipeline.getArgument("input");
        String reference = pipeline.getArgument("reference");
        Divisors divisors =
                new Divisors(
                        Integer.parseInt(pipeline.getArgument("process_divisor")),
                        Integer.parseInt(pipeline.getArgument("part_divisor")));
        InputFormat<String> textFormat = pipeline.createTextFormat();
        Branches<Results> branches =
                pipeline.scatter(
                        pipeline.loadText(pipeline.getArgument("sheet")),
                        sample -> sample,
                        sample ->
                                defineBranch(
                                        pipeline.read(
                                                directory
                                                        + "/"
                                                        + sample
                                                        + "_L00{1,2,3,4}_R{1,2}.fastq.gz",
                                                new SparseReads()),
                                        reference,
                                        divisors));
        branches.gather(Total.class, Results::totals).toFile("qc").writeTsv();
        branches.gather(SparseReads.Read.class, Results::calls)
                .keyByLong(read -> read.index() / divisors.processDivisor())
                .<String>pipeByKey(
                        Command.create("sort", "-n", "calls.txt"),
                        String.class,
                        (_, calls, call, output) -> {
                            call.writeLines("calls.txt", calls, SparseReads.Read::formatLine);
                            call.runCommand();
                            call.readFile(
                                    CommandCall.STANDARD_STREAM,
                                    textFormat,
                                    output);
                        })
                .named("merge")
                .toFile("variants")
                .writeText(line -> line);
    }

    private static Results defineBranch(
            Dataset<SparseReads.Read> reads, String reference, Divisors divisors) {
        Dataset<SparseReads.Read> commandReads =
                reads.filter(read -> read.index() % divisors.processDivisor() == 0);
        // Like bwa, it has side files and writes to its standard error.
        Command aligner =
                Command.create("sh", "-c", "echo aligning >&2; exec sed s/$/1/")
                        .withSideFiles(reference);
        Dataset<SparseReads.Read> aligned =
                runPerRead(
                        commandReads.filter(read -> read.index() < BATCH_COUNT), aligner, "align");
        Dataset<SparseReads.Read> marked =
                runPerRead(
                        aligned.filter(read -> read.index() < CONTIG_COUNT),
                        Command.create("sed", "s/$/2/"),
                        "markdup");
        Dataset<SparseReads.Read> called =
                runPerRead(commandReads, Command.create("sed", "s/$/3/"), "call");
        reads.filter(read -> read.index() % divisors.partDivisor() == 0)
                .writeText("bams", SparseReads.Read::formatLine);
        reads.sortByLong(SparseReads.Read::value)
                .toFile("sorted")
                .writeText(SparseReads.Read::formatLine);
        return new Results(
                reads.map(SparseReads.Read.class, read -> read.withValue(read.value() + 1))
                        .named("calls"),
                sumByKey(reads, "batches", KEY_COUNT)
                        .union(sumByKey(aligned, "aligned", KEY_COUNT))
                        .union(sumByKey(marked, "marked", KEY_COUNT))
                        .union(sumByKey(called, "called", KEY_COUNT))
                        .union(sumByKey(reads, "reads", 1)));
    }

    /** Starts one process for each read. */
    private static Dataset<SparseReads.Read> runPerRead(
            Dataset<SparseReads.Read> reads, Command command, String name) {
        return reads.pipe(command.withBatchBytes(1), SparseReads.Read::formatLine)
                .named(name)
                .map(SparseReads.Read.class, SparseReads.Read::parseLine);
    }

    private static Dataset<Total> sumByKey(
            Dataset<SparseReads.Read> reads, String step, int keyCount) {
        return reads.map(
                        Total.class,
                        read ->
                                new Total(
                                        read.sample(), step, read.index() % keyCount, read.value()))
                .named(step)
                .keyByLong(Total::key)
                .reduceByKey(
                        (first, second) ->
                                new Total(
                                        first.sample(),
                                        step,
                                        first.key(),
                                        first.sum() + second.sum()))
                .named("sum " + step);
    }
}
