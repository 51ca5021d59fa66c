package io.spotline.format.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.plan.PartitionCounts;
import io.spotline.plan.SourceSplits;
import io.spotline.plan.SourceTasks;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.SourceTask;
import io.spotline.storage.object.ObjectInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitPlannerTest {
    private static final Source SOURCE =
            Source.newBuilder().setGlob("*").setSplittable(true).build();
    private static final SplitPlanner.PrefixReader GZIP_READER =
            (_, _) -> HexFormat.of().parseHex("1f8b0800000000000003000000000000");
    private static final SplitPlanner.PrefixReader FAILING_READER =
            (_, _) -> {
                throw new IOException("store unreachable");
            };

    /** The checksum is that of release 0.5.0, which listed the splits. Stored plans rely on it. */
    @Test
    void unpacksTheTasksOfEarlierReleases() throws IOException {
        CRC32C checksum = new CRC32C();
        for (int seed = 0; seed < 300; seed++) {
            RandomSources input = RandomSources.createSource(seed);
            Source packed =
                    SplitPlanner.planSource(
                            input.source(), input.objects(), RandomSources::readPrefix);
            Source unpacked = SourceTasks.unpackTasks(Source.parseFrom(packed.toByteArray()));
            for (SourceTask task : unpacked.getTasksList()) {
                checksum.update(task.toByteArray());
                checksum.update(0);
            }
            assertThat(SourceTasks.countTasks(packed)).isEqualTo(unpacked.getTasksCount());
            assertThat(SourceTasks.sumEstimatedBytes(packed))
                    .isEqualTo(SourceTasks.sumEstimatedBytes(unpacked));
            assertThat(SourceTasks.countPackedSplits(packed))
                    .isEqualTo(SourceTasks.streamFiles(unpacked).count());
            assertThat(listFiles(packed)).isEqualTo(listFiles(unpacked));
        }
        assertThat(checksum.getValue()).isEqualTo(106351332L);
    }

    private static List<ObjectInfo> listFiles(Source source) {
        return SourceTasks.streamFiles(source)
                .map(InputSplits::convertToObject)
                .distinct()
                .toList();
    }

    @Property(tries = 50)
    void coversObjectsInOrder(
            @ForAll @Size(min = 1, max = 20)
                    List<@LongRange(max = 5_000_000_000_000L) Long> lengths)
            throws IOException {
        List<InputSplit> objects = new ArrayList<>();
        lengths.forEach(length -> objects.add(createObject("file" + objects.size(), length)));

        List<SourceTask> tasks =
                SplitPlanner.planTasks(SOURCE, objects, (_, count) -> new byte[count]);

        assertThat(tasks.size()).isBetween(1, PartitionCounts.MAX_TASK_COUNT);
        Iterator<InputSplit> splits =
                tasks.stream().flatMap(task -> task.getSplitsList().stream()).iterator();
        for (InputSplit object : objects) {
            long offset = 0;
            do {
                InputSplit split = splits.next();
                assertThat(split.getUri() + split.getStartOffset())
                        .isEqualTo(object.getUri() + offset);
                offset = split.getEndOffset();
            } while (offset < object.getObjectLength());
            assertThat(offset).isEqualTo(object.getObjectLength());
        }
        assertThat(splits.hasNext()).isFalse();
    }

    @Test
    void packsSmallFilesWithoutReadingThem() throws IOException {
        List<InputSplit> objects =
                IntStream.range(0, 10_000)
                        .mapToObj(index -> createObject(index + ".gz", 100))
                        .toList();

        assertThat(SplitPlanner.planTasks(SOURCE, objects, FAILING_READER))
                .hasSizeBetween(100, 500)
                .allSatisfy(task -> assertThat(task.getSplitsCount()).isBetween(20, 100));
    }

    @ParameterizedTest
    @CsvSource({
        "1f8b08040000000000ff060042430200, true, false, 180, false",
        "1f8b08040000000000ff060042430200, false, false, 1, false",
        "1f8b08040000000000ff060042430200, false, true, 64, true",
        "1f8b0800000000000003000000000000, true, false, 64, true",
        "1f8b0800000000000003000000000000, false, false, 1, false",
        // zstd: a frame with 1,000 bytes of content, a skippable one, and one that continues.
        "28b52ffd60e802040000040000040000, true, false, 64, true",
        "502a4d18040000000000100028b52ffd, true, false, 64, true",
        "28b52ffd005804001004001004001004, true, false, 1, false"
    })
    void splitsCompressedFileWhereItsFormatAndCodecAllow(
            String prefix,
            boolean isSplittable,
            boolean hasRecordScanner,
            int expectedTaskCount,
            boolean expectsSequentialSplits)
            throws IOException {
        List<SourceTask> tasks =
                SplitPlanner.planTasks(
                        SOURCE.toBuilder()
                                .setSplittable(isSplittable)
                                .setHasRecordScanner(hasRecordScanner)
                                .build(),
                        List.of(createObject("reads", 1 << 30)),
                        (_, _) -> HexFormat.of().parseHex(prefix));

        assertThat(tasks).hasSize(expectedTaskCount);
        assertThat(SourceSplits.isSequential(tasks.getLast().getSplitsList()))
                .isEqualTo(expectsSequentialSplits);
        assertThat(tasks.getLast().getSplits(0).getBgzf())
                .isEqualTo(expectedTaskCount > 1 && !expectsSequentialSplits);
    }

    @Test
    void givesEachSequentialSplitItsOwnTaskAtOffsetsThatOnlyItsFileFixes() throws IOException {
        List<InputSplit> objects = new ArrayList<>();
        for (int index = 0; index < 3000; index++) {
            objects.add(createObject(index + ".gz", index % 2 == 0 ? 1000 : 13_000_000L * index));
        }

        List<SourceTask> tasks = SplitPlanner.planTasks(SOURCE, objects, GZIP_READER);

        assertThat(tasks).hasSizeBetween(objects.size(), PartitionCounts.MAX_TASK_COUNT);
        for (SourceTask task : tasks) {
            if (task.getSplitsList().stream().anyMatch(split -> split.getRangeBytes() > 0)) {
                assertThat(task.getSplitsCount()).isEqualTo(1);
                assertThat(task.getSplits(0).getStartOffset() % (16 << 20)).isZero();
            }
        }
    }

    @Test
    void splitsLargePairsAndPacksSmallOnes() throws IOException {
        Source source =
                SOURCE.toBuilder()
                        .setSplittable(false)
                        .setHasRecordScanner(true)
                        .setMateGlob("*")
                        .build();
        List<InputSplit> objects =
                MateFiles.assignMates(
                        source,
                        List.of(
                                createObject("a1.gz", 48 << 20),
                                createObject("b1.gz", 9),
                                createObject("b1.gz.md5", 9),
                                createObject("c1.gz", 9)),
                        List.of(
                                createObject("a2.gz", 96 << 20),
                                createObject("b2.gz", 9),
                                createObject("c2.gz", 0)));

        assertThat(SplitPlanner.planTasks(source, objects, GZIP_READER))
                .map(
                        task ->
                                task.getSplitsList().stream()
                                        .map(
                                                split ->
                                                        split.getUri()
                                                                + "@"
                                                                + (split.getStartOffset() >> 20))
                                        .toList())
                .containsExactly(
                        List.of("a1.gz@0", "a2.gz@0"),
                        List.of("a1.gz@16", "a2.gz@32"),
                        List.of("a1.gz@32", "a2.gz@64"),
                        List.of("b1.gz@0", "b2.gz@0", "c1.gz@0", "c2.gz@0"));
    }

    @Test
    void refusesAFileWithoutAMate() {
        Source source = SOURCE.toBuilder().setMateGlob("*2").build();
        List<InputSplit> one = List.of(createObject("a", 1));

        assertThatThrownBy(() -> MateFiles.assignMates(source, one, List.of()))
                .hasMessageStartingWith("glob=* matches 1 files, but mateGlob=*2 matches 0");
        assertThatThrownBy(() -> MateFiles.assignMates(source, one, one))
                .hasMessageEndingWith("both match a, which cannot be its own mate");
    }

    @Test
    void boundsTheTasksOfALargeGzipFile() throws IOException {
        List<InputSplit> objects = List.of(createObject("reads.gz", 50_000_000_000L));

        assertThat(SplitPlanner.planTasks(SOURCE, objects, GZIP_READER)).hasSize(436);
    }

    @Test
    void namesObjectThatCannotBeRead() {
        List<InputSplit> objects = List.of(createObject("reads", 1 << 30));

        assertThatThrownBy(() -> SplitPlanner.planTasks(SOURCE, objects, FAILING_READER))
                .isInstanceOf(IOException.class)
                .hasMessage("cannot read reads: store unreachable");
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "7, 7", "1000000, 1024", "9223372036854775807, 32768"})
    void spreadsRange(long rangeCount, int expectedTaskCount) throws IOException {
        Source source = Source.newBuilder().setRangeCount(rangeCount).build();

        assertThat(SplitPlanner.planTasks(source, List.of(), FAILING_READER))
                .hasSize(expectedTaskCount);
    }

    private static InputSplit createObject(String uri, long length) {
        return InputSplit.newBuilder().setUri(uri).setObjectLength(length).build();
    }
}
