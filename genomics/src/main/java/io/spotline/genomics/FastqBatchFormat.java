package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.LineReader;
import io.spotline.api.RecordScanner;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Optional;

/**
 * Cuts each FASTQ file into batches of {@code batchReadCount} reads, for a command. Equal batch
 * indexes of two mate files hold the same pairs. A batch is one or more consecutive blocks, which
 * are validated and small enough to be records. A bad read is never skipped, because that would
 * shift the pairs.
 */
public record FastqBatchFormat(long batchReadCount) implements InputFormat<FastqBlock> {
    private static final int BLOCK_BYTES = 256 << 10;
    private static final byte[] SEPARATOR = {'\n', '+', '\n'};

    public FastqBatchFormat {
        if (batchReadCount < 1) {
            throw new IllegalArgumentException(
                    "batchReadCount=" + batchReadCount + " must be positive");
        }
    }

    @Override
    public Class<FastqBlock> getRecordType() {
        return FastqBlock.class;
    }

    @Override
    public boolean isSplittable() {
        return false;
    }

    @Override
    public Optional<RecordScanner> createRecordScanner(boolean allowsBadRecords) {
        return Optional.of(new FastqRecordScanner(/* allowsBadRecords= */ false));
    }

    @Override
    public void readRecords(FileSplit split, Emitter<FastqBlock> output) throws IOException {
        BlockWriter blocks =
                new BlockWriter(
                        batchReadCount, split.countPrecedingRecords().orElseThrow(), output);
        try (LineReader lines = LineReader.open(split)) {
            FastqParser parser = new FastqParser(lines, split);
            while (lines.readNonBlankLine()) {
                blocks.addRead(parser.parseRecord());
            }
        }
        blocks.finishBlock();
    }

    private static final class BlockWriter {
        private final long batchReadCount;
        private final Emitter<FastqBlock> output;
        private final ByteArrayOutputStream text = new ByteArrayOutputStream();
        private long fileReadCount;
        private int blockReadCount;

        BlockWriter(long batchReadCount, long precedingReadCount, Emitter<FastqBlock> output) {
            fileReadCount = precedingReadCount;
            this.batchReadCount = batchReadCount;
            this.output = output;
        }

        void addRead(FastqRecord read) {
            text.write('@');
            text.writeBytes(read.title());
            text.write('\n');
            text.writeBytes(read.bases());
            text.writeBytes(SEPARATOR);
            text.writeBytes(read.qualities());
            text.write('\n');
            blockReadCount++;
            if (++fileReadCount % batchReadCount == 0 || text.size() >= BLOCK_BYTES) {
                finishBlock();
            }
        }

        void finishBlock() {
            if (blockReadCount > 0) {
                output.emit(
                        new FastqBlock(
                                (fileReadCount - 1) / batchReadCount,
                                blockReadCount,
                                text.toByteArray()));
                text.reset();
                blockReadCount = 0;
            }
        }
    }
}
