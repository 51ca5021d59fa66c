package io.spotline.worker.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.spotline.protocol.message.LogBatch;
import io.spotline.protocol.message.LogChunk;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.worker.concurrent.WorkerLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogSenderTest {
    private static final int ATTEMPT_COUNT = 24;
    private static final int LINE_COUNT = 1000;

    private final List<LogBatch> batches = new ArrayList<>();

    private LogSender createSender(int slotCount) {
        return new LogSender(
                new WorkerLoop(new EmbeddedChannel().eventLoop(), _ -> {}),
                1,
                slotCount,
                batches::add);
    }

    private static AttemptLog printLines(LogSender sender, long attemptId, int lineCount)
            throws IOException {
        AttemptLog log = sender.createLog(TaskSpec.newBuilder().setAttemptId(attemptId).build());
        log.getStream("stdout").write(("-".repeat(99) + "\n").repeat(lineCount).getBytes(UTF_8));
        return log;
    }

    private List<LogChunk> listChunks() {
        return batches.stream().flatMap(batch -> batch.getChunksList().stream()).toList();
    }

    /** Runs the attempts without a leader, and returns what the next leader receives. */
    private List<LogChunk> repeatAttempts(int slotCount) throws IOException {
        LogSender sender = createSender(slotCount);
        for (int attemptId = 0; attemptId < ATTEMPT_COUNT; attemptId++) {
            sender.closeLog(printLines(sender, attemptId, LINE_COUNT), false);
        }
        batches.clear();
        sender.repeatBatches();
        return listChunks();
    }

    @Test
    void repeatsAllLinesOfAttemptsThatRanTogether() throws IOException {
        assertThat(repeatAttempts(ATTEMPT_COUNT))
                .hasSize(ATTEMPT_COUNT)
                .allMatch(chunk -> chunk.getLinesCount() == LINE_COUNT);
    }

    @Test
    void keepsTheLastLineOfEachDroppedAttempt() throws IOException {
        assertThat(repeatAttempts(1))
                .hasSize(ATTEMPT_COUNT)
                .anyMatch(chunk -> chunk.getLinesCount() == 1)
                .allMatch(chunk -> chunk.getLinesList().getLast().getLineNumber() == LINE_COUNT);
    }

    @Test
    void sendsTheTailOfARunningAttemptAndItsLaterLines() throws IOException {
        LogSender sender = createSender(1);
        AttemptLog log = printLines(sender, 1, 20_000);

        sender.sendAllTails();
        assertThat(listChunks().getLast().getLinesList().getLast().getLineNumber())
                .isEqualTo(20_000);

        log.getStream("stdout").write("later\n".getBytes(UTF_8));
        sender.closeLog(log, false);
        assertThat(listChunks().getLast().getLinesList())
                .singleElement()
                .matches(line -> line.getText().equals("later"));
    }
}
