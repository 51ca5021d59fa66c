package io.spotline.sql.bind;

import io.spotline.api.Command;
import io.spotline.api.PythonFunction;
import io.spotline.sql.function.Casts;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.table.TableArguments;
import io.spotline.sql.table.TableFunctions;
import java.time.Duration;
import java.util.List;

/** Binds {@code map_batches}, whose {@code arguments} follow its input. */
record BatchFunctionBinder(TableArguments arguments, TableFunctions tables) {
    static final String FUNCTION_NAME = "map_batches";

    Relation bindCall(Relation input) {
        arguments.checkShape(
                1,
                "a table and a function",
                "schema",
                "python",
                "environment",
                "side_files",
                "batch_rows",
                "cores",
                "memory_bytes",
                "timeout_seconds",
                "deterministic",
                "traced");
        Plan rows = input.removeHiddenFields().projectResult();
        if (!rows.findFreeColumns().isEmpty()) {
            throw new QueryException("the input of map_batches cannot use an enclosing query");
        }
        String schema =
                arguments
                        .findText("schema")
                        .orElseThrow(
                                () ->
                                        new QueryException(
                                                "map_batches needs the columns of its result, as in schema => 'name VARCHAR, score DOUBLE'"));
        List<Column> columns =
                SchemaParser.parseSchema(schema).stream()
                        .map(field -> new Column(field.name(), field.type().toExternal()))
                        .toList();
        Plan call =
                new Plan.MapBatches(
                        rows,
                        rows.getColumns().stream().map(BatchFunctionBinder::passColumn).toList(),
                        createFunction(),
                        columns);
        List<Field> fields =
                columns.stream()
                        .map(column -> new Field(column.getName(), Casts.fromExternal(column)))
                        .toList();
        return new Relation(call, fields).projectFields("", List.of());
    }

    private static Assignment passColumn(Column column) {
        if (column.type() == SqlType.Scalar.INTERVAL) {
            throw new QueryException("an interval cannot be an input of map_batches");
        }
        return new Assignment(
                new Column(column.getName(), column.type().toExternal()), Casts.toExternal(column));
    }

    private PythonFunction createFunction() {
        try {
            return new PythonFunction(
                    (String)
                            arguments.evaluateArgument(
                                    arguments.positional().getFirst(), SqlType.Scalar.VARCHAR),
                    createInterpreter(),
                    (int) getNumber("batch_rows", Integer.MAX_VALUE, Integer.MAX_VALUE));
        } catch (IllegalArgumentException exception) {
            throw new QueryException(String.valueOf(exception.getMessage()));
        }
    }

    private Command createInterpreter() {
        return new Command(
                List.of(arguments.findText("python").orElse("python3")),
                arguments.findText("side_files").stream()
                        .flatMap(String::lines)
                        .map(tables::resolveGlob)
                        .toList(),
                Command.DEFAULT_BATCH_BYTES,
                (int) getNumber("cores", 1, Integer.MAX_VALUE),
                getNumber("memory_bytes", 0, Long.MAX_VALUE),
                Duration.ofSeconds(getNumber("timeout_seconds", 0, Integer.MAX_VALUE)),
                List.of(),
                arguments.getFlag("traced", true),
                arguments.getFlag("deterministic", true),
                arguments.findText("environment").map(tables::resolveUri).orElse(""));
    }

    private long getNumber(String name, long defaultValue, long maxValue) {
        if (!arguments.options().containsKey(name)) {
            return defaultValue;
        }
        long value =
                (Long)
                        arguments.evaluateArgument(
                                arguments.options().get(name), SqlType.Scalar.BIGINT);
        if (value < 1 || value > maxValue) {
            throw new QueryException(
                    "%s=%d is not between 1 and %d".formatted(name, value, maxValue));
        }
        return value;
    }
}
