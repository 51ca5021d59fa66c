package io.spotline.benchmarks;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.StringJoiner;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.classic.SparkSession;

/**
 * Prints STARTED once all executors have registered, then runs one job per line of standard input.
 * A line has the tab-separated fields workload, input URI, output URI and a parameter: the
 * checkpoint URI or nothing for {@code nightly}, otherwise the row count. The input of {@code sql}
 * is a script. Each job prints STAGE lines, FINISHED when its output is committed, and RESULT with
 * its metrics and digests as JSON.
 */
public final class BenchmarkDriver {
    private BenchmarkDriver() {}

    public static void main(String[] arguments) {
        try {
            SparkSession spark =
                    SparkSession.builder()
                            .appName("benchmark")
                            .config("spark.sql.catalog.genomics", GenomicsCatalog.class.getName())
                            .getOrCreate();
            System.out.println("STARTED");
            BufferedReader commands =
                    new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
            for (String line = commands.readLine(); line != null; line = commands.readLine()) {
                String[] fields = line.split("\t", -1);
                runJob(spark, fields[0], fields[1], fields[2], fields[3]);
            }
            System.exit(0);
        } catch (Exception exception) {
            exception.printStackTrace();
            System.exit(1);
        }
    }

    private static void runJob(
            SparkSession spark,
            String workload,
            String inputUri,
            String outputUri,
            String parameter)
            throws Exception {
        MetricsListener listener = new MetricsListener();
        spark.sparkContext().addSparkListener(listener);
        if (workload.equals("nightly")) {
            new NightlyPipeline(spark, inputUri, outputUri, parameter.isEmpty() ? null : parameter)
                    .runStages();
        } else if (workload.equals("sql")) {
            SqlScripts.runScript(spark, inputUri, outputUri);
        } else {
            new SuiteJobs(spark, inputUri, outputUri)
                    .runWorkload(workload, Long.parseLong(parameter));
        }
        System.out.println("FINISHED");
        spark.sparkContext().listenerBus().waitUntilEmpty();
        spark.sparkContext().removeSparkListener(listener);
        System.out.printf(
                "RESULT {\"metrics\": %s, \"digests\": %s}%n",
                listener.formatJson(), digestOutputs(spark, new Path(outputUri)));
        // Lets Spark's cleaner delete the job's shuffle files before the next job.
        System.gc();
    }

    private static String digestOutputs(SparkSession spark, Path outputPath)
            throws IOException, NoSuchAlgorithmException {
        FileSystem fileSystem =
                outputPath.getFileSystem(spark.sparkContext().hadoopConfiguration());
        StringJoiner json = new StringJoiner(", ", "{", "}");
        for (FileStatus output : fileSystem.listStatus(outputPath)) {
            FileStatus[] parts = fileSystem.globStatus(new Path(output.getPath(), "part-*"));
            Arrays.sort(parts);
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            for (FileStatus part : parts) {
                try (InputStream stream = fileSystem.open(part.getPath())) {
                    stream.transferTo(
                            new DigestOutputStream(OutputStream.nullOutputStream(), digest));
                }
            }
            json.add(
                    "\"%s\": \"%s\""
                            .formatted(
                                    output.getPath().getName(),
                                    HexFormat.of().formatHex(digest.digest())));
        }
        return json.toString();
    }
}
