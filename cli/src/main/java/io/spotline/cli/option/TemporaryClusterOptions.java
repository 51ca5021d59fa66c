package io.spotline.cli.option;

import io.spotline.cli.cluster.ClusterConfig;
import io.spotline.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a temporary cluster keeps its files. */
public final class TemporaryClusterOptions {
    @Option(
            names = "--work-directory",
            paramLabel = "DIR",
            description = "Where the temporary cluster keeps its disks. Default: $TMPDIR or /tmp.")
    private Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--keep-logs",
            paramLabel = "DIR",
            description = "Copies the process logs, store request log and fault log there.")
    private @Nullable Path logDirectory;

    /** Returns a cluster whose processes have not been started. */
    public LocalCluster createCluster(ClusterConfig config) throws IOException {
        LocalCluster cluster = LocalCluster.createTemporaryCluster(workDirectory, config);
        cluster.separateCoordinatorDisks();
        cluster.keepLogs(logDirectory);
        return cluster;
    }
}
