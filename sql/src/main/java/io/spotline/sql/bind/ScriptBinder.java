package io.spotline.sql.bind;

import io.spotline.api.OutputOptions.Compression;
import io.spotline.sql.parse.Script;
import io.spotline.sql.parse.Statement;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Output;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.runtime.Values;
import io.spotline.sql.table.TableFunctions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.calcite.sql.SqlNode;

/** Binds the statements of a script: views, and either one SELECT or any number of COPYs. */
public final class ScriptBinder {
    private final Context context;
    private final List<Output> outputs = new ArrayList<>();
    // A view finds the definitions that are current when it is referenced.
    private final TreeMap<String, Scope.NamedQuery> viewsByName =
            new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Scope scope = new Scope(null, List.of(), viewsByName);
    private boolean hasSelect;

    private ScriptBinder(Context context, Map<QueryText, Scope.NamedQuery> boundTables) {
        this.context = context;
        new TreeMap<>(context.queryText().tables())
                .forEach(
                        (name, table) -> {
                            if (scope.findQuery(name).isPresent()) {
                                throw new QueryException(
                                        "the table name \"%s\" occurs twice; names match in any case"
                                                .formatted(name));
                            }
                            if (!boundTables.containsKey(table)) {
                                boundTables.put(table, bindTable(name, table, boundTables));
                            }
                            viewsByName.put(name, Objects.requireNonNull(boundTables.get(table)));
                        });
    }

    /** Returns the outputs, whose plans are not optimized. */
    public static List<Output> bindScript(QueryText query, TableFunctions tableFunctions) {
        Script script = new Script(query.text(), "");
        ScriptBinder binder =
                new ScriptBinder(
                        new Context(script, query, tableFunctions, new NamedRelations()),
                        new IdentityHashMap<>());
        binder.bindStatements(script.getStatements());
        return binder.outputs;
    }

    private Scope.NamedQuery bindTable(
            String name, QueryText table, Map<QueryText, Scope.NamedQuery> boundTables) {
        Script script = new Script(table.text(), "table %s, ".formatted(name));
        List<Statement> statements = script.getStatements();
        List<Statement> views = statements.subList(0, Math.max(0, statements.size() - 1));
        if (statements.isEmpty()
                || !(statements.getLast() instanceof Statement.Select)
                || !views.stream().allMatch(Statement.CreateView.class::isInstance)) {
            throw new QueryException(
                    "the table \"%s\" must be one SELECT, after any views".formatted(name));
        }
        ScriptBinder binder =
                new ScriptBinder(
                        new Context(
                                script, table, context.tableFunctions(), context.namedRelations()),
                        boundTables);
        binder.bindStatements(views);
        return new Scope.NamedQuery(
                List.of(), statements.getLast().query(), binder.context, binder.scope);
    }

    private void bindStatements(List<Statement> statements) {
        for (Statement statement : statements) {
            try {
                context.runAt(statement.query(), () -> bindStatement(statement));
            } catch (StackOverflowError _) {
                throw context.createError(statement.query(), QueryException.NESTING_MESSAGE);
            }
        }
    }

    private void bindStatement(Statement statement) {
        if (statement instanceof Statement.CreateView view) {
            if (!view.replaces() && scope.findQuery(view.name()).isPresent()) {
                throw new QueryException("the view \"%s\" already exists".formatted(view.name()));
            }
            scope.findQuery(view.name()).ifPresent(context.namedRelations()::invalidateQuery);
            Scope viewScope = new Scope(null, List.of(), viewsByName, new TreeMap<>(viewsByName));
            viewsByName.put(
                    view.name(),
                    new Scope.NamedQuery(view.columnNames(), view.query(), context, viewScope));
        } else if (hasSelect || (statement instanceof Statement.Select && !outputs.isEmpty())) {
            throw new QueryException("a script has either one SELECT, or COPY statements");
        } else if (statement instanceof Statement.Copy copy) {
            addOutput(
                    copy.outputName().replaceFirst("\\.(parquet|csv|tsv|json)$", ""),
                    bindFormat(copy),
                    copy.query());
            Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
            boolean writesNames =
                    !(outputs.getLast().format() instanceof Output.Format.Csv csv)
                            || csv.hasHeader();
            for (Column column : outputs.getLast().columns()) {
                if (writesNames && !names.add(column.getName())) {
                    throw new QueryException(
                            "the column \"%s\" occurs twice; add an alias".formatted(column));
                }
            }
        } else {
            hasSelect = true;
            addOutput(Output.RESULT_NAME, new Output.Format.Result(), statement.query());
        }
    }

    private void addOutput(String name, Output.Format format, SqlNode query) {
        Plan plan = new QueryBinder(context, scope).bindQuery(query).projectResult();
        List<Column> columns = plan.getColumns();
        if (columns.stream().anyMatch(column -> column.type() == SqlType.Scalar.INTERVAL)) {
            throw new QueryException("an interval cannot be a result; add it to a date");
        }
        outputs.add(
                new Output(
                        name,
                        format,
                        plan,
                        columns,
                        message -> context.createError(query, message)));
    }

    private static Output.Format bindFormat(Statement.Copy copy) {
        Map<String, String> options = new HashMap<>(copy.options());
        if (!options.containsKey("format")
                && copy.outputName().matches("(?is).*\\.(csv|tsv|json)\\.\\w+")) {
            throw new QueryException(
                    "the output name has two extensions; write TO 'name' (FORMAT csv, COMPRESSION gzip) or the like");
        }
        String extension = copy.outputName().replaceFirst(".*\\.(csv|tsv|json)$|.+", "$1");
        String name =
                takeOption(options, "format", extension.isEmpty() ? "parquet" : extension)
                        .toLowerCase(Locale.ROOT);
        Output.Format format =
                switch (name) {
                    case "parquet" -> new Output.Format.Parquet();
                    case "json" -> new Output.Format.Json(takeCompression(options));
                    case "csv", "tsv" -> {
                        String separator =
                                takeOption(options, "delimiter", name.equals("csv") ? "," : "\t")
                                        .replace("\\t", "\t");
                        if (!separator.matches("[^\"\r\n]")) {
                            throw new QueryException(
                                    "DELIMITER must be one character, and no quote or line break");
                        }
                        yield new Output.Format.Csv(
                                separator,
                                Values.parseBoolean(takeOption(options, "header", "true")),
                                takeCompression(options));
                    }
                    default -> throw new QueryException("FORMAT must be parquet, csv, tsv or json");
                };
        if (!options.isEmpty()) {
            throw new QueryException(
                    "the options %s are unsupported for %s".formatted(options.keySet(), name));
        }
        return format;
    }

    private static String takeOption(
            Map<String, String> options, String name, String defaultValue) {
        return Objects.requireNonNullElse(options.remove(name), defaultValue);
    }

    private static Compression takeCompression(Map<String, String> options) {
        try {
            return Compression.valueOf(
                    takeOption(options, "compression", "none").toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException _) {
            throw new QueryException("COMPRESSION must be none, gzip, bgzf or zstd");
        }
    }
}
