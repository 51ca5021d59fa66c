package io.spotline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.ProcessRecord;
import io.spotline.worker.process.Supervisor;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SupervisorTest {
    @TempDir Path directory;

    /** The supervisor exits if the record is empty when a JVM is killed. */
    @Test
    void keepsThePredecessorsRecordUntilTheWorkerHasStarted() throws Exception {
        Path recordFile = directory.resolve("record");
        try (OutputStream output = Files.newOutputStream(recordFile)) {
            ProcessRecord.newBuilder().setWorkerId(7).build().writeDelimitedTo(output);
        }
        Map<String, String> properties =
                Map.of(
                        "spotline.crashRecord", recordFile.toString(),
                        "spotline.errorReport",
                                Files.createFile(directory.resolve("report")).toString(),
                        "spotline.previousExitStatus", "137");
        properties.forEach(System::setProperty);
        try {
            Supervisor killedDuringStart = Supervisor.attachToLauncher();
            Supervisor successor = Supervisor.attachToLauncher();

            assertThat(successor.getPredecessor())
                    .isPresent()
                    .isEqualTo(killedDuringStart.getPredecessor());
            killedDuringStart.getCrashRecord().clearRecord();
            successor.getCrashRecord().clearRecord();
            assertThat(recordFile).isEmptyFile();
        } finally {
            properties.keySet().forEach(System::clearProperty);
        }
    }
}
