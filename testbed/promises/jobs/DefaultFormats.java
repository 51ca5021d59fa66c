package promises;

import io.spotline.api.Dataset;
import java.nio.charset.Charset;
import java.text.SimpleDateFormat;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Date;
import promises.CheckedJob.Row;

/** A job whose output depends on the JVM's defaults. */
final class DefaultFormats {
    static final String PROPERTY_NAME = "promises.suffix";
    private static final long MILLIS_PER_ID = 3_600_000;

    private DefaultFormats() {}

    /** Formats rows with the defaults, both in a divided function and in a sink. */
    static void defineJob(Dataset<Row> rows, TaskLog log) {
        rows.map(Row.class, row -> SlowJobs.delayRow(row.withPayload(formatRow(row)), log))
                .named(SlowJobs.OPERATOR_NAME)
                .keyByLong(Row::id)
                .getValues()
                .writeText("formatted", row -> row.payload() + "\t" + formatRow(row));
    }

    private static String formatRow(Row row) {
        Instant time = Instant.ofEpochMilli(row.id() * MILLIS_PER_ID);
        return String.format(
                "%d %.2f %s %s %s %s%s",
                row.id(),
                row.key() / 4.0,
                new SimpleDateFormat("yyyy-MM-dd HH").format(Date.from(time)),
                LocalDate.ofInstant(time, ZoneId.systemDefault()),
                "id".toUpperCase(),
                Charset.defaultCharset(),
                System.getProperty(PROPERTY_NAME, ""));
    }
}
