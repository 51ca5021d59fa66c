import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;

/** Runs each line of standard input as a DuckDB statement, and prints its wall time in seconds. */
final class RunStatements {
    private RunStatements() {}

    public static void main(String[] arguments) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
            for (String line = IO.readln(); line != null; line = IO.readln()) {
                long startNanos = System.nanoTime();
                try (Statement statement = connection.createStatement()) {
                    statement.execute(line);
                }
                IO.println((System.nanoTime() - startNanos) / 1e9);
            }
        }
    }
}
