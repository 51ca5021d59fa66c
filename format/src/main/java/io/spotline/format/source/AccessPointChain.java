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
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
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
    private static final double CONCURRENT_MATE_FRACTION = 0.95;
    private static final ThreadFactory MATE_THREADS =
            Thread.ofPlatform()
                    .daemon()
                    .inheritInheritableThreadLocals(false)
                    .name("mate-scan")
                    .factory();

    /** Where a scan has ended, and the number of records that it has passed. */
    private record Scan(ContentPosition position, long recordCount) {}

    @FunctionalInterface
    private interface EndFinder {
        Optional<ContentPosition> findEnd(RangeScanner scanner) throws IOException;
    }

    /**
     * Returns the access point of the range at the stored {@code offset}. It scans the ranges since
     * the last saved one, and saves theirs.
     */
    AccessPoint resolveAccessPoint(long offset) throws IOException {
        long targetIndex = findRangeIndex(offset);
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
            point = scanRange(point, index);
            saveAccessPoint(index + 1, point);
        }
        return point;
    }

    void saveAccessPoint(long rangeIndex, AccessPoint point) throws IOException {
        store.saveAccessPoint(createKey(rangeIndex), point);
    }

    /**
     * Returns the index of the range at {@code offset}, or the count of ranges at the file's end.
     */
    long findRangeIndex(long offset) {
        return offset / splits.getFirst().getRangeBytes();
    }

    boolean isLastRange(long rangeIndex) {
        return rangeIndex + 1 == findRangeIndex(splits.getFirst().getObjectLength());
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

    @Nullable RecordScanner createScanner() {
        return format.createRecordScanner(allowsBadRecords).orElse(null);
    }

    /** Returns the access point after {@code start}, which is that of range {@code rangeIndex}. */
    AccessPoint scanRange(AccessPoint start, long rangeIndex) throws IOException {
        if (start.equals(FILE_END)) {
            return FILE_END;
        }
        long stopOffset =
                isLastRange(rangeIndex)
                        ? ResumableDecoder.NO_STOP
                        : (rangeIndex + 1) * splits.getFirst().getRangeBytes();
        if (splits.size() > 1) {
            return scanPair(start, /* isFileStart= */ rangeIndex == 0, stopOffset);
        }
        return scanToOffset(splits.getFirst(), start.getPositions(0), rangeIndex == 0, stopOffset)
                .map(end -> createAccessPoint(start, end.recordCount(), List.of(end.position())))
                .orElse(FILE_END);
    }

    private AccessPoint createAccessPoint(
            AccessPoint previous, long recordCount, List<ContentPosition> positions) {
        AccessPoint.Builder point = AccessPoint.newBuilder().addAllPositions(positions);
        if (createScanner() != null) {
            point.setRecordIndex(previous.getRecordIndex() + recordCount);
        }
        return point.build();
    }

    /**
     * The mate's range ends after the file's number of records. A second thread scans the part that
     * is almost certain to be within it.
     */
    private AccessPoint scanPair(AccessPoint start, boolean isFileStart, long stopOffset)
            throws IOException {
        InputSplit mate = splits.getLast();
        Scan mateStart = new Scan(start.getPositions(1), 0);
        Optional<Scan> end;
        Future<Optional<Scan>> matePart;
        try (ExecutorService executor = Executors.newSingleThreadExecutor(MATE_THREADS)) {
            long mateStopOffset = estimateMateStop(mateStart.position());
            matePart =
                    executor.submit(
                            () ->
                                    scanToOffset(
                                            mate,
                                            mateStart.position(),
                                            isFileStart,
                                            mateStopOffset));
            end = scanToOffset(splits.getFirst(), start.getPositions(0), isFileStart, stopOffset);
        }
        // If that part has failed, it is scanned again, which throws the error.
        Optional<Scan> part =
                matePart.state() == Future.State.SUCCESS ? matePart.resultNow() : Optional.empty();
        if (end.isEmpty()) {
            return FILE_END;
        }
        long recordCount = end.get().recordCount();
        Scan from = part.filter(scan -> scan.recordCount() <= recordCount).orElse(mateStart);
        return scanFile(
                        InputSplits.limitRequest(mate, 0),
                        from.position(),
                        isFileStart && from.recordCount() == 0,
                        scanner -> scanner.scanRecords(recordCount - from.recordCount()))
                .map(
                        mateEnd ->
                                createAccessPoint(
                                        start,
                                        recordCount,
                                        List.of(end.get().position(), mateEnd.position())))
                .orElse(FILE_END);
    }

    private long estimateMateStop(ContentPosition start) {
        InputSplit file = splits.getFirst();
        double ratio = (double) splits.getLast().getObjectLength() / file.getObjectLength();
        return start.getDecoder().getBitOffset() / Byte.SIZE
                + (long) (CONCURRENT_MATE_FRACTION * ratio * file.getRangeBytes());
    }

    private Optional<Scan> scanToOffset(
            InputSplit split, ContentPosition start, boolean isFileStart, long stopOffset)
            throws IOException {
        return scanFile(
                InputSplits.limitRequest(split, stopOffset),
                start,
                isFileStart,
                scanner -> scanner.scanToOffset(stopOffset));
    }

    private Optional<Scan> scanFile(
            InputSplit split, ContentPosition start, boolean isFileStart, EndFinder finder)
            throws IOException {
        RecordScanner records = createScanner();
        try (ResumableDecoder decoder =
                ResumableDecoder.openDecoder(split, opener, start.getDecoder())) {
            return finder.findEnd(
                            new RangeScanner(
                                    decoder, start, isFileStart, records, progressListener))
                    .map(end -> new Scan(end, records == null ? 0 : records.getRecordCount()));
        } catch (MalformedRecordException exception) {
            throw new MalformedRecordException(
                    InputSplits.getLogicalUri(split) + ": " + exception.getMessage());
        }
    }
}
