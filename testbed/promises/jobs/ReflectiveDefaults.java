package promises;

import io.spotline.api.Dataset;
import java.util.Locale;
import promises.CheckedJob.Row;

/** A job that changes the default locale by a call that its classes do not name. */
final class ReflectiveDefaults {
    private ReflectiveDefaults() {}

    static void defineJob(Dataset<Row> rows, TaskLog log) {
        rows.map(Row.class, row -> changeLocale(row, log))
                .named(SlowJobs.OPERATOR_NAME)
                .writeText("final", Row::formatLine);
    }

    private static Row changeLocale(Row row, TaskLog log) {
        try {
            Locale.class.getMethod("setDefault", Locale.class).invoke(null, Locale.GERMANY);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException(exception);
        }
        return SlowJobs.delayRow(row, log);
    }
}
