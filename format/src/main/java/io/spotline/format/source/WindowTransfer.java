package io.spotline.format.source;

import static io.spotline.format.source.DeflateDecoder.WINDOW_BYTES;

import com.google.protobuf.ByteString;
import io.spotline.protocol.message.DecoderState;
import io.spotline.protocol.message.DeflateState;
import io.spotline.protocol.message.GzipMemberState;
import io.spotline.protocol.message.InputSplit;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * A guess of how the decoder's state at the end of a range follows from an unknown state near its
 * start. The range is inflated from two artificial windows, which differ in every byte. A byte that
 * is equal in both results is a literal, and any other pair identifies the byte that it copies.
 * Once the window has few distinct pairs, one pass suffices, with an unused byte as the code of
 * each.
 *
 * @param join the state at the stop {@code joinOffset}, which is in the range's first block
 */
record WindowTransfer(
        long joinOffset, DecoderState join, DecoderState firstEnd, ByteString secondWindow) {
    private static final int SEARCH_BYTES = 512 << 10;
    // A false block almost always fails within this many bytes.
    private static final int TRIAL_BYTES = 16 << 10;
    private static final int MAX_BYTE = 0xFF;
    private static final ByteString FIRST_WINDOW = createWindow(index -> index);
    private static final ByteString SECOND_WINDOW =
            createWindow(index -> index + 1 + (index >>> 8));

    private static ByteString createWindow(IntUnaryOperator computeByte) {
        byte[] window = new byte[WINDOW_BYTES];
        for (int index = 0; index < window.length; index++) {
            window[index] = (byte) computeByte.applyAsInt(index);
        }
        return ByteString.copyFrom(window);
    }

    /** Empty if no block is found, or if the range ends between members. */
    static Optional<WindowTransfer> guessTransfer(GzipRange range) throws IOException {
        Optional<DecoderState> block = findBlock(range);
        if (block.isEmpty()) {
            return Optional.empty();
        }
        long joinOffset = block.get().getBitOffset() / Byte.SIZE + 1;
        Optional<DecoderState> join = range.inflateTo(block.get(), joinOffset);
        if (join.isEmpty()) {
            return Optional.empty();
        }
        DecoderState first = replaceWindow(join.get(), FIRST_WINDOW);
        DecoderState second = replaceWindow(join.get(), SECOND_WINDOW);
        long endOffset = range.split().getEndOffset();
        for (long byteCount = SEARCH_BYTES / 2; ; byteCount *= 2) {
            long stopOffset = Math.min(endOffset, joinOffset + byteCount);
            Optional<DecoderState> nextFirst = range.inflateTo(first, stopOffset);
            Optional<DecoderState> nextSecond = range.inflateTo(second, stopOffset);
            if (nextFirst.isEmpty() || nextSecond.isEmpty()) {
                return Optional.empty();
            }
            first = nextFirst.get();
            second = nextSecond.get();
            WindowTransfer part =
                    new WindowTransfer(joinOffset, join.get(), first, getWindow(second));
            if (stopOffset == endOffset) {
                return Optional.of(part).filter(WindowTransfer::endsInMember);
            }
            int[] copies =
                    part.streamPairs()
                            .filter(pair -> !isLiteral(pair))
                            .sorted()
                            .distinct()
                            .toArray();
            if (copies.length <= part.countUnusedBytes()) {
                return part.continueInOnePass(copies, range).filter(WindowTransfer::endsInMember);
            }
        }
    }

    private boolean endsInMember() {
        return firstEnd.hasMember();
    }

    /** Returns the bytes at {@code index} of both windows, the first one's in the low bits. */
    private int getPair(int index) {
        return Byte.toUnsignedInt(getWindow(firstEnd).byteAt(index))
                | (Byte.toUnsignedInt(secondWindow.byteAt(index)) << 8);
    }

    private IntStream streamPairs() {
        return IntStream.range(0, secondWindow.size()).map(this::getPair);
    }

    private static boolean isLiteral(int pair) {
        return (pair >>> 8) == (pair & MAX_BYTE);
    }

    /**
     * Counts the values above ASCII and above the window's literals. UTF-8 rarely has the highest.
     */
    private int countUnusedBytes() {
        return MAX_BYTE
                - streamPairs()
                        .filter(WindowTransfer::isLiteral)
                        .map(pair -> pair & MAX_BYTE)
                        .reduce(Byte.MAX_VALUE, Math::max);
    }

    /** The guess is wrong if the last window has a literal that is the code of a pair. */
    private Optional<WindowTransfer> continueInOnePass(int[] pairs, GzipRange range)
            throws IOException {
        if (!firstEnd.getMember().getDefersTrailer()) {
            return range.inflateToEnd(firstEnd)
                    .map(end -> new WindowTransfer(joinOffset, join, end, getWindow(end)));
        }
        ByteString codes =
                createWindow(
                        index -> {
                            int pair = getPair(index);
                            return isLiteral(pair)
                                    ? pair
                                    : MAX_BYTE - Arrays.binarySearch(pairs, pair);
                        });
        return range.inflateToEnd(replaceWindow(firstEnd, codes))
                .map(end -> decodePairs(end, pairs));
    }

    private WindowTransfer decodePairs(DecoderState end, int[] pairs) {
        ByteString codes = getWindow(end);
        if (!end.getMember().getDefersTrailer()) {
            return new WindowTransfer(joinOffset, join, end, codes);
        }
        IntUnaryOperator decodePair =
                index -> {
                    int code = Byte.toUnsignedInt(codes.byteAt(index));
                    int pairIndex = MAX_BYTE - code;
                    return pairIndex < pairs.length ? pairs[pairIndex] : code * 0x0101;
                };
        return new WindowTransfer(
                joinOffset,
                join,
                replaceWindow(end, createWindow(decodePair)),
                createWindow(index -> decodePair.applyAsInt(index) >>> 8));
    }

    private static Optional<DecoderState> findBlock(GzipRange range) throws IOException {
        byte[] bytes = range.readPrefix(SEARCH_BYTES);
        GzipRange prefix =
                new GzipRange(
                        InputSplit.newBuilder().setObjectLength(bytes.length).build(),
                        new TrackingOpener(
                                (_, offset) ->
                                        new ByteArrayInputStream(
                                                bytes, (int) offset, bytes.length)),
                        range.progressListener());
        for (PrimitiveIterator.OfInt candidates = BlockFinder.streamCandidates(bytes).iterator();
                candidates.hasNext(); ) {
            int bitIndex = candidates.nextInt();
            if (prefix.inflateTo(describeBlock(bitIndex), bitIndex / Byte.SIZE + TRIAL_BYTES)
                    .isPresent()) {
                return Optional.of(
                        describeBlock(Byte.SIZE * range.split().getStartOffset() + bitIndex));
            }
        }
        return Optional.empty();
    }

    private static DecoderState describeBlock(long bitOffset) {
        return replaceWindow(
                DecoderState.newBuilder()
                        .setBitOffset(bitOffset)
                        .setMember(GzipMemberState.newBuilder().setDefersTrailer(true))
                        .build(),
                FIRST_WINDOW);
    }

    /** Returns the state at the end of {@code range}; empty if {@code start} refutes the guess. */
    Optional<DecoderState> applyTo(DecoderState start, GzipRange range) throws IOException {
        return range.inflateTo(start, joinOffset)
                .filter(
                        state ->
                                state.getBitOffset() == join.getBitOffset()
                                        && getCodes(state).equals(getCodes(join)))
                .map(this::substituteState);
    }

    private DecoderState substituteState(DecoderState actualJoin) {
        long byteCount = firstEnd.getContentOffset() - join.getContentOffset();
        DecoderState.Builder end =
                firstEnd.toBuilder()
                        .clearDeferredTrailer()
                        .setContentOffset(actualJoin.getContentOffset() + byteCount);
        if (!firstEnd.getMember().getDefersTrailer()) {
            // A later member refers to nothing before it.
            return end.build();
        }
        GzipMemberState member = actualJoin.getMember();
        end.setNeedsBgzfEndBlock(actualJoin.getNeedsBgzfEndBlock())
                .setMember(
                        member.toBuilder()
                                .setContentLength(member.getContentLength() + byteCount)
                                .setDeflate(firstEnd.getMember().getDeflate()));
        return replaceWindow(end.build(), substituteWindow(getWindow(actualJoin)));
    }

    private ByteString substituteWindow(ByteString actual) {
        // The window of a young member is shorter, and nothing copies the bytes before it.
        byte[] source = new byte[WINDOW_BYTES];
        actual.copyTo(source, WINDOW_BYTES - actual.size());
        ByteString firstWindow = getWindow(firstEnd);
        return createWindow(
                index -> {
                    int low = Byte.toUnsignedInt(firstWindow.byteAt(index));
                    int difference = (secondWindow.byteAt(index) - low) & 0xFF;
                    return difference == 0 ? low : source[((difference - 1) << 8) | low];
                });
    }

    private static ByteString getWindow(DecoderState state) {
        return state.getMember().getDeflate().getWindow();
    }

    private static DeflateState getCodes(DecoderState state) {
        return state.getMember().getDeflate().toBuilder().clearWindow().build();
    }

    private static DecoderState replaceWindow(DecoderState state, ByteString window) {
        DecoderState.Builder result = state.toBuilder();
        result.getMemberBuilder().getDeflateBuilder().setWindow(window);
        return result.build();
    }
}
