import io.spotline.api.Emitter;

import io.spotline.api.CsvOptions;

import io.spotline.api.TsvOptions;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.format.source.SourceEnvironment;
import io.spotline.format.source.CsvFormat;
import io.spotline.format.source.SourceReader;
import io.spotline.format.source.TextFormat;
import io.spotline.format.source.TsvFormat;
import io.spotline.genomics.BamFormat;
import io.spotline.genomics.BedFormat;
import io.spotline.genomics.FastaFormat;
import io.spotline.genomics.FastqFormat;
import io.spotline.genomics.SamFormat;
import io.spotline.genomics.VcfFormat;
import io.spotline.protocol.message.InputSplit;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Prints the decompressed megabytes that one reader parses per CPU-second of one thread.
 *
 * <p>Arguments: a format name from {@link #createFormat} and a file. See docs/guide/formats.md.
 */
public final class ReaderThroughput implements SourceEnvironment {
    private static final int TRIAL_COUNT = 3;
    private static final long MIN_TRIAL_NANOS = 1_500_000_000;

    /** The columns of the nightly pipeline's known_sites.tsv. */
    record Site(int contig, long position, String alt, String siteName) {}

    // Keeps the JIT from eliminating the records.
    static Object lastRecord;
    private long contentBytes;

    public static void main(String[] arguments) throws IOException {
        new ReaderThroughput().measureThroughput(arguments[0], Path.of(arguments[1]));
    }

    private void measureThroughput(String formatName, Path file) throws IOException {
        long length = Files.size(file);
        InputSplit split = InputSplit.newBuilder().setUri(file.toString()).setObjectLength(length).setEndOffset(length).build();
        SourceReader.readSplit(split, null, new ByteCounter(), this, null, count -> contentBytes = count);
        InputFormat<?> format = createFormat(formatName);
        System.out.printf("%s\t%s\t%.2f MB\tMB/s:", formatName, file.getFileName(), contentBytes / 1e6);
        // Trial 0 is the warm-up.
        for (int trialIndex = 0; trialIndex <= TRIAL_COUNT; trialIndex++) {
            long startNanos = getCpuNanos();
            long byteCount = 0;
            while (getCpuNanos() - startNanos < MIN_TRIAL_NANOS) {
                SourceReader.readSplit(split, null, format, this, null, record -> lastRecord = record);
                byteCount += contentBytes;
            }
            if (trialIndex > 0) {
                System.out.print(" " + byteCount * 1000 / (getCpuNanos() - startNanos));
            }
        }
        System.out.println();
    }

    private static InputFormat<?> createFormat(String name) {
        return switch (name) {
            case "bytes" -> new ByteCounter();
            case "text" -> new TextFormat();
            case "tsv" -> new TsvFormat<>(Site.class, TsvOptions.DEFAULT.withLiteralQuotes());
            case "csv" -> new CsvFormat<>(Site.class, CsvOptions.DEFAULT);
            case "fastq" -> new FastqFormat();
            case "fasta" -> FastaFormat.createWindowFormat(1 << 16);
            case "bed" -> new BedFormat();
            case "sam" -> new SamFormat();
            case "bam" -> new BamFormat();
            case "vcf" -> new VcfFormat();
            default -> throw new IllegalArgumentException("unknown format name " + name);
        };
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    @Override
    public InputStream openSource(InputSplit split, long offset) throws IOException {
        InputStream input = new FileInputStream(split.getUri());
        input.skipNBytes(offset);
        return input;
    }

    @Override
    public long getMemoryBudgetBytes() {
        return 256 << 20;
    }

    /** Decompresses without parsing, and emits the content's length. */
    private static final class ByteCounter implements InputFormat<Long> {
        @Override
        public Class<Long> getRecordType() {
            return Long.class;
        }

        @Override
        public boolean isSplittable() {
            return false;
        }

        @Override
        public void readRecords(FileSplit split, Emitter<Long> output) throws IOException {
            try (InputStream content = split.openContent()) {
                output.emit(content.transferTo(OutputStream.nullOutputStream()));
            }
        }
    }
}
