package io.spotline.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.sql.CompiledScript;
import io.spotline.sql.bind.QueryText;
import io.spotline.sql.parse.SqlException;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.ResultEncoding;
import io.spotline.storage.input.Globs;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A compiled script, with its jar in a temporary directory. */
public final class QueryJob implements Closeable {
    // A table's columns are aligned within this many rows.
    private static final int BATCH_ROW_COUNT = 10_000;

    private final CompiledScript script;
    private final ObjectStore store;
    private final Path directory;

    public QueryJob(String text, Map<String, String> parameters, ObjectStore store)
            throws IOException {
        this.store = store;
        try {
            script =
                    CompiledScript.compileScript(
                            new QueryText(text, parameters),
                            new CompiledScript.Environment(
                                    store, Path.of(""), ResultEncoding.JSON));
        } catch (SqlException | QueryException exception) {
            throw new CommandException(ExitCode.REFUSED, String.valueOf(exception.getMessage()));
        }
        directory = Files.createTempDirectory("spotline-sql-");
        Files.write(getJar(), script.getJar());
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

    /** Returns whether the script has a SELECT, rather than COPY statements. */
    public boolean hasResult() {
        return !script.getResultColumns().isEmpty();
    }

    public String explainPlans() {
        return script.explainPlans();
    }

    /** Stops early if standard output is closed. */
    public void printResult(String outputUri, ResultFormat format) throws IOException {
        List<String> names = script.getResultColumns().stream().map(Column::getName).toList();
        List<List<JsonElement>> rows = new ArrayList<>();
        boolean isFirstBatch = true;
        for (ObjectInfo part :
                Globs.expandGlob(
                        store,
                        StorageUris.escapeGlob(outputUri) + "/" + CompiledScript.RESULT_NAME)) {
            try (var lines =
                    new BufferedReader(new InputStreamReader(store.openObject(part, 0), UTF_8))) {
                for (String line; (line = lines.readLine()) != null; ) {
                    rows.add(JsonParser.parseString(line).getAsJsonArray().asList());
                    if (rows.size() == BATCH_ROW_COUNT) {
                        System.out.print(format.formatRows(names, rows, isFirstBatch));
                        if (System.out.checkError()) {
                            return;
                        }
                        rows.clear();
                        isFirstBatch = false;
                    }
                }
            }
        }
        System.out.print(format.formatRows(names, rows, isFirstBatch));
    }

    @Override
    public void close() throws IOException {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
