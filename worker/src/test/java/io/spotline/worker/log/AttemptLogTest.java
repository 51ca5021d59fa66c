package io.spotline.worker.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.LogChunk;
import io.spotline.protocol.message.LogLine;
import io.spotline.protocol.message.TaskSpec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttemptLogTest {
    private static AttemptLog createLog(int taskCount, long firstPosition) {
        TaskSpec.Builder spec = TaskSpec.newBuilder();
        spec.getLayoutBuilder().setTaskCount(taskCount);
        spec.getRangeBuilder().setFirst(firstPosition);
        return new AttemptLog(spec.build(), _ -> {});
    }

    @Test
    void redactsASecretThatSpansWritesAndALineWrap() {
        String secret = System.getenv("AWS_SECRET_ACCESS_KEY");
        String padding = "-".repeat(AttemptLog.MAX_LINE_BYTES - secret.length() / 2);
        AttemptLog log = createLog(1, 0);
        ByteArrayOutputStream workerOutput = new ByteArrayOutputStream();
        PrintStream stream = StandardStreams.createStream("stdout", new PrintStream(workerOutput));

        StandardStreams.runWithLog(
                log, () -> (padding + secret + "\n").chars().forEach(stream::write));
        log.closeLog(false);

        assertThat(log.takeLines().getLinesList().stream().map(LogLine::getText).collect(joining()))
                .isEqualTo(padding + "[redacted]");
        assertThat(workerOutput.toString(UTF_8)).isEqualTo(padding + "[redacted]\n");
    }

    @Test
    void logsAfterAJobHasClosedTheStandardStream() {
        AttemptLog log = createLog(1, 0);
        PrintStream stream =
                StandardStreams.createStream(
                        "stdout", new PrintStream(new ByteArrayOutputStream()));

        stream.close();
        StandardStreams.runWithLog(log, () -> stream.println("line"));

        assertThat(log.takeLines().getLinesList())
                .extracting(LogLine::getText)
                .containsExactly("line");
    }

    @ParameterizedTest
    @CsvSource({
        "1, 0, false, 256",
        "1, 7, false, 16",
        "1024, 0, false, 16",
        "32768, 0, false, 2",
        "32768, 0, true, 17"
    })
    void keepsTheFirstAndTheLastLinesWithinTheBudget(
            int taskCount, long firstPosition, boolean isFailure, int budgetKibibytes)
            throws IOException {
        AttemptLog log = createLog(taskCount, firstPosition);
        for (int number = 1; number <= 100_000; number++) {
            log.getStream("stdout").write(("line " + number + "\n").getBytes(UTF_8));
        }
        LogChunk.Builder head = log.takeLines();
        log.closeLog(isFailure);
        LogChunk.Builder all = head.addAllLines(log.takeLines().getLinesList());

        assertThat(all.getLinesList())
                .allMatch(line -> line.getText().equals("line " + line.getLineNumber()))
                .map(LogLine::getLineNumber)
                .isSorted()
                .startsWith(1L, 2L)
                .endsWith(99_999L, 100_000L);
        assertThat(all.build().getSerializedSize())
                .isBetween(budgetKibibytes * 768, budgetKibibytes * 1056);
    }

    @Test
    void splitsBytesIntoLinesOfValidText() throws IOException {
        AttemptLog log = createLog(1, 0);
        String longLine = "x" + "\u20ac".repeat(500);
        for (byte value : ("a\r\n\n10%\r20%\r\n" + longLine + "\nlast").getBytes(UTF_8)) {
            log.getStream("tool").write(value);
        }
        log.getStream("stderr").write(new byte[] {(byte) 0xff, '\n'});
        log.closeLog(false);
        log.getStream("tool").write("late\n".getBytes(UTF_8));

        assertThat(log.takeLines().getLinesList())
                .map(LogLine::getText)
                .containsExactly(
                        "a",
                        "",
                        "10%",
                        "20%",
                        longLine.substring(0, 333),
                        longLine.substring(333),
                        "\ufffd",
                        "last");
    }
}
