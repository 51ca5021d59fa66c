package io.spotline.cli.command;

import io.spotline.cli.error.ExitCode;
import io.spotline.coordinator.Coordinator;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description =
                "Fences a group that has lost a quorum's disks. Coordinators that start afterwards"
                        + " form a new group from the decision log in the store.")
final class CoordinatorRecoverCommand implements Callable<Integer> {
    @Option(
            names = "--store",
            paramLabel = "URI",
            required = true,
            description = "The cluster's store.")
    private String store = "";

    @Override
    public Integer call() throws IOException {
        int groupEpoch = Coordinator.recoverGroup(StorageUris.resolveUri(store, Path.of("")));
        System.out.println(
                "fenced the old group; start all coordinators to form the group of epoch "
                        + groupEpoch);
        return ExitCode.SUCCESS.getNumber();
    }
}
