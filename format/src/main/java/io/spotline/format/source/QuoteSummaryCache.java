package io.spotline.format.source;

import io.spotline.storage.object.ObjectInfo;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The summaries of a CSV file's aligned blocks, which many splits need if the file has few quotes.
 * The tasks of one process share them in memory, and workers as {@link InputAnnotations}.
 */
final class QuoteSummaryCache {
    static final int MAX_BLOCK_BYTES = 8 << 20;

    private static final int MIN_BLOCK_BYTES = 256 << 10;
    // Bounds the size of one listing of annotations.
    private static final int GROUP_BLOCK_COUNT = 128;
    private static final int MAX_CACHED_BLOCK_COUNT = 10_000;
    private static final Map<Block, QuoteSummary> summariesByBlock = new ConcurrentHashMap<>();

    /** {@code group} has the block size and the parameters of the parser. */
    private record Block(ObjectInfo object, String group, long offset) {}

    private final ObjectSplit split;
    private final CsvLayout layout;
    private final long blockBytes;

    QuoteSummaryCache(ObjectSplit split, CsvLayout layout) {
        this.split = split;
        this.layout = layout;
        // The partial block before a split is not shared, so it must be smaller than the split.
        long splitBytes = split.split().getEndOffset() - split.split().getStartOffset();
        blockBytes =
                Math.clamp(Long.highestOneBit(splitBytes / 2), MIN_BLOCK_BYTES, MAX_BLOCK_BYTES);
    }

    /** Returns the start of the block that contains the stored {@code offset}. */
    long getBlockOffset(long offset) {
        return offset / blockBytes * blockBytes;
    }

    /** Returns the summary of a range within one block. Only a whole block is cached. */
    QuoteSummary getSummary(long startOffset, long endOffset) throws IOException {
        ObjectSplit range = split.getRange(startOffset, endOffset);
        if (endOffset - startOffset < blockBytes) {
            return QuoteSummary.summarizeRange(range, layout);
        }
        String group =
                layout + " " + blockBytes + " " + startOffset / blockBytes / GROUP_BLOCK_COUNT;
        Block block = new Block(InputSplits.convertToObject(split.split()), group, startOffset);
        if (!summariesByBlock.containsKey(block)) {
            loadAnnotations(block.object(), group);
        }
        QuoteSummary summary = summariesByBlock.get(block);
        if (summary == null) {
            summary = QuoteSummary.summarizeRange(range, layout);
            cacheSummary(block, summary);
            split.opener()
                    .addAnnotation(
                            split.split(),
                            group,
                            startOffset + "-" + summary.transition() + "-" + summary.byteCount());
        }
        return summary;
    }

    private void loadAnnotations(ObjectInfo object, String group) throws IOException {
        for (String annotation : split.opener().listAnnotations(split.split(), group)) {
            String[] fields = annotation.split("-", -1);
            cacheSummary(
                    new Block(object, group, Long.parseLong(fields[0])),
                    new QuoteSummary(
                            QuoteSummary.Transition.valueOf(fields[1]), Long.parseLong(fields[2])));
        }
    }

    private static void cacheSummary(Block block, QuoteSummary summary) {
        if (summariesByBlock.size() >= MAX_CACHED_BLOCK_COUNT) {
            summariesByBlock.clear();
        }
        summariesByBlock.put(block, summary);
    }
}
