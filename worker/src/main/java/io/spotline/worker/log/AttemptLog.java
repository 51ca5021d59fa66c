package io.spotline.worker.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.execution.Secrets;
import io.spotline.plan.TaskStages;
import io.spotline.protocol.message.LogChunk;
import io.spotline.protocol.message.TaskSpec;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The first and the last lines of one attempt. The first ones are sent while it runs, and the last
 * ones when it ends. Thread-safe.
 */
public final class AttemptLog {
    static final int MAX_LINE_BYTES = 1000;

    /** The tasks of a stage share this, within the next two limits. */
    private static final int STAGE_BUDGET_BYTES = 16 << 20;

    private static final int MIN_BUDGET_BYTES = 2 << 10;
    private static final int MAX_BUDGET_BYTES = 256 << 10;

    /** A task can have thousands of ranges. */
    private static final int RANGE_BUDGET_DIVISOR = 16;

    private static final int FAILURE_TAIL_BYTES = 16 << 10;
    private static final int LINE_OVERHEAD_BYTES = 24;

    private record Line(long timeMillis, long number, String source, byte[] text) {
        int getCostBytes() {
            return text.length + LINE_OVERHEAD_BYTES;
        }
    }

    private final TaskSpec spec;
    private final Consumer<AttemptLog> lineListener;
    private final int halfBudgetBytes;
    private final Map<String, OutputStream> streamsBySource = new LinkedHashMap<>();
    private final List<Line> unsentLines = new ArrayList<>();
    private final Deque<Line> tail = new ArrayDeque<>();
    private long headBytes;
    private int tailBytes;
    private long lineCount;
    private boolean isClosed;
    private boolean hasFailed;

    /** {@code lineListener} learns that there are lines to take, and must not block. */
    AttemptLog(TaskSpec spec, Consumer<AttemptLog> lineListener) {
        this.spec = spec;
        this.lineListener = lineListener;
        int budgetBytes =
                Math.min(
                        MAX_BUDGET_BYTES,
                        STAGE_BUDGET_BYTES / Math.max(1, spec.getLayout().getTaskCount()));
        boolean isLaterRange = spec.getRange().getFirst() > 0;
        halfBudgetBytes =
                Math.max(MIN_BUDGET_BYTES, budgetBytes / (isLaterRange ? RANGE_BUDGET_DIVISOR : 1))
                        / 2;
    }

    /** Returns the stream of {@code source}. Closing it ends the current line, and nothing else. */
    public synchronized OutputStream getStream(String source) {
        return streamsBySource.computeIfAbsent(
                source, _ -> Secrets.redactStream(new LineStream(source), this));
    }

    public synchronized long getLineCount() {
        return lineCount;
    }

    private void addLine(String source, byte[] text) {
        Line line = new Line(System.currentTimeMillis(), ++lineCount, source, text);
        headBytes += line.getCostBytes();
        if (headBytes <= halfBudgetBytes) {
            unsentLines.add(line);
            if (unsentLines.size() == 1) {
                lineListener.accept(this);
            }
        } else {
            tail.add(line);
            tailBytes += line.getCostBytes();
            trimTail(Math.max(halfBudgetBytes, FAILURE_TAIL_BYTES));
        }
    }

    private void trimTail(int maxBytes) {
        while (tailBytes > maxBytes) {
            tailBytes -= tail.remove().getCostBytes();
        }
    }

    /**
     * Releases the last lines, and ignores later ones. Returns whether the attempt had any line.
     */
    synchronized boolean closeLog(boolean isFailure) {
        if (!isClosed) {
            streamsBySource.values().forEach(AttemptLog::endLastLine);
            isClosed = true;
            hasFailed = isFailure;
            releaseTail();
        }
        return lineCount > 0;
    }

    /** Makes the last lines so far due. Returns whether the attempt had any line. */
    synchronized boolean releaseTail() {
        if (!hasFailed) {
            trimTail(halfBudgetBytes);
        }
        unsentLines.addAll(tail);
        tail.clear();
        tailBytes = 0;
        return lineCount > 0;
    }

    private static void endLastLine(OutputStream stream) {
        try {
            stream.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the lines that are due, once each. */
    synchronized LogChunk.Builder takeLines() {
        LogChunk.Builder chunk =
                LogChunk.newBuilder()
                        .setJobId(spec.getKey().getJobId())
                        .setStageIndex(TaskStages.getPlanIndex(spec))
                        .setBranchName(spec.getBranch().getName())
                        .setPartitionIndex(spec.getKey().getPartitionIndex())
                        .setAttemptId(spec.getAttemptId())
                        .setPrecedesFailure(hasFailed);
        for (Line line : unsentLines) {
            chunk.addLinesBuilder()
                    .setTimeMillis(line.timeMillis())
                    .setLineNumber(line.number())
                    .setSource(line.source())
                    .setText(new String(line.text(), UTF_8));
        }
        unsentLines.clear();
        return chunk;
    }

    /** Ends lines at LF, CRLF and CR, with which tools redraw their progress. Wraps long ones. */
    private final class LineStream extends OutputStream {
        private final String source;
        private final byte[] line = new byte[MAX_LINE_BYTES];
        private int length;
        private boolean followsCarriageReturn;

        LineStream(String source) {
            this.source = source;
        }

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int byteCount) {
            synchronized (AttemptLog.this) {
                for (int index = offset; index < offset + byteCount && !isClosed; index++) {
                    appendByte(bytes[index]);
                }
            }
        }

        private void appendByte(byte value) {
            if (value == '\r' || (value == '\n' && followsCarriageReturn)) {
                close();
            } else if (value == '\n') {
                endLine();
            } else {
                // A line wraps before a character of up to 4 bytes, and not inside it.
                boolean isContinuationByte = (value & 0xc0) == 0x80;
                if (length > MAX_LINE_BYTES - (isContinuationByte ? 1 : 4)) {
                    endLine();
                }
                line[length++] = value;
            }
            followsCarriageReturn = value == '\r';
        }

        private void endLine() {
            addLine(source, Arrays.copyOf(line, length));
            length = 0;
        }

        @Override
        public void close() {
            synchronized (AttemptLog.this) {
                if (length > 0) {
                    endLine();
                }
            }
        }
    }
}
