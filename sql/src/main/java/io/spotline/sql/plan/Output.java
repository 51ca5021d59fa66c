package io.spotline.sql.plan;

import io.spotline.api.OutputOptions;
import java.util.List;

/** One output of a job: the {@code columns} of {@code plan}, under their names. */
public record Output(String name, Format format, Plan plan, List<Column> columns) {
    public static final String RESULT_NAME = "result";

    public sealed interface Format {
        /** The rows of a SELECT, for the client: one JSON array per line. */
        record Result() implements Format {}

        record Parquet() implements Format {}

        record Csv(String separator, boolean hasHeader, OutputOptions.Compression compression)
                implements Format {}

        /** One JSON object per line. */
        record Json(OutputOptions.Compression compression) implements Format {}
    }

    public Output withPlan(Plan newPlan) {
        return new Output(name, format, newPlan, columns);
    }
}
