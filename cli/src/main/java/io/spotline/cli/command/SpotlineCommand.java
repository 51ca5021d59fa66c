package io.spotline.cli.command;

import io.spotline.cli.demo.DemoCommand;
import io.spotline.cli.simulate.SimulateCommand;
import io.spotline.cli.simulate.SimulateSweepCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The root of the command tree. */
@Command(
        name = "spotline",
        description = "Runs batch dataflow jobs on spot machines.",
        mixinStandardHelpOptions = true,
        versionProvider = SpotlineCommand.VersionProvider.class,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        abbreviateSynopsis = true,
        subcommands = {
            DemoCommand.class,
            NewCommand.class,
            RunCommand.class,
            ClusterCommand.class,
            SubmitCommand.class,
            StatusCommand.class,
            JobsCommand.class,
            CancelCommand.class,
            LogsCommand.class,
            ReportCommand.class,
            ExplainCommand.class,
            GetCommand.class,
            PutCommand.class,
            CredentialsCommand.class,
            CoordinatorCommand.class,
            WorkerCommand.class,
            StoreCommand.class,
            ChaosCommand.class,
            TraceCommand.class,
            SimulateCommand.class,
            SimulateSweepCommand.class,
            LoadTestCommand.class,
            CompletionCommand.class,
            TrainCommand.class
        })
public final class SpotlineCommand {
    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"spotline " + getClass().getPackage().getImplementationVersion()};
        }
    }
}
