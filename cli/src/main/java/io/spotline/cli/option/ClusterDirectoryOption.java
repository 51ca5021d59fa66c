package io.spotline.cli.option;

import io.spotline.cli.cluster.LocalCluster;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.s3.S3Config;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects a local cluster. */
public final class ClusterDirectoryOption {
    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            description =
                    "The local cluster's state directory. Default: $SPOTLINE_CLUSTER, else"
                            + " ~/.spotline/cluster.")
    private @Nullable Path directory;

    public Path getDirectory() {
        if (directory != null) {
            return directory;
        }
        String variable = System.getenv().getOrDefault("SPOTLINE_CLUSTER", "");
        String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
        return variable.isEmpty() ? Path.of(home, ".spotline", "cluster") : Path.of(variable);
    }

    boolean isExplicit() {
        return directory != null;
    }

    /** Returns a client of the local cluster's S3 endpoint if it has one, else a standard one. */
    ObjectStore createStore() throws IOException {
        if (!isExplicit() && !LocalCluster.isClusterDirectory(getDirectory())) {
            return ObjectStores.createDefault();
        }
        LocalCluster cluster = LocalCluster.attachCluster(getDirectory());
        S3Config config = cluster.getS3Config();
        if (!config.equals(S3Config.createDefault()) && cluster.isShadowed()) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "the cluster in %s is stopped, and another process uses its ports"
                            .formatted(cluster.getDirectory()));
        }
        return ObjectStores.createStore(config);
    }
}
