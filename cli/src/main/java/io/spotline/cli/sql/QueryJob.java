package io.spotline.cli.sql;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.protocol.message.ResultColumn;
import io.spotline.protocol.message.SqlQuery;
import io.spotline.protocol.message.StageGraph;
import io.spotline.sql.CompiledScript;
import io.spotline.sql.bind.QueryText;
import io.spotline.sql.parse.SqlException;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.ResultEncoding;
import io.spotline.storage.input.Globs;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** A compiled script, with its jar in a temporary directory. */
public final class QueryJob implements Closeable {
    private final CompiledScript script;
    private final ObjectStore store;
    private final Path directory;

    /** {@code query} has a result format. */
    public QueryJob(SqlQuery query, ObjectStore store, Path workingDirectory) throws IOException {
        this.store = store;
        List<QueryText> views = new ArrayList<>();
        for (SqlQuery view : query.getViewsList()) {
            views.add(convertQuery(view, views));
        }
        ResultEncoding encoding =
                ResultEncoding.valueOf(query.getResultFormat().toUpperCase(Locale.ROOT));
        try {
            script =
                    CompiledScript.compileScript(
                            convertQuery(query, views),
                            new CompiledScript.Environment(store, workingDirectory, encoding));
        } catch (SqlException | QueryException exception) {
            throw new CommandException(ExitCode.REFUSED, exception);
        }
        directory = Files.createTempDirectory("spotline-sql-");
        Files.write(getJar(), script.getJar());
    }

    private static QueryText convertQuery(SqlQuery query, List<QueryText> earlierViews)
            throws CommandException {
        Map<String, QueryText> tables = new LinkedHashMap<>();
        for (Map.Entry<String, Integer> table : new TreeMap<>(query.getTablesMap()).entrySet()) {
            if (table.getValue() < 0 || table.getValue() >= earlierViews.size()) {
                throw new CommandException(
                        ExitCode.REFUSED,
                        "the table %s refers to views[%d], but only %d views precede its query"
                                .formatted(table.getKey(), table.getValue(), earlierViews.size()));
            }
            tables.put(table.getKey(), earlierViews.get(table.getValue()));
        }
        return new QueryText(
                query.getText(), query.getParametersMap(), query.getParameterTypesMap(), tables);
    }

    public Path getDirectory() {
        return directory;
    }

    public Path getJar() {
        return directory.resolve("query.jar");
    }

    public String getClassName() {
        return CompiledScript.JOB_CLASS_NAME;
    }

    /** Restricts the sources of {@code graph} to the files that the script was planned for. */
    public void addListings(StageGraph.Builder graph) {
        graph.addAllPlannedListings(script.getListings());
    }

    public boolean hasRelativePath() {
        return script.hasRelativePath();
    }

    /** Returns none if the script has COPY statements instead of a SELECT. */
    public List<ResultColumn> getResultColumns() {
        return script.getResultColumns().stream()
                .map(
                        column ->
                                ResultColumn.newBuilder()
                                        .setName(column.getName())
                                        .setType(column.type().toString())
                                        .build())
                .toList();
    }

    public String explainPlans() {
        return script.explainPlans();
    }

    /** Prints the rows in the job's output. */
    public void printResult(String outputUri, ResultFormat format) throws IOException {
        List<ByteSource> files = new ArrayList<>();
        for (ObjectInfo part :
                Globs.expandGlob(
                        store,
                        StorageUris.escapeGlob(outputUri) + "/" + CompiledScript.RESULT_NAME)) {
            files.add(
                    new ByteSource() {
                        @Override
                        public InputStream openStream() throws IOException {
                            return store.openObject(part, 0);
                        }
                    });
        }
        RowPrinter.printRows(getResultColumns(), ByteSource.concat(files), format, System.out);
    }

    @Override
    public void close() throws IOException {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
