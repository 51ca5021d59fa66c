package io.spotline.cli.command;

import io.spotline.cli.cluster.ClusterLock;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ClusterDirectoryOption;
import io.spotline.storage.object.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "down",
        description = "Stops the local cluster. The next 'cluster up' resumes its jobs.")
final class ClusterDownCommand implements Callable<Integer> {
    @Mixin private ClusterDirectoryOption clusterOption = new ClusterDirectoryOption();

    @Option(
            names = "--delete",
            description =
                    "Also deletes the state directory, the jobs with their unpublished parts, and all of s3://spotline or the cluster's objects in --store.")
    private boolean deletesState;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path directory = clusterOption.getDirectory();
        if (!LocalCluster.isClusterDirectory(directory)) {
            System.out.println("no cluster in " + directory);
            return ExitCode.SUCCESS.getNumber();
        }
        try (var _ = ClusterLock.acquireLock(directory)) {
            LocalCluster cluster = LocalCluster.attachCluster(directory);
            if (deletesState) {
                cluster.deleteCluster().ifPresent(System.out::println);
                System.out.println("stopped and deleted the cluster in " + directory);
            } else {
                cluster.stopProcesses();
                System.out.println(
                        "stopped the cluster; its jobs and store remain in " + directory);
            }
        }
        // The next 'cluster up' needs the target of a symbolic link.
        if (!Files.isSymbolicLink(directory) && LocalFiles.isAbsentOrEmpty(directory)) {
            Files.deleteIfExists(directory.toRealPath());
        }
        return ExitCode.SUCCESS.getNumber();
    }
}
