package io.spotline.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.Gson;
import com.google.gson.reflect.TypeToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs queries in Debian's PostgreSQL. Its single-user mode needs no socket and no server. */
record PostgresqlRunner(Path programDirectory) {
    /**
     * @param type of the first column, or null without rows
     * @param rows a JSON array per row
     * @param error the SQLSTATE and the message, or null
     */
    record Result(String query, String type, List<String> rows, String error) {}

    private static final Path INSTALLATIONS = Path.of("/usr/lib/postgresql");
    private static final String FUNCTION =
            """
            CREATE FUNCTION run_query(query text) RETURNS json LANGUAGE plpgsql AS $$
            DECLARE first_type text; lines json;
            BEGIN
              EXECUTE 'SELECT min(pg_typeof(c)::text) FROM (' || query || ') result(c)' INTO first_type;
              EXECUTE 'SELECT json_agg((SELECT json_agg(value)::text FROM json_each(to_json(result)))) FROM ('
                || query || ') result' INTO lines;
              RETURN json_build_object('query', query, 'type', first_type, 'rows', coalesce(lines, '[]'));
            EXCEPTION WHEN OTHERS THEN
              RETURN json_build_object('query', query, 'error', SQLSTATE || ' ' || SQLERRM);
            END $$""";

    static Optional<PostgresqlRunner> findInstallation() throws IOException {
        try (Stream<Path> versions =
                Files.isDirectory(INSTALLATIONS) ? Files.list(INSTALLATIONS) : Stream.empty()) {
            return versions.map(version -> version.resolve("bin"))
                    .filter(directory -> Files.isExecutable(directory.resolve("initdb")))
                    .sorted()
                    .findFirst()
                    .map(PostgresqlRunner::new);
        }
    }

    /** Runs {@code queries} after the script {@code setup}, in the empty {@code directory}. */
    List<Result> runQueries(Path directory, String setup, List<String> queries) throws Exception {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
        runProgram(directory, "", "initdb", "--no-sync", "--locale=C.UTF-8", "data");
        String script =
                """
                %s; %s; CREATE TABLE results AS SELECT lo_from_bytea(0, convert_to(json_agg(run_query(query))::text, 'UTF8')) AS id
                FROM json_array_elements_text($queries$%s$queries$) query; SELECT lo_export(id, 'results') FROM results"""
                        .formatted(setup, FUNCTION, new Gson().toJson(queries));
        runProgram(
                directory,
                // A line break ends the command.
                script.replace('\n', ' '),
                "postgres",
                "--single",
                "-F",
                "-Ddata",
                "--shared_buffers=16MB",
                "--timezone=UTC",
                "--jit=off",
                "postgres");
        Path results = directory.resolve("data/results");
        assertThat(results).as("%.2000s", Files.readString(directory.resolve("log"))).exists();
        return new Gson().fromJson(Files.readString(results), new TypeToken<List<Result>>() {});
    }

    private void runProgram(Path directory, String input, String name, String... arguments)
            throws Exception {
        List<String> command = new ArrayList<>();
        if (System.getProperty("user.name").equals("root")) {
            // PostgreSQL's programs must run as an unprivileged user.
            command.addAll(List.of("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"));
        }
        command.add(programDirectory.resolve(name).toString());
        command.addAll(List.of(arguments));
        Path log = directory.resolve("log");
        Process process =
                new ProcessBuilder(command)
                        .directory(directory.toFile())
                        .redirectInput(
                                Files.writeString(directory.resolve("input"), input).toFile())
                        .redirectErrorStream(true)
                        .redirectOutput(log.toFile())
                        .start();
        try {
            assertThat(process.waitFor(5, TimeUnit.MINUTES) && process.exitValue() == 0)
                    .as("%s succeeds; its output is %.2000s", name, Files.readString(log))
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }
    }
}
