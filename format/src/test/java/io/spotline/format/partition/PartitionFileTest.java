package io.spotline.format.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.format.column.Schema;
import io.spotline.protocol.message.PartitionInfo;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PartitionFileTest {
    @Property(tries = 40)
    void readsEveryBucketWithOneDigest(
            @ForAll long seed,
            @ForAll Compression compression,
            @ForAll @IntRange(min = 1, max = 200_000) int appendBytes)
            throws IOException {
        byte[][] buckets = generateBuckets(seed, 400_000);
        MemorySegment file = MemorySegment.ofArray(writeFile(buckets, compression, appendBytes));
        PartitionFile index = PartitionFile.readIndex(file);
        PartitionFile reference =
                PartitionFile.readIndex(
                        MemorySegment.ofArray(writeFile(buckets, Compression.NONE, 1000)));

        assertThat(index.getDigest()).isEqualTo(reference.getDigest());
        assertThat(index.getRawBytes())
                .isEqualTo(Arrays.stream(buckets).mapToLong(bucket -> bucket.length).sum());
        for (int bucketIndex = 0; bucketIndex < buckets.length; bucketIndex++) {
            assertThat(readBlocks(index.sliceBuckets(file, bucketIndex, bucketIndex + 1)))
                    .isEqualTo(buckets[bucketIndex]);
        }
    }

    @Property
    void reportsHeavyBucketsByRawSize(@ForAll Compression compression) throws IOException {
        byte[][] buckets = new byte[33][5000];
        buckets[3] = new byte[300_000];
        buckets[20] = new byte[400_000];
        buckets[32] = new byte[500_000]; // The summary.

        assertThat(verifyBytes(writeFile(buckets, compression, 1000)).getHeavyBucketsList())
                .map(bucket -> bucket.getBucketIndex() + ":" + bucket.getRawBytes())
                .containsExactly("20:400000", "3:300000");
    }

    @Test
    void readerLearnsTheSchemaFromABlockWithColumns() throws IOException {
        Schema schema = Schema.describeCodec(Long.class);
        ByteArrayOutputStream blocks = new ByteArrayOutputStream();
        BlockWriter writer =
                new BlockWriter(Channels.newChannel(blocks), Compression.ADAPTIVE, 1000);
        writer.setSchema(schema);
        writer.appendRecords(0, new byte[800], 0, 800);
        writer.flushBlocks();
        BlockReader reader = new BlockReader(MemorySegment.ofArray(blocks.toByteArray()));
        assertThat(reader.findSchema()).isNull();

        reader.readBlock(new byte[1000], 0);

        assertThat(reader.findSchema()).isEqualTo(schema);
    }

    @Test
    void digestDependsOnBuckets() throws IOException {
        byte[] first = writeFile(new byte[][] {{1, 2}, {3}, {}}, Compression.NONE, 10);
        byte[] second = writeFile(new byte[][] {{1}, {2, 3}, {}}, Compression.NONE, 10);

        assertThat(verifyBytes(first).getDigest()).isNotEqualTo(verifyBytes(second).getDigest());
    }

    @Test
    void compressesOnlyBlocksThatShrink() throws IOException {
        byte[][] buckets = {new byte[100_000], {}};
        assertThat(writeFile(buckets, Compression.LZ4, 100).length).isLessThan(2000);

        new Random(1).nextBytes(buckets[0]);
        assertThat(writeFile(buckets, Compression.ZSTD, 100))
                .isEqualTo(writeFile(buckets, Compression.NONE, 100));
    }

    @Property(tries = 3)
    void detectsEveryBitFlipAndTruncation(@ForAll Compression compression) throws IOException {
        byte[] file = writeFile(new byte[][] {new byte[600], {}, {1, 2, 3}}, compression, 100);
        for (int bitIndex = 0; bitIndex < 8 * file.length; bitIndex++) {
            byte[] flipped = file.clone();
            flipped[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
            assertThatThrownBy(() -> verifyBytes(flipped))
                    .isInstanceOf(CorruptPartitionException.class);
        }
        for (int length = 0; length < file.length; length++) {
            byte[] truncated = Arrays.copyOf(file, length);
            assertThatThrownBy(() -> verifyBytes(truncated))
                    .isInstanceOf(CorruptPartitionException.class);
        }
    }

    @Test
    void refusesNewerVersion() throws IOException {
        byte[] file = writeFile(new byte[][] {{1}, {}}, Compression.NONE, 1);
        file[file.length - 3 * Integer.BYTES] = 2;

        assertThatThrownBy(() -> verifyBytes(file)).hasMessageContaining("version=2");
    }

    private static PartitionInfo verifyBytes(byte[] file) throws IOException {
        return PartitionFile.verifyFile(MemorySegment.ofArray(file), BucketReport.HEAVY_BUCKETS);
    }

    /** Returns four buckets and a summary: empty, constant or random. */
    private static byte[][] generateBuckets(long seed, int maxLength) {
        Random random = new Random(seed);
        byte[][] buckets = new byte[5][];
        for (int index = 0; index < buckets.length; index++) {
            buckets[index] = new byte[random.nextInt(3) == 0 ? 0 : random.nextInt(maxLength)];
            if (random.nextBoolean()) {
                random.nextBytes(buckets[index]);
            }
        }
        return buckets;
    }

    private static byte[] writeFile(byte[][] buckets, Compression compression, int appendBytes)
            throws IOException {
        Path file = Files.createTempFile("partition", null);
        try (PartitionWriter writer = new PartitionWriter(file, buckets.length - 1, compression)) {
            for (int index = 0; index < buckets.length; index++) {
                for (int offset = 0; offset < buckets[index].length; offset += appendBytes) {
                    writer.appendRecords(
                            index,
                            buckets[index],
                            offset,
                            Math.min(appendBytes, buckets[index].length - offset));
                }
            }
            PartitionInfo written = writer.finishFile(7);
            assertThat(written.getStoredBytes()).isEqualTo(Files.size(file));
            assertThat(PartitionFile.verifyFile(file, BucketReport.HEAVY_BUCKETS))
                    .isEqualTo(written);
            return Files.readAllBytes(file);
        } finally {
            Files.delete(file);
        }
    }

    private static byte[] readBlocks(MemorySegment blocks) throws IOException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        for (BlockReader reader = new BlockReader(blocks); reader.hasBlock(); ) {
            byte[] block = new byte[reader.getRawLength()];
            reader.readBlock(block, 0);
            content.write(block);
        }
        return content.toByteArray();
    }
}
