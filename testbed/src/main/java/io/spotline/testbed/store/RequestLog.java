package io.spotline.testbed.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends one JSON line per request when the request ends. testbed/README.md has the fields. */
final class RequestLog implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RequestLog.class);
    private static final Gson GSON = new GsonBuilder().disableHtmlEscaping().create();

    /** One line, filled in while its request is handled. */
    static final class Entry {
        final BigDecimal start = readEpochSeconds();
        BigDecimal end = start;
        String method = "";
        @Nullable String operation;
        String bucket = "";
        String key = "";
        @Nullable List<String> keys;
        int status;
        long bytes;
        boolean replied;
        FaultRule.@Nullable Action fault;
    }

    private final OutputStream output;

    /** With a null {@code file}, entries are discarded. */
    RequestLog(@Nullable Path file) throws IOException {
        output =
                file == null
                        ? OutputStream.nullOutputStream()
                        : new FileOutputStream(file.toFile(), true);
    }

    void appendEntry(Entry entry) {
        entry.end = readEpochSeconds();
        byte[] line = (GSON.toJson(entry) + "\n").getBytes(UTF_8);
        try {
            synchronized (output) {
                output.write(line);
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot append to the request log: {}", e.toString());
        }
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    private static BigDecimal readEpochSeconds() {
        return BigDecimal.valueOf(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()), 6);
    }
}
