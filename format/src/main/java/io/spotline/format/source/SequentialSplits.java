package io.spotline.format.source;

import io.spotline.api.InputFormat;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.SplitInputStream;
import io.spotline.plan.SourceSplits;
import io.spotline.protocol.message.AccessPoint;
import io.spotline.protocol.message.ContentPosition;
import io.spotline.protocol.message.ContentRange;
import io.spotline.protocol.message.InputSplit;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds and opens the content of the splits that start at access points. */
public final class SequentialSplits {
    private SequentialSplits() {}

    /**
     * Returns whether an attempt keeps the bytes of {@code splits} on disk, and passes them on when
     * it is divided. The kernel already keeps those of local files.
     */
    public static boolean isSpooled(List<InputSplit> splits) {
        return SourceSplits.isSequential(splits)
                && splits.stream().anyMatch(split -> StorageUris.isS3Uri(split.getUri()));
    }

    /**
     * Returns the splits of a task as {@link SourceReader} reads them, each with its mate. A
     * sequential split has its {@code content_range}, and is omitted if earlier splits have all
     * records.
     *
     * @param relay null unless the split is scanned before its access point exists
     * @param progressListener runs often during a scan, and can throw to cancel it
     * @throws MalformedRecordException if a scan finds corrupt compressed data
     */
    public static List<InputSplit> locateSplits(
            List<InputSplit> splits,
            InputFormat<?> format,
            boolean allowsBadRecords,
            SourceEnvironment environment,
            @Nullable ScanRelay relay,
            Runnable progressListener)
            throws IOException {
        List<InputSplit> located = new ArrayList<>();
        for (int index = 0; index < splits.size(); ) {
            boolean hasMate = index + 1 < splits.size() && splits.get(index + 1).getIsMate();
            List<InputSplit> files = splits.subList(index, index + (hasMate ? 2 : 1));
            index += files.size();
            if (SourceSplits.isSequential(files)) {
                files =
                        addRanges(
                                new AccessPointChain(
                                        files,
                                        format,
                                        allowsBadRecords,
                                        new TrackingOpener(environment::openSource),
                                        environment.getAccessPoints(),
                                        progressListener),
                                relay);
            }
            if (files.size() > 1) {
                located.add(files.getFirst().toBuilder().setMate(files.getLast()).build());
            } else {
                located.addAll(files);
            }
        }
        return located;
    }

    private static List<InputSplit> addRanges(AccessPointChain chain, @Nullable ScanRelay relay)
            throws IOException {
        if (relay != null) {
            new SpeculativeScan(chain, relay).scanSplit();
        }
        InputSplit split = chain.splits().getFirst();
        AccessPoint start = chain.resolveAccessPoint(split.getStartOffset());
        AccessPoint end = chain.resolveAccessPoint(split.getEndOffset());
        return IntStream.range(0, start.getPositionsCount())
                .mapToObj(index -> addRange(chain.splits().get(index), index, start, end))
                .toList();
    }

    private static InputSplit addRange(
            InputSplit split, int fileIndex, AccessPoint start, AccessPoint end) {
        ContentPosition first = start.getPositions(fileIndex);
        ContentRange.Builder range =
                ContentRange.newBuilder()
                        .setStart(first)
                        .setLength(
                                end.getPositionsCount() == 0
                                        ? Long.MAX_VALUE
                                        : end.getPositions(fileIndex).getContentOffset()
                                                - first.getContentOffset());
        if (start.hasRecordIndex()) {
            range.setRecordIndex(start.getRecordIndex());
        }
        InputSplit.Builder located = split.toBuilder().setContentRange(range);
        if (split.getIsMate()) {
            located.setEndOffset(
                    end.getPositionsCount() == 0
                            ? split.getObjectLength()
                            : end.getPositions(fileIndex).getDecoder().getBitOffset() / Byte.SIZE);
        }
        return located.build();
    }

    static SplitInputStream openContent(InputSplit split, TrackingOpener opener)
            throws IOException {
        ContentPosition start = split.getContentRange().getStart();
        return new DecodedContent(
                ResumableDecoder.openDecoder(split, opener, start.getDecoder()),
                start.getContentOffset(),
                split.getContentRange().getLength());
    }
}
