package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.display.Formats;
import io.spotline.cli.display.Table;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ConnectionOptions;
import io.spotline.cli.option.OutputOptions;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.ClusterStatus;
import io.spotline.protocol.message.CoordinatorStatus;
import io.spotline.protocol.message.PoolStatus;
import io.spotline.protocol.message.RefusedProcess;
import io.spotline.protocol.message.WorkerStatus;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "status",
        description = "Shows the store, the coordinators, the workers and their releases.")
final class ClusterStatusCommand implements Callable<Integer> {
    @Mixin private OutputOptions output = new OutputOptions();
    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (ApiClient client = connection.createClient()) {
            ClusterStatus status = client.getClusterStatus();
            String store =
                    "store %s is %s%n%d workers are up; the jobs can use %d%n"
                            .formatted(
                                    status.getStoreUri(),
                                    status.getStoreReachable() ? "reachable" : "unreachable",
                                    status.getWorkersCount(),
                                    status.getUsableWorkerCount());
            output.printResult(
                    status,
                    String.join(
                            "\n",
                            store + formatReleases(status),
                            formatCoordinators(status),
                            formatPools(status) + formatWorkers(status) + formatRefusals(status)));
        }
        return ExitCode.SUCCESS.getNumber();
    }

    private static String formatReleases(ClusterStatus status) {
        return Formats.sanitizeText(
                        (Releases.isCompatible(status.getRelease())
                                ? "the leader has release %s (protocol version %d); this client has %s"
                                        .formatted(
                                                status.getRelease().getName(),
                                                status.getRelease().getProtocolVersion(),
                                                Releases.CURRENT.getName())
                                : "warning: "
                                        + Releases.formatMismatch(
                                                "the leader", status.getRelease(), "this client")))
                + "\n";
    }

    private static String formatRefusals(ClusterStatus status) {
        if (status.getRefusedProcessesCount() == 0) {
            return "";
        }
        Table table = new Table().addRow("REFUSED", "ADDRESS", "RELEASE", "PROTOCOL VERSION");
        for (RefusedProcess process : status.getRefusedProcessesList()) {
            table.addRow(
                    process.getRole(),
                    process.getAddress(),
                    process.getRelease().getName(),
                    process.getRelease().getProtocolVersion());
        }
        return "\nthese processes get no work until they run the leader's release:\n"
                + table.formatTable();
    }

    private static String formatCoordinators(ClusterStatus status) {
        Table table = new Table().addRow("COORDINATOR", "ADDRESS", "RELEASE", "ROLE");
        for (CoordinatorStatus member : status.getCoordinatorsList()) {
            table.addRow(
                    member.getCoordinatorId(),
                    member.getApiAddress(),
                    member.hasRelease() ? member.getRelease().getName() : "-",
                    member.getRole());
        }
        return table.formatTable();
    }

    private static String formatPools(ClusterStatus status) {
        if (status.getPoolsCount() == 0) {
            return "";
        }
        Table table =
                new Table()
                        .addRow(
                                "POOL",
                                "KIND",
                                "PRICE",
                                "WORKERS",
                                "STARTING",
                                "TARGET",
                                "LAUNCH ERROR");
        for (PoolStatus pool : status.getPoolsList()) {
            table.addRow(
                    pool.getPool(),
                    pool.getOnDemand() ? "on-demand" : "spot",
                    String.format(Locale.ROOT, "%.3f", pool.getPrice()),
                    pool.getWorkerCount(),
                    pool.getStartingCount(),
                    pool.getTargetCount(),
                    pool.getLaunchError());
        }
        return "fleet plan: " + status.getFleetPlan() + "\n" + table.formatTable() + "\n";
    }

    private static String formatWorkers(ClusterStatus status) {
        Table table =
                new Table()
                        .addRow(
                                "WORKER", "ADDRESS", "POOL", "TASKS", "STORED", "AGE", "RELEASE",
                                "STATE");
        for (WorkerStatus worker : status.getWorkersList()) {
            table.addRow(
                    worker.getWorkerId(),
                    worker.getAddress(),
                    worker.getPool(),
                    worker.getRunningTaskCount() + "/" + worker.getSlotCount(),
                    Formats.formatBytes(worker.getStoredBytes()),
                    Formats.formatSeconds(worker.getAgeSeconds()),
                    worker.getRelease().getName(),
                    formatState(worker));
        }
        return table.formatTable();
    }

    private static String formatState(WorkerStatus worker) {
        if (!worker.getQuarantineReason().isEmpty()) {
            return "quarantined: " + worker.getQuarantineReason().lines().findFirst().orElseThrow();
        }
        return worker.getDraining() ? "draining" : "up";
    }
}
