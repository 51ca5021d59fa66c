package io.spotline.execution.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;
import io.spotline.api.LineReader;
import io.spotline.api.SplitInputStream;
import io.spotline.storage.ObjectInfo;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Searches a CSV file backwards for the quote that opened a field, without parsing rows.
 *
 * <p>A run of consecutive quotes that opens a field has an odd length, and every later run inside
 * the field has an even one. So a position is inside quotes only if the last odd run before it is
 * at the start of a field, and within the row limit.
 */
final class QuoteSearch {
    /** Blocks are aligned in the stored object, so that the splits of one process share them. */
    static final int BLOCK_BYTES = 4 << 20;

    private static final int MAX_CACHED_BLOCK_COUNT = 10_000;
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int BYTE_ORDER_MARK_BYTES = 3;
    private static final byte QUOTE = '"';
    private static final Map<Block, Summary> summariesByBlock = new ConcurrentHashMap<>();

    private record Block(
            ObjectInfo object, long startOffset, long endOffset, byte lastSeparatorByte) {}

    private enum OddRun {
        ABSENT,
        AT_FIELD_START,
        ELSEWHERE
    }

    /** {@code byteCount} is the decompressed size of the block. */
    private record Summary(OddRun lastOddRun, long byteCount) {}

    private QuoteSearch() {}

    /** Returns false only if no valid file has the first byte of {@code split} inside quotes. */
    static boolean canStartInQuotes(ObjectSplit split, String separator) throws IOException {
        byte[] separatorBytes = separator.getBytes(UTF_8);
        long endOffset = split.split().getStartOffset();
        for (long byteCount = 0; endOffset > 0 && byteCount <= LineReader.MAX_LINE_BYTES; ) {
            Block block =
                    new Block(
                            InputSplits.convertToObject(split.split()),
                            (endOffset - 1) / BLOCK_BYTES * BLOCK_BYTES,
                            endOffset,
                            separatorBytes[separatorBytes.length - 1]);
            Summary summary = getSummary(split, block);
            if (summary.lastOddRun() != OddRun.ABSENT) {
                return summary.lastOddRun() == OddRun.AT_FIELD_START;
            }
            byteCount += summary.byteCount();
            endOffset = block.startOffset();
        }
        return false;
    }

    private static Summary getSummary(ObjectSplit split, Block block) throws IOException {
        Summary summary = summariesByBlock.get(block);
        if (summary == null) {
            try (SplitInputStream content =
                    split.getRange(block.startOffset(), block.endOffset()).openContent()) {
                summary = scanBlock(content, block);
            }
            if (summariesByBlock.size() >= MAX_CACHED_BLOCK_COUNT) {
                summariesByBlock.clear();
            }
            summariesByBlock.put(block, summary);
        }
        return summary;
    }

    /** A run belongs to the block of the byte before it, so the scan can pass the block's end. */
    private static Summary scanBlock(SplitInputStream content, Block block) throws IOException {
        boolean isFirstBlock = block.startOffset() == 0;
        byte[] buffer = new byte[BUFFER_BYTES];
        OddRun lastOddRun = OddRun.ABSENT;
        // The kind of a run after the last byte that is no quote; ABSENT if another block owns it.
        OddRun runKind = isFirstBlock ? OddRun.AT_FIELD_START : OddRun.ABSENT;
        boolean isRunOdd = false;
        long bufferOffset = 0;
        for (int limit; (limit = content.read(buffer)) >= 0; bufferOffset += limit) {
            int blockLimit = Math.clamp(content.getSplitLength() - bufferOffset, 0, limit);
            for (int index = 0; index < limit; ) {
                if (buffer[index] == QUOTE) {
                    isRunOdd = !isRunOdd;
                    index++;
                    continue;
                }
                if (isRunOdd && runKind != OddRun.ABSENT) {
                    lastOddRun = runKind;
                }
                if (index >= blockLimit) {
                    return new Summary(lastOddRun, content.getSplitLength());
                }
                isRunOdd = false;
                index = ByteArrays.findByte(buffer, index, blockLimit, QUOTE);
                byte previous = buffer[index - 1];
                boolean startsField =
                        previous == block.lastSeparatorByte()
                                || previous == '\n'
                                || previous == '\r'
                                || (isFirstBlock && bufferOffset + index == BYTE_ORDER_MARK_BYTES);
                runKind = startsField ? OddRun.AT_FIELD_START : OddRun.ELSEWHERE;
            }
        }
        // No line follows a run at the end of the file.
        return new Summary(lastOddRun, bufferOffset);
    }
}
