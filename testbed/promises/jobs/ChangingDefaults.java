package promises;

import io.spotline.api.Dataset;
import java.util.Locale;
import java.util.TimeZone;
import promises.CheckedJob.Row;

/** A class of its own, because a worker dedicates its JVM to a job that loads these calls. */
final class ChangingDefaults {
    private ChangingDefaults() {}

    /** Changes the defaults for each row. Its own output does not depend on them. */
    static void defineJob(Dataset<Row> rows, boolean restoresDefaults, TaskLog log) {
        rows.map(Row.class, row -> changeDefaults(row, restoresDefaults, log))
                .named(SlowJobs.OPERATOR_NAME)
                .writeText("final", Row::formatLine);
    }

    private static Row changeDefaults(Row row, boolean restoresDefaults, TaskLog log) {
        // Otherwise a thread could save, and later restore, another thread's changed values.
        synchronized (ChangingDefaults.class) {
            Locale locale = Locale.getDefault();
            TimeZone timeZone = TimeZone.getDefault();
            Locale.setDefault(Locale.forLanguageTag("tr-TR"));
            TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
            System.setProperty(DefaultFormats.PROPERTY_NAME, "-changed");
            SlowJobs.delayRow(row, log);
            if (restoresDefaults) {
                // A comparison of the state before and after a task then finds no change.
                Locale.setDefault(locale);
                TimeZone.setDefault(timeZone);
                System.clearProperty(DefaultFormats.PROPERTY_NAME);
            }
        }
        return row;
    }
}
