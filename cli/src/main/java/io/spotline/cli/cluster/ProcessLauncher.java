package io.spotline.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Starts each kind of process of a local cluster with its command line and environment. */
final class ProcessLauncher {
    private final ClusterDescriptor descriptor;
    private final ClusterDisks disks;
    private final ProcessTable processes;

    ProcessLauncher(ClusterDescriptor descriptor, ClusterDisks disks, ProcessTable processes) {
        this.descriptor = descriptor;
        this.disks = disks;
        this.processes = processes;
    }

    void startStore() throws IOException {
        ClusterDescriptor.LocalStore store = descriptor.localStore();
        if (store == null) {
            throw new IllegalStateException("the cluster uses the store " + descriptor.storeUri());
        }
        startProcess(
                LocalCluster.STORE_NAME,
                List.of(
                        "store",
                        "--port=" + store.port(),
                        "--bucket=" + LocalCluster.BUCKET_NAME,
                        "--request-log="
                                + processes.getLogDirectory().resolve("store-requests.log")),
                descriptor.storeArguments(),
                List.of());
    }

    void startCoordinator(int coordinatorIndex) throws IOException {
        startProcess(
                LocalCluster.getCoordinatorName(coordinatorIndex),
                List.of(
                        "coordinator",
                        "--address=" + descriptor.coordinatorAddresses().get(coordinatorIndex),
                        "--coordinators=" + descriptor.formatCoordinatorAddresses(),
                        "--credentials=" + descriptor.credentialsDirectory(),
                        "--store=" + descriptor.storeUri()),
                descriptor.coordinatorArguments(),
                List.of());
    }

    /** A driver knows a worker by its {@code name}. */
    void startWorker(String name, String pool, int slot, boolean hasDriver) throws IOException {
        List<String> arguments =
                new ArrayList<>(
                        List.of(
                                "worker",
                                "--coordinators=" + descriptor.formatCoordinatorAddresses(),
                                "--credentials=" + descriptor.credentialsDirectory(),
                                "--pool=" + pool));
        if (hasDriver) {
            arguments.add("--machine-id=" + name);
        }
        startProcess(
                name,
                arguments,
                WorkerPorts.assignPort(descriptor.workerArguments(), slot),
                descriptor.workerJvmOptions());
    }

    void startAutoscaler(Path clusterDirectory, int maxOnDemandCount) throws IOException {
        processes.startProcess(
                LocalCluster.AUTOSCALER_NAME,
                List.of(
                        Installation.getLauncher().toString(),
                        "cluster",
                        "autoscale",
                        "--cluster=" + clusterDirectory,
                        "--max-on-demand=" + maxOnDemandCount),
                Map.of());
    }

    private void startProcess(
            String name, List<String> arguments, List<String> options, List<String> jvmOptions)
            throws IOException {
        List<String> command = new ArrayList<>(List.of(Installation.getLauncher().toString()));
        command.addAll(arguments);
        command.add("--data-directory=" + disks.getDiskDirectory(name));
        command.addAll(options);
        Map<String, String> environment = descriptor.createEnvironment();
        environment.put("TMPDIR", disks.getTemporaryDirectory().toString());
        environment.put("SPOTLINE_JVM_OPTIONS", String.join(" ", jvmOptions));
        processes.startProcess(name, command, environment);
    }
}
