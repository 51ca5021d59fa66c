package io.spotline.format.source;

import io.spotline.api.ByteArrays;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.RecordScanner;
import io.spotline.protocol.message.AccessPoint;
import io.spotline.protocol.message.ContentPosition;
import io.spotline.protocol.message.DecoderState;
import io.spotline.protocol.message.DeferredTrailer;
import io.spotline.protocol.message.GzipMemberState;
import io.spotline.protocol.message.InputSplit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Scans a split of a gzip file at the same time as the splits before it, which doubles its work.
 * The result is that of {@link AccessPointChain#scanRange}: a scan from a guessed access point is
 * used only if the true one equals it, apart from the sums. See journal/gzip-splits.md.
 */
final class SpeculativeScan {
    private static final int PROBE_BYTES = 1 << 20;
    private static final int MAX_PROBED_LINE_COUNT = 1000;

    /** A scan from {@code start}, whose CRC and counts of lines and records are 0. */
    private record GuessedScan(ContentPosition start, AccessPoint end) {}

    private final AccessPointChain chain;
    private final ScanRelay relay;
    private final long firstIndex;
    private final long endIndex;

    /** The file's last range is not among these, since no scan waits for it. */
    private final List<GzipRange> ranges = new ArrayList<>();

    SpeculativeScan(AccessPointChain chain, ScanRelay relay) {
        this.chain = chain;
        this.relay = relay;
        InputSplit split = chain.splits().getFirst();
        firstIndex = chain.findRangeIndex(split.getStartOffset());
        endIndex = chain.findRangeIndex(split.getEndOffset());
        for (long index = firstIndex; index < endIndex && !chain.isLastRange(index); index++) {
            InputSplit range =
                    split.toBuilder()
                            .setStartOffset(index * split.getRangeBytes())
                            .setEndOffset((index + 1) * split.getRangeBytes())
                            .build();
            ranges.add(new GzipRange(range, chain.opener(), chain.progressListener()));
        }
    }

    /** Saves the split's access points, and returns the number of guesses that were right. */
    int scanSplit() throws IOException {
        List<GuessedScan> scans = new ArrayList<>();
        for (DecoderState state : guessStates()) {
            Optional<GuessedScan> scan = scanFromGuess(state, scans.size());
            if (scan.isEmpty()) {
                break;
            }
            scans.add(scan.get());
        }
        AccessPoint point = awaitAccessPoint();
        List<AccessPoint> points = new ArrayList<>();
        int verifiedCount = 0;
        for (long index = firstIndex; index < endIndex; index++) {
            Optional<AccessPoint> verified =
                    points.size() < scans.size()
                            ? verifyScan(point, scans.get(points.size()))
                            : Optional.empty();
            verifiedCount += verified.isPresent() ? 1 : 0;
            point = verified.isPresent() ? verified.get() : chain.scanRange(point, index);
            points.add(point);
        }
        relay.sendAccessPoint(point);
        for (int count = 0; count < points.size(); count++) {
            chain.saveAccessPoint(firstIndex + count + 1, points.get(count));
        }
        return verifiedCount;
    }

    private AccessPoint awaitAccessPoint() throws IOException {
        relay.awaitAccessPoint();
        return chain.resolveAccessPoint(chain.splits().getFirst().getStartOffset());
    }

    /** Returns the states at the starts of the first ranges, and sends the one after the last. */
    private List<DecoderState> guessStates() throws IOException {
        List<Optional<WindowTransfer>> transfers = new ArrayList<>();
        for (GzipRange range : ranges) {
            transfers.add(WindowTransfer.guessTransfer(range));
        }
        Optional<DecoderState> state = relay.awaitDecoderState();
        if (state.isEmpty()) {
            state =
                    awaitAccessPoint().getPositionsList().stream()
                            .findFirst()
                            .map(ContentPosition::getDecoder);
        }
        List<DecoderState> states = new ArrayList<>();
        for (int index = 0; index < ranges.size() && state.isPresent(); index++) {
            DecoderState start = removeCrc(state.get());
            states.add(start);
            Optional<WindowTransfer> transfer = transfers.get(index);
            state =
                    transfer.isEmpty()
                            ? Optional.empty()
                            : transfer.get().applyTo(start, ranges.get(index));
            if (state.isEmpty()) {
                state = ranges.get(index).inflateToEnd(start);
            }
        }
        state.ifPresent(relay::sendDecoderState);
        return states;
    }

    private static DecoderState removeCrc(DecoderState state) {
        DecoderState.Builder result = state.toBuilder().clearDeferredTrailer();
        if (state.hasMember()) {
            result.getMemberBuilder().setCrc(0).setDefersTrailer(true);
        }
        return result.build();
    }

    private Optional<GuessedScan> scanFromGuess(DecoderState state, int index) throws IOException {
        ContentPosition start =
                ContentPosition.newBuilder()
                        .setDecoder(state)
                        .setContentOffset(
                                state.getContentOffset() + guessRecordEnd(state, ranges.get(index)))
                        .build();
        try {
            AccessPoint end =
                    chain.scanRange(
                            AccessPoint.newBuilder().addPositions(start).build(),
                            firstIndex + index);
            // Only an exact scan may end the file, which includes its checksum.
            return Optional.of(new GuessedScan(start, end))
                    .filter(_ -> end.getPositionsCount() > 0);
        } catch (MalformedRecordException _) {
            return Optional.empty();
        }
    }

    /** Returns the distance to the first line feed after which the content seems to be valid. */
    private int guessRecordEnd(DecoderState state, GzipRange range) throws IOException {
        if (chain.createScanner() == null) {
            return 0;
        }
        byte[] bytes = range.inflatePrefix(state, PROBE_BYTES);
        int index = -1;
        for (int count = 0; count < MAX_PROBED_LINE_COUNT && index < bytes.length; count++) {
            index = ByteArrays.findByte(bytes, index + 1, bytes.length, (byte) '\n');
            RecordScanner scanner = chain.createScanner();
            if (scanner != null
                    && index < bytes.length
                    && scanner.scanBytes(bytes, index + 1, bytes.length, Long.MAX_VALUE)
                            != RecordScanner.MALFORMED) {
                return index;
            }
        }
        return 0;
    }

    /** Returns the access point after {@code actual}, if {@code scan} has started from that. */
    private static Optional<AccessPoint> verifyScan(AccessPoint actual, GuessedScan scan) {
        if (actual.getPositionsCount() == 0) {
            return Optional.empty();
        }
        ContentPosition start = actual.getPositions(0);
        if (start.getContentOffset() != scan.start().getContentOffset()
                || !removeCrc(start.getDecoder()).equals(scan.start().getDecoder())) {
            return Optional.empty();
        }
        AccessPoint.Builder end = scan.end().toBuilder();
        if (end.hasRecordIndex()) {
            end.setRecordIndex(actual.getRecordIndex() + end.getRecordIndex());
        }
        ContentPosition.Builder position = end.getPositionsBuilder(0);
        position.setLineFeedCount(start.getLineFeedCount() + position.getLineFeedCount());
        DecoderState.Builder decoder = position.getDecoderBuilder();
        GzipMemberState member = start.getDecoder().getMember();
        if (decoder.hasDeferredTrailer()) {
            DeferredTrailer trailer = decoder.getDeferredTrailer();
            if (completeCrc(member, trailer.getMember()) != trailer.getCrc()
                    || (int) trailer.getMember().getContentLength() != trailer.getLength()) {
                return Optional.empty();
            }
            decoder.clearDeferredTrailer();
        } else if (decoder.getMember().getDefersTrailer()) {
            int crc = completeCrc(member, decoder.getMember());
            decoder.getMemberBuilder().setCrc(crc).clearDefersTrailer();
        }
        return Optional.of(end.build());
    }

    /** The CRC of {@code later} covers only the bytes after {@code earlier}. */
    private static int completeCrc(GzipMemberState earlier, GzipMemberState later) {
        return Crc32.combineValues(
                earlier.getCrc(),
                later.getCrc(),
                later.getContentLength() - earlier.getContentLength());
    }
}
