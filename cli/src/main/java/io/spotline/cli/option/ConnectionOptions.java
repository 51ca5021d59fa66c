package io.spotline.cli.option;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.security.ClientCredentials;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Selects the cluster that a client command talks to: a remote one, or else the local one. */
public final class ConnectionOptions {
    @Mixin private ClusterDirectoryOption clusterOption = new ClusterDirectoryOption();

    @Option(
            names = "--coordinators",
            paramLabel = "HOST:PORT,...",
            description = "The coordinators of a remote cluster. Default: $SPOTLINE_COORDINATORS.")
    private @Nullable String coordinators;

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "The remote cluster's credentials. Default: $SPOTLINE_CREDENTIALS.")
    private @Nullable String credentials;

    @Option(
            names = "--api-timeout",
            paramLabel = "DURATION",
            description = "How long to retry while no coordinator leads. Default: 60s.")
    private Duration retryTimeout = Duration.ofSeconds(60);

    public ApiClient createClient() throws IOException {
        return isRemote()
                ? new ApiClient(
                        getRemoteAddresses(),
                        ClientCredentials.loadDirectory(getRemoteCredentialsDirectory()),
                        retryTimeout)
                : attachRunningCluster().createClient(retryTimeout);
    }

    /** Returns a store in which {@code s3://} URIs mean what they mean to the cluster. */
    public ObjectStore createStore() throws IOException {
        return isRemote() ? ObjectStores.createDefault() : clusterOption.createStore();
    }

    /**
     * Refuses {@code destinationUri} if it conflicts with the output URI of an unfinished job. The
     * store can be used without a leader, so nothing is refused while none answers.
     *
     * @param conflictsWithOutput receives the destination and an output, without symbolic links
     */
    public void checkNotReserved(
            String destinationUri, BiPredicate<String, String> conflictsWithOutput)
            throws IOException, InterruptedException {
        List<JobReport> jobs;
        try (ApiClient client = tryCreateClient()) {
            jobs = client == null ? List.of() : client.findUnfinishedJobs();
        }
        for (JobReport job : jobs) {
            if (conflictsWithOutput.test(
                    StorageUris.resolveLinks(destinationUri),
                    StorageUris.resolveLinks(job.getOutputUri()))) {
                throw new CommandException(
                        ExitCode.REFUSED,
                        "destination=%s overlaps %s, the output of the unfinished job %s"
                                .formatted(destinationUri, job.getOutputUri(), job.getJobId()));
            }
        }
    }

    /** Like {@link #checkNotReserved}, for the cluster's own directories in its store. */
    public void checkOutsideClusterData(String destinationUri)
            throws IOException, InterruptedException {
        try (ApiClient client = tryCreateClient()) {
            String storeUri = client == null ? null : client.findStoreUri().orElse(null);
            if (storeUri != null && new StoreLayout(storeUri).overlapsUri(destinationUri)) {
                throw new CommandException(
                        ExitCode.REFUSED,
                        "destination=%s overlaps the cluster's own data in %s"
                                .formatted(destinationUri, storeUri));
            }
        }
    }

    private @Nullable ApiClient tryCreateClient() {
        try {
            return createClient();
        } catch (IOException | IllegalArgumentException _) {
            // The cluster is absent or stopped, or this user has only the store's credentials.
            return null;
        }
    }

    public boolean isRemote() {
        if (coordinators != null && clusterOption.isExplicit()) {
            throw new IllegalArgumentException("--cluster and --coordinators exclude each other");
        }
        return !clusterOption.isExplicit() && !getCoordinators().isEmpty();
    }

    /** Returns whether an option or a variable names a cluster, or the default one is running. */
    public boolean hasCluster() throws IOException {
        Path directory = clusterOption.getDirectory();
        return isRemote()
                || clusterOption.isExplicit()
                || (LocalCluster.isClusterDirectory(directory)
                        && !LocalCluster.attachCluster(directory)
                                .getProcesses()
                                .listRunningNames()
                                .isEmpty());
    }

    public LocalCluster attachRunningCluster() throws IOException {
        LocalCluster cluster = LocalCluster.attachCluster(clusterOption.getDirectory());
        if (cluster.getProcesses().listRunningNames().isEmpty()) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "the cluster in %s is stopped; start it with 'spotline cluster up'"
                            .formatted(cluster.getDirectory()));
        }
        return cluster;
    }

    public List<CoordinatorAddress> getRemoteAddresses() {
        return CoordinatorAddress.parseAddresses(getCoordinators());
    }

    public Path getRemoteCredentialsDirectory() {
        String directory = getValue(credentials, "SPOTLINE_CREDENTIALS");
        if (directory.isEmpty()) {
            throw new IllegalArgumentException("--coordinators requires --credentials");
        }
        return Path.of(directory);
    }

    private String getCoordinators() {
        return getValue(coordinators, "SPOTLINE_COORDINATORS");
    }

    private static String getValue(@Nullable String optionValue, String variableName) {
        return optionValue != null ? optionValue : System.getenv().getOrDefault(variableName, "");
    }
}
