package io.spotline.format.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.InputFormat;
import io.spotline.plan.SourceTasks;
import io.spotline.protocol.message.InputSplit;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * A file in memory, and optionally its mate, that are read in sequential splits, and in reads of
 * random lengths.
 */
final class SequentialFiles implements SourceEnvironment {
    static final String URI = "s3://bucket/input";
    static final String MATE_URI = "s3://bucket/mate";

    private final byte[] bytes;
    private final byte @Nullable [] mateBytes;
    private final Random random;
    private AccessPointStore accessPoints = new InMemoryAccessPoints();

    /** Receives each bad record and its reason; null if they fail the read. */
    @Nullable List<String> rejects;

    SequentialFiles(Random random, byte[] bytes) {
        this(random, bytes, null);
    }

    SequentialFiles(Random random, byte[] bytes, byte @Nullable [] mateBytes) {
        this.mateBytes = mateBytes;
        this.random = random;
        this.bytes = bytes;
    }

    /** Reads the whole file as one task does. */
    <T> List<T> readWholeFile(InputFormat<T> format) throws IOException {
        return readTask(SourceTasks.appendMate(describeFiles().build()), format);
    }

    <T> List<T> readRecords(InputFormat<T> format, int rangeBytes) throws IOException {
        return readTasks(format, planTasks(rangeBytes)).stream().flatMap(List::stream).toList();
    }

    /** Returns tasks of one to three ranges. */
    List<List<InputSplit>> planTasks(int rangeBytes) {
        List<List<InputSplit>> tasks = new ArrayList<>();
        InputSplit.Builder split = describeFiles().setRangeBytes(rangeBytes);
        for (long start = 0, end; start < bytes.length; start = end) {
            end = start + (long) rangeBytes * (1 + random.nextInt(3));
            end = end + rangeBytes > bytes.length ? bytes.length : end;
            tasks.add(
                    SourceTasks.appendMate(split.setStartOffset(start).setEndOffset(end).build()));
        }
        return tasks;
    }

    <T> List<List<T>> readTasks(InputFormat<T> format, List<List<InputSplit>> tasks)
            throws IOException {
        accessPoints = new InMemoryAccessPoints();
        List<List<T>> results = new ArrayList<>();
        for (List<InputSplit> task : tasks) {
            results.add(readTask(task, format));
        }
        return results;
    }

    /** Reads the tasks in a random order, and sometimes loses all access points between them. */
    <T> List<List<T>> readTasksWithLosses(InputFormat<T> format, List<List<InputSplit>> tasks)
            throws IOException {
        List<List<InputSplit>> shuffled = new ArrayList<>(tasks);
        Collections.shuffle(shuffled, random);
        List<List<T>> results = new ArrayList<>(Collections.nCopies(tasks.size(), List.of()));
        for (List<InputSplit> task : shuffled) {
            if (random.nextInt(tasks.size()) < 3) {
                accessPoints = new InMemoryAccessPoints();
            }
            results.set(tasks.indexOf(task), readTask(task, format));
        }
        return results;
    }

    private <T> List<T> readTask(List<InputSplit> task, InputFormat<T> format) throws IOException {
        List<T> records = new ArrayList<>();
        List<String> target = rejects;
        for (InputSplit split :
                SequentialSplits.locateSplits(task, format, target != null, this, null, () -> {})) {
            SourceReader.readSplit(
                    split,
                    null,
                    format,
                    this,
                    target == null
                            ? null
                            : (record, cause) ->
                                    target.add(new String(record, UTF_8) + cause.getMessage()),
                    records::add);
        }
        return records;
    }

    private InputSplit.Builder describeFiles() {
        InputSplit.Builder file = describeFile(URI, bytes);
        return mateBytes == null ? file : file.setMate(describeFile(MATE_URI, mateBytes));
    }

    private static InputSplit.Builder describeFile(String uri, byte[] bytes) {
        return InputSplit.newBuilder()
                .setUri(uri)
                .setObjectLength(bytes.length)
                .setEndOffset(bytes.length)
                .setSequentialCodec(Compression.identifyCompression(bytes).getSequentialCodec());
    }

    @Override
    public InputStream openSource(InputSplit split, long offset) {
        int maxReadBytes = 1 << random.nextInt(18);
        byte[] file = split.getIsMate() ? mateBytes : bytes;
        return new ByteArrayInputStream(file, (int) offset, file.length - (int) offset) {
            @Override
            public synchronized int read(byte[] target, int targetOffset, int length) {
                return super.read(
                        target, targetOffset, Math.min(length, 1 + random.nextInt(maxReadBytes)));
            }
        };
    }

    @Override
    public AccessPointStore getAccessPoints() {
        return accessPoints;
    }

    @Override
    public long getMemoryBudgetBytes() {
        return 0;
    }
}
