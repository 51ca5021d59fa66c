package io.spotline.benchmarks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.classic.SparkSession;

/** Runs SQL text. */
final class SqlScripts {
    private SqlScripts() {}

    /** Runs the statements of a local file, and writes the rows of the last one as CSV. */
    static void runScript(SparkSession spark, String scriptPath, String outputUri)
            throws IOException {
        String[] statements = Files.readString(Path.of(scriptPath)).strip().split(";\n");
        for (int index = 0; index < statements.length - 1; index++) {
            spark.sql(statements[index]);
        }
        Dataset<Row> rows = spark.sql(statements[statements.length - 1]);
        // A file cannot have two columns of one name.
        String[] names = new String[rows.columns().length];
        Arrays.setAll(names, index -> "c" + index);
        rows.toDF(names).write().csv(outputUri + "/result");
    }
}
