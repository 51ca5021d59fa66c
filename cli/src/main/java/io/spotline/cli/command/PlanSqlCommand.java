package io.spotline.cli.command;

import io.spotline.cli.error.ExitCode;
import io.spotline.cli.planner.PlannerServer;
import io.spotline.cli.planner.SqlPlanner;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** A worker starts this process. */
@Command(name = "plan-sql", hidden = true)
final class PlanSqlCommand implements Callable<Integer> {
    @Override
    public Integer call() throws IOException {
        PlannerServer.serveOrders(SqlPlanner::planOrder);
        return ExitCode.SUCCESS.getNumber();
    }
}
