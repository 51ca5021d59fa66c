package io.spotline.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParseException;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.FreePorts;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.s3.S3Config;
import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}: all that is needed to reach a local cluster and to start any
 * of its processes. Only its owner can read the file.
 */
record ClusterDescriptor(
        int version,
        List<CoordinatorAddress> coordinatorAddresses,
        List<Integer> localCoordinatorIndexes,
        String credentialsDirectory,
        String storeUri,
        @Nullable LocalStore localStore,
        List<String> storeArguments,
        List<String> coordinatorArguments,
        List<String> workerArguments,
        List<String> workerJvmOptions,
        Map<String, String> environment) {
    static final String FILE_NAME = "cluster.json";

    private static final int VERSION = 1;
    private static final int MAX_PORT = 65_535;
    private static final String LOOPBACK_HOST = "127.0.0.1";
    private static final Gson GSON = new GsonBuilder().setPrettyPrinting().create();

    /** The {@code spotline store} process of a cluster. */
    record LocalStore(int port, S3Config.AccessKey accessKey) {
        URI getEndpoint() {
            return URI.create("http://" + LOOPBACK_HOST + ":" + port);
        }
    }

    /** Keeps the addresses and keys of {@code previous}, to which the data on disk refers. */
    static ClusterDescriptor createDescriptor(
            Path directory, ClusterConfig config, @Nullable ClusterDescriptor previous)
            throws IOException {
        ClusterConfig.RemoteGroup remoteGroup = config.remoteGroup;
        List<CoordinatorAddress> addresses = new ArrayList<>();
        String storeUri = Objects.requireNonNullElse(config.storeUri, "");
        LocalStore localStore = null;
        if (remoteGroup != null) {
            addresses.addAll(remoteGroup.addresses());
        } else {
            int portCount = config.coordinatorCount * CoordinatorAddress.PORT_COUNT;
            int firstPort = chooseFirstPort(directory, config, portCount + 1, previous);
            int storePort = firstPort + portCount;
            for (int port = firstPort; port < storePort; port += CoordinatorAddress.PORT_COUNT) {
                addresses.add(new CoordinatorAddress(LOOPBACK_HOST, port));
            }
            if (config.usesDirectoryStore) {
                storeUri = StorageUris.formatFileUri(directory.resolve("store"));
            } else if (storeUri.isEmpty()) {
                storeUri = "s3://" + LocalCluster.BUCKET_NAME + "/cluster";
                var accessKey = new S3Config.AccessKey("spotline", UUID.randomUUID().toString());
                localStore = new LocalStore(storePort, accessKey);
            }
        }
        if (previous != null) {
            previous.checkCompatible(directory, addresses.size(), storeUri);
            addresses = previous.coordinatorAddresses();
            localStore = previous.localStore();
        }
        List<CoordinatorAddress> group = addresses;
        return new ClusterDescriptor(
                VERSION,
                group,
                IntStream.range(0, group.size())
                        .filter(
                                index ->
                                        remoteGroup == null
                                                || group.get(index)
                                                        .equals(remoteGroup.localAddress()))
                        .boxed()
                        .toList(),
                (remoteGroup == null
                                ? directory.resolve("credentials")
                                : remoteGroup.credentialsDirectory().toAbsolutePath())
                        .toString(),
                storeUri,
                localStore,
                List.copyOf(config.storeArguments),
                List.copyOf(config.coordinatorArguments),
                List.copyOf(config.workerArguments),
                List.copyOf(config.workerJvmOptions),
                new TreeMap<>(config.environment));
    }

    private static int chooseFirstPort(
            Path directory,
            ClusterConfig config,
            int portCount,
            @Nullable ClusterDescriptor previous)
            throws IOException {
        Integer requestedPort = config.firstPort;
        if (previous != null) {
            int previousPort = previous.coordinatorAddresses.getFirst().port();
            if (requestedPort != null && requestedPort != previousPort) {
                throw new IllegalArgumentException(
                        ("the cluster in %s has --port=%d; keep it, or delete the cluster with"
                                        + " 'spotline cluster down --delete'")
                                .formatted(directory, previousPort));
            }
            checkUnused(
                    previousPort,
                    previous.coordinatorAddresses.size() * CoordinatorAddress.PORT_COUNT
                            + (previous.localStore == null ? 0 : 1));
            return previousPort;
        }
        if (requestedPort == null) {
            return FreePorts.findPorts(portCount);
        }
        int maxFirstPort = MAX_PORT + 1 - portCount;
        if (requestedPort < 1 || requestedPort > maxFirstPort) {
            throw new IllegalArgumentException(
                    "--port=%d must be from 1 to %d".formatted(requestedPort, maxFirstPort));
        }
        checkUnused(requestedPort, portCount);
        return requestedPort;
    }

    private static void checkUnused(int firstPort, int portCount) throws IOException {
        try {
            FreePorts.checkUnused(firstPort, portCount);
        } catch (BindException e) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "--port=%d needs the ports %d to %d, but %s"
                            .formatted(
                                    firstPort,
                                    firstPort,
                                    firstPort + portCount - 1,
                                    e.getMessage()));
        }
    }

    /** Returns false for a copy of {@code directory} in which no cluster has been started. */
    boolean wasWrittenIn(Path directory) {
        return Path.of(credentialsDirectory).startsWith(directory);
    }

    /** Returns whether a process accepts connections on the port of a coordinator or the store. */
    boolean hasListener() throws IOException {
        List<Integer> ports = new ArrayList<>();
        coordinatorAddresses.forEach(address -> ports.add(address.port()));
        if (localStore != null) {
            ports.add(localStore.port());
        }
        for (int port : ports) {
            try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
                return true;
            } catch (ConnectException _) {
                // Nothing listens on this port.
            }
        }
        return false;
    }

    static void initializeParser() {
        var _ = GSON.fromJson("{}", ClusterDescriptor.class);
    }

    static ClusterDescriptor readDescriptor(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        ClusterDescriptor descriptor;
        try {
            descriptor = GSON.fromJson(Files.readString(file), ClusterDescriptor.class);
        } catch (JsonParseException e) {
            throw new IOException(file + " is malformed", e);
        }
        if (descriptor == null || descriptor.version() != VERSION) {
            throw new IOException(
                    file + " does not have version " + VERSION + "; use the release that wrote it");
        }
        // 'cluster down' deletes files beside it, so another program's file must not pass.
        if (descriptor.coordinatorAddresses() == null
                || descriptor.credentialsDirectory() == null) {
            throw new IOException(file + " does not describe a Spotline cluster");
        }
        return descriptor;
    }

    void writeDescriptor(Path directory) throws IOException {
        LocalFiles.replaceFile(directory.resolve(FILE_NAME), GSON.toJson(this).getBytes(UTF_8));
    }

    String formatCoordinatorAddresses() {
        return coordinatorAddresses.stream()
                .map(CoordinatorAddress::toString)
                .collect(Collectors.joining(","));
    }

    /** Returns the variables of all processes; an empty value unsets a variable. */
    Map<String, String> createEnvironment() {
        Map<String, String> variables = new TreeMap<>(environment);
        variables.put("JAVA_HOME", System.getProperty("java.home"));
        if (localStore != null) {
            variables.put("AWS_ENDPOINT_URL", localStore.getEndpoint().toString());
            variables.put("AWS_ENDPOINT_URL_S3", localStore.getEndpoint().toString());
            variables.put("AWS_ACCESS_KEY_ID", localStore.accessKey().id());
            variables.put("AWS_SECRET_ACCESS_KEY", localStore.accessKey().secret());
            variables.put("SPOTLINE_S3_SHARDS", "");
            variables.put("AWS_SESSION_TOKEN", "");
            variables.put("AWS_PROFILE", "");
            variables.put("AWS_REGION", "us-east-1");
            variables.put("AWS_EC2_METADATA_DISABLED", "true");
        }
        return variables;
    }

    private void checkCompatible(Path directory, int coordinatorCount, String newStoreUri) {
        if (coordinatorCount != coordinatorAddresses.size() || !newStoreUri.equals(storeUri)) {
            throw new IllegalArgumentException(
                    ("the cluster in %s has %d coordinators and the store %s; keep both, or delete"
                                    + " it with 'spotline cluster down --delete'")
                            .formatted(directory, coordinatorAddresses.size(), storeUri));
        }
    }
}
