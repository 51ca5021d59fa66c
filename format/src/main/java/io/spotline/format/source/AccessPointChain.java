package io.spotline.format.source;

import io.spotline.api.InputFormat;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.RecordScanner;
import io.spotline.protocol.message.AccessPoint;
import io.spotline.protocol.message.ContentPosition;
import io.spotline.protocol.message.InputSplit;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The access points of one sequentially split file. Each is a function of the one before it and of
 * the data, so any attempt can find any of them; see journal/gzip-splits.md.
 *
 * @param splits a split of the file, and then that of its mate, if it has one
 * @param progressListener runs before each chunk, and can throw to cancel a scan
 */
record AccessPointChain(
        List<InputSplit> splits,
        InputFormat<?> format,
        boolean allowsBadRecords,
        TrackingOpener opener,
        AccessPointStore store,
        Runnable progressListener) {
    private static final AccessPoint FILE_END = AccessPoint.getDefaultInstance();

    /**
     * Returns the access point of the range at the stored {@code offset}. It scans the ranges since
     * the last saved one, and saves theirs.
     */
    AccessPoint resolveAccessPoint(long offset) throws IOException {
        InputSplit file = splits.getFirst();
        long rangeCount = file.getObjectLength() / file.getRangeBytes();
        long targetIndex = Math.min(rangeCount, offset / file.getRangeBytes());
        long index = targetIndex;
        Optional<AccessPoint> saved = Optional.empty();
        for (; index > 0; index--) {
            saved = store.findAccessPoint(createKey(index));
            if (saved.isPresent()) {
                break;
            }
        }
        AccessPoint point = saved.orElseGet(this::createFileStart);
        for (; index < targetIndex; index++) {
            if (!point.equals(FILE_END)) {
                point = scanRange(point, index, /* isLast= */ index + 1 == rangeCount);
            }
            store.saveAccessPoint(createKey(index + 1), point);
        }
        return point;
    }

    private AccessPointStore.Key createKey(long rangeIndex) {
        return new AccessPointStore.Key(
                splits.getFirst().getUri(),
                splits.size() > 1 ? splits.getLast().getUri() : "",
                rangeIndex * splits.getFirst().getRangeBytes());
    }

    private AccessPoint createFileStart() {
        AccessPoint.Builder point = AccessPoint.newBuilder();
        splits.forEach(_ -> point.addPositionsBuilder());
        return (createScanner() == null ? point : point.setRecordIndex(0)).build();
    }

    private @Nullable RecordScanner createScanner() {
        return format.createRecordScanner(allowsBadRecords).orElse(null);
    }

    private AccessPoint scanRange(AccessPoint start, long rangeIndex, boolean isLast)
            throws IOException {
        InputSplit file = splits.getFirst();
        long stopOffset =
                isLast ? ResumableDecoder.NO_STOP : (rangeIndex + 1) * file.getRangeBytes();
        RecordScanner records = createScanner();
        AccessPoint.Builder next = AccessPoint.newBuilder();
        for (int index = 0; index < splits.size(); index++) {
            ContentPosition position = start.getPositions(index);
            InputSplit split = splits.get(index);
            long endOffset = index == 0 ? stopOffset : estimateMateEnd(position);
            Optional<ContentPosition> end;
            try (ResumableDecoder decoder =
                    ResumableDecoder.openDecoder(
                            limitRequest(split, endOffset), opener, position.getDecoder())) {
                RangeScanner scanner =
                        new RangeScanner(
                                decoder,
                                position,
                                /* isFileStart= */ rangeIndex == 0,
                                index == 0 ? records : createScanner(),
                                progressListener);
                end =
                        index == 0 || records == null
                                ? scanner.scanToOffset(stopOffset)
                                : scanner.scanRecords(records.getRecordCount());
            } catch (MalformedRecordException exception) {
                throw new MalformedRecordException(
                        InputSplits.getLogicalUri(split) + ": " + exception.getMessage());
            }
            if (end.isEmpty()) {
                return FILE_END;
            }
            next.addPositions(end.get());
        }
        if (records != null) {
            next.setRecordIndex(start.getRecordIndex() + records.getRecordCount());
        }
        return next.build();
    }

    /** The estimate is low, because a second request costs less than bytes that are not used. */
    private long estimateMateEnd(ContentPosition start) {
        InputSplit file = splits.getFirst();
        double ratio = (double) splits.getLast().getObjectLength() / file.getObjectLength();
        return start.getDecoder().getBitOffset() / Byte.SIZE
                + (long) (0.95 * ratio * file.getRangeBytes());
    }

    /** The end of a split bounds the first request of a stream. */
    private static InputSplit limitRequest(InputSplit split, long endOffset) {
        return split.toBuilder().setEndOffset(Math.min(endOffset, split.getObjectLength())).build();
    }
}
