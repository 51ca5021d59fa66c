package io.spotline.cli;

import io.spotline.cli.client.ClientWarmUp;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.cli.command.CommandLines;
import io.spotline.cli.error.ExitCode;
import java.util.Locale;
import picocli.CommandLine;

/** The entry point that {@code bin/spotline} runs. */
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        // The machine's locale would otherwise format the numbers in logs, tables and object names.
        Locale.setDefault(Locale.US);
        int exitCode =
                createCommandLine(arguments.length == 0 ? "" : arguments[0]).execute(arguments);
        if (exitCode == ExitCode.SUCCESS.getNumber() && System.out.checkError()) {
            System.err.println(
                    "spotline: a write to the standard output failed, so it is incomplete");
            exitCode = ExitCode.ERROR.getNumber();
        }
        System.exit(exitCode);
    }

    private static CommandLine createCommandLine(String subcommandName) {
        if (!subcommandName.equals("sql")) {
            return CommandLines.createCommandLine(subcommandName);
        }
        ClientWarmUp warmUp = new ClientWarmUp(LocalCluster::initializeDescriptorParser);
        return CommandLines.createCommandLine(subcommandName)
                .setExecutionStrategy(
                        parsed -> {
                            warmUp.awaitEnd();
                            return new CommandLine.RunLast().execute(parsed);
                        });
    }
}
