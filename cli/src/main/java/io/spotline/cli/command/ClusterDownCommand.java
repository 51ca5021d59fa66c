package io.spotline.cli.command;

import io.spotline.cli.ExitCode;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.cli.option.ClusterDirectoryOption;
import java.io.IOException;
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
                    "Also deletes the state directory, with the jobs and all of s3://spotline.")
    private boolean deletesState;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path directory = clusterOption.getDirectory();
        if (!LocalCluster.isClusterDirectory(directory)) {
            System.out.println("no cluster in " + directory);
        } else if (deletesState) {
            LocalCluster.attachCluster(directory).deleteCluster();
            System.out.println("stopped and deleted the cluster in " + directory);
        } else {
            LocalCluster.attachCluster(directory).stopProcesses();
            System.out.println("stopped the cluster; its jobs and store remain in " + directory);
        }
        return ExitCode.SUCCESS.getNumber();
    }
}
