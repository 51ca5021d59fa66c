package io.spotline.execution.task;

import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.SideOutput;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** What the worker provides to an attempt that may cover only a range of its task. */
public interface RangeEnvironment {
    /**
     * The blocks of the pieces that follow a head's range, in order.
     *
     * @param firstInputDigest the digest of the items before the first piece, as its attempt saw
     *     them
     */
    record Pieces(
            List<MemorySegment> segments,
            long firstInputDigest,
            long recordCount,
            SideOutput sideOutput) {}

    PositionGate getGate();

    /** Returns the raw bytes that one piece may have. */
    long getMaxPieceBytes();

    /**
     * Takes the finished piece or run {@code info} from the output path, which is then written
     * again. Operators call {@code TaskContext.storePiece}, which checks the piece first.
     */
    void storePiece(PartitionInfo info) throws IOException;

    Pieces awaitPieces() throws IOException;
}
