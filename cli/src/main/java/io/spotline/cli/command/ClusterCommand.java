package io.spotline.cli.command;

import picocli.CommandLine.Command;

@Command(
        name = "cluster",
        description = "Starts, stops and shows a cluster.",
        subcommands = {
            ClusterUpCommand.class,
            ClusterDownCommand.class,
            ClusterStatusCommand.class,
            ClusterTemporaryCommand.class,
            ClusterAutoscaleCommand.class
        })
final class ClusterCommand {}
