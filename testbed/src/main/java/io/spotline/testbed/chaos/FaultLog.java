package io.spotline.testbed.chaos;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;

/** A CSV file with one row per step of a replay, written when the step ends. Thread-safe. */
final class FaultLog implements AutoCloseable {
    private final Writer writer;

    FaultLog(Path path) throws IOException {
        writer = Files.newBufferedWriter(path);
        writer.write("scheduled_epoch_s,start_epoch_s,end_epoch_s,action,target,value,result\n");
        writer.flush();
    }

    synchronized void appendRow(
            Instant scheduledTime,
            Instant startTime,
            String action,
            int target,
            double value,
            boolean succeeded)
            throws IOException {
        writer.write(
                String.format(
                        Locale.ROOT,
                        "%.3f,%.3f,%.3f,%s,%d,%.3f,%s\n",
                        scheduledTime.toEpochMilli() / 1e3,
                        startTime.toEpochMilli() / 1e3,
                        System.currentTimeMillis() / 1e3,
                        action,
                        target,
                        value,
                        succeeded ? "ok" : "failed"));
        writer.flush();
    }

    @Override
    public synchronized void close() throws IOException {
        writer.close();
    }
}
