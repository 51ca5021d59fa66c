package io.spotline.genomics;

import static io.spotline.genomics.InMemorySplit.WHOLE_FILE;
import static io.spotline.genomics.InMemorySplit.readRecords;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import htsjdk.samtools.BAMRecordCodec;
import htsjdk.samtools.SAMFileHeader;
import htsjdk.samtools.SAMLineParser;
import htsjdk.samtools.SAMReadGroupRecord;
import htsjdk.samtools.SAMSequenceRecord;
import htsjdk.samtools.util.BinaryCodec;
import io.spotline.api.MalformedRecordException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

class BamFormatTest {
    private static final int CONTIG_COUNT = 25;
    private static final List<String> LINES =
            List.of(
                    "r1\t99\tchr1\t7\t60\t1S2M1I1M\t=\t9\t6\tACGTN\t@II!~\tRG:Z:a b\tNM:i:-300",
                    "r2\t65\tchr2\t1\t0\t2M\tchr1\t5\t0\tAC\t*\tXA:A:q\tXB:i:4000000000\tXC:i:60000\tXD:f:0.5\tXE:B:s,-1\tML:B:C,0,255",
                    "r3\t4\t*\t0\t0\t*\t*\t0\t0\t*\t*");

    @Test
    void readsEachRecordOnceAtEverySplitSize() throws IOException {
        byte[] bytes = encodeBam(LINES);

        for (int splitBytes = 1; splitBytes <= bytes.length; splitBytes++) {
            assertThat(readLines(bytes, splitBytes))
                    .as("splitBytes=%d", splitBytes)
                    .isEqualTo(LINES);
        }
    }

    @Test
    void readsRecordWithMoreCigarOperationsThanItsFieldHolds() throws IOException {
        String line =
                "r\t0\tchr1\t1\t0\t"
                        + "1M1I".repeat(40_000)
                        + "1M\t*\t0\t0\t"
                        + "A".repeat(80_001)
                        + "\t*";

        assertThat(readLines(encodeBam(List.of(line, line)), 100_000)).containsExactly(line, line);
    }

    @Test
    void splitsInsideCigarThatResemblesFixedFields() throws IOException {
        // As integers, these operations are a block size, two loci, lengths and a one-byte name.
        String cigar = "20M1I1M16D1M1I1M1D1M2I".repeat(3) + "1M";
        String line = "r\t0\tchr1\t1\t0\t" + cigar + "\t*\t0\t0\t" + "A".repeat(85) + "\t*";
        List<String> lines = List.of(line, line, line);
        byte[] bytes = encodeBam(lines);

        for (int splitBytes = 1; splitBytes <= bytes.length; splitBytes++) {
            assertThat(readLines(bytes, splitBytes))
                    .as("splitBytes=%d", splitBytes)
                    .isEqualTo(lines);
        }
    }

    @Test
    void readsDoubleTag() throws IOException {
        // The string and its terminator take the eight bytes of a double.
        byte[] bytes = encodeBam(List.of(LINES.getLast() + "\tXD:Z:1234567"));
        ByteBuffer.wrap(bytes, bytes.length - 9, 9)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put((byte) 'd')
                .putDouble(0.1);

        assertThat(readLines(bytes, WHOLE_FILE)).containsExactly(LINES.getLast() + "\tXD:d:0.1");
    }

    @Test
    void rejectsCigarThatContradictsBases() {
        byte[] bytes = encodeBam(List.of("r\t0\tchr1\t1\t0\t2M\t*\t0\t0\tAC\tII"));
        // One byte of bases and two of qualities follow the operation.
        bytes[bytes.length - 7] = 3 << 4;

        assertThatThrownBy(() -> readLines(bytes, WHOLE_FILE))
                .hasMessageContaining("CIGAR 3M of read r is not for 2 bases");
    }

    @Test
    void refusesToSplitAtRecordInsideTag() throws IOException {
        byte[] inner = encodeBam(LINES);
        StringJoiner tag = new StringJoiner(",", "\tXX:B:c,", "");
        for (byte value : inner) {
            tag.add(Byte.toString(value));
        }
        List<String> lines = List.of(LINES.getLast() + tag);

        assertThatThrownBy(() -> readLines(encodeBam(lines), 100))
                .hasMessageContaining("createUnsplitFormat");
        assertThat(readLines(encodeBam(lines), WHOLE_FILE)).isEqualTo(lines);
    }

    @Test
    void rejectsTruncatedRecordAndOtherFormat() {
        byte[] bytes = encodeBam(LINES);

        assertThatThrownBy(() -> readLines(Arrays.copyOf(bytes, bytes.length - 1), 50))
                .hasMessageContaining("truncated");
        assertThatThrownBy(() -> readLines(LINES.getFirst().getBytes(UTF_8), WHOLE_FILE))
                .hasMessageContaining("not a BAM file");
    }

    @Test
    void acceptsMutatedFileInSplitsOnlyWithRecordsOfWholeFile() throws IOException {
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            byte[] bytes = encodeBam(LINES);
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            List<String> lines;
            try {
                lines = readLines(bytes, 40 + random.nextInt(100));
            } catch (MalformedRecordException exception) {
                continue;
            }
            assertThat(lines).as("seed=%d", seed).isEqualTo(readLines(bytes, WHOLE_FILE));
        }
    }

    private static List<String> readLines(byte[] bytes, int splitBytes) throws IOException {
        return readRecords(new BamFormat(), bytes, splitBytes).stream()
                .map(SamRecord::formatLine)
                .toList();
    }

    /** Returns the content of a BAM file before BGZF compression. */
    private static byte[] encodeBam(List<String> lines) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        BinaryCodec output = new BinaryCodec(bytes);
        output.writeBytes("BAM\1".getBytes(UTF_8));
        output.writeString("@HD\tVN:1.6\n", true, false);
        output.writeInt(CONTIG_COUNT);
        SAMFileHeader header = new SAMFileHeader();
        for (int number = 1; number <= CONTIG_COUNT; number++) {
            String contig = "chr" + number;
            header.addSequence(new SAMSequenceRecord(contig, 1_000_000));
            output.writeString(contig, true, true);
            output.writeInt(1_000_000);
        }
        header.addReadGroup(new SAMReadGroupRecord("a b"));
        BAMRecordCodec codec = new BAMRecordCodec(header);
        codec.setOutputStream(bytes);
        lines.forEach(line -> codec.encode(new SAMLineParser(header).parseLine(line)));
        return bytes.toByteArray();
    }
}
