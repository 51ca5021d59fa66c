package io.spotline.cli.command;

import io.spotline.cli.error.ExitCode;
import io.spotline.cli.planner.JarPlanner;
import io.spotline.cli.planner.PlannerServer;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** A worker starts this process. */
@Command(name = "plan-jar", hidden = true)
final class PlanJarCommand implements Callable<Integer> {
    @Override
    public Integer call() throws IOException {
        PlannerServer.serveOrders(JarPlanner::planOrder);
        return ExitCode.SUCCESS.getNumber();
    }
}
