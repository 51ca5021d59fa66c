package io.spotline.sql.plan;

import io.spotline.api.OutputOptions;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One output of a job: the {@code columns} of {@code plan}, under their names.
 *
 * @param createError gives a message the position of the output's statement
 */
public record Output(
        String name,
        Format format,
        Plan plan,
        List<Column> columns,
        Function<String, RuntimeException> createError) {
    public static final String RESULT_NAME = "result";

    public sealed interface Format {
        /** The rows of a SELECT, for the client. */
        record Result() implements Format {}

        record Parquet() implements Format {}

        record Csv(String separator, boolean hasHeader, OutputOptions.Compression compression)
                implements Format {}

        /** One JSON object per line. */
        record Json(OutputOptions.Compression compression) implements Format {}
    }

    public Output withPlan(Plan newPlan) {
        return new Output(name, format, newPlan, columns, createError);
    }

    /** Gives the refusals of {@code action} the position of the statement. */
    public <T> T locateErrors(Supplier<T> action) {
        try {
            return action.get();
        } catch (QueryException exception) {
            throw createError.apply(String.valueOf(exception.getMessage()));
        } catch (StackOverflowError _) {
            throw createError.apply(QueryException.NESTING_MESSAGE);
        }
    }
}
