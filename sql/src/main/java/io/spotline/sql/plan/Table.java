package io.spotline.sql.plan;

import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;

/** Files with the schema and statistics that they had when the query was planned. */
public record Table(String glob, Format format, List<StoredColumn> columns, double rowCount) {
    public sealed interface Format {
        record Parquet() implements Format {}

        /** Without a header, the last column must be read, which gives their number. */
        record Csv(
                String separator,
                boolean hasHeader,
                String nullMarker,
                boolean skipsEmptyRows,
                boolean mayLackQuoting)
                implements Format {}

        /**
         * Has one column, the record that a method of the runtime reads.
         *
         * @param arguments the method's arguments after the pipeline, the glob and the regions
         * @param indexedContigs the contigs that every file has an index for
         */
        record Sequencing(String methodName, List<Object> arguments, Set<String> indexedContigs)
                implements Format {}
    }

    /**
     * A column as the format reads it.
     *
     * @param distinctCount an estimate, if the files allow one
     * @param min an estimate for the values in generated code, if those are integers
     * @param magnitude a certain bound of their absolute values
     */
    public record StoredColumn(
            String name,
            SqlType type,
            boolean isNullable,
            OptionalDouble distinctCount,
            OptionalDouble min,
            OptionalDouble max,
            OptionalDouble magnitude) {
        public StoredColumn(String name, SqlType type, boolean isNullable) {
            this(
                    name,
                    type,
                    isNullable,
                    OptionalDouble.empty(),
                    OptionalDouble.empty(),
                    OptionalDouble.empty(),
                    OptionalDouble.empty());
        }
    }

    /** Returns the stored column of a {@link Plan.Scan}'s {@code column}. */
    public StoredColumn getColumn(Column column) {
        return columns.stream()
                .filter(stored -> stored.name.equals(column.getName()))
                .findFirst()
                .orElseThrow();
    }
}
