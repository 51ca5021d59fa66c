package io.spotline.cli.command;

import io.spotline.cli.demo.DemoCommand;
import io.spotline.cli.simulate.SimulateCommand;
import io.spotline.cli.simulate.SimulateSweepCommand;
import io.spotline.protocol.Releases;
import java.util.List;
import picocli.CommandLine;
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
        abbreviateSynopsis = true)
public final class SpotlineCommand {
    private static final List<Class<?>> SUBCOMMANDS =
            List.of(
                    DemoCommand.class,
                    NewCommand.class,
                    RunCommand.class,
                    SqlCommand.class,
                    ClusterCommand.class,
                    SubmitCommand.class,
                    StatusCommand.class,
                    JobsCommand.class,
                    CancelCommand.class,
                    RetainedCommand.class,
                    CacheCommand.class,
                    LogsCommand.class,
                    ReportCommand.class,
                    ExplainCommand.class,
                    ListCommand.class,
                    GetCommand.class,
                    ExportCommand.class,
                    PutCommand.class,
                    CredentialsCommand.class,
                    TokenCommand.class,
                    CreateCacheCommand.class,
                    CoordinatorCommand.class,
                    WorkerCommand.class,
                    Ec2DriverCommand.class,
                    StoreCommand.class,
                    ChaosCommand.class,
                    TraceCommand.class,
                    SimulateCommand.class,
                    SimulateSweepCommand.class,
                    LoadTestCommand.class,
                    CompletionCommand.class,
                    PlanJarCommand.class,
                    PlanSqlCommand.class,
                    TrainCommand.class);

    private SpotlineCommand() {}

    /**
     * Returns the command tree. If {@code subcommandName} names a subcommand, the tree has only
     * that one, because building all of them takes a fifth of a worker's start.
     */
    public static CommandLine createTree(String subcommandName) {
        List<Class<?>> matches =
                SUBCOMMANDS.stream()
                        .filter(
                                type ->
                                        type.getAnnotation(Command.class)
                                                .name()
                                                .equals(subcommandName))
                        .toList();
        CommandLine root = new CommandLine(new SpotlineCommand());
        (matches.isEmpty() ? SUBCOMMANDS : matches).forEach(root::addSubcommand);
        return root;
    }

    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"spotline " + Releases.CURRENT.getName()};
        }
    }
}
