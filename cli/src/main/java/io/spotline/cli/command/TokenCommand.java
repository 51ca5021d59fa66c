package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.display.Formats;
import io.spotline.cli.display.Table;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ConnectionOptions;
import io.spotline.cli.option.OutputOptions;
import io.spotline.coordinator.access.Role;
import io.spotline.protocol.message.TokenList;
import io.spotline.protocol.message.TokenReport;
import io.spotline.protocol.security.ClientCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "token",
        description = "Creates, lists or revokes named API tokens.",
        subcommands = {
            TokenCommand.CreateCommand.class,
            TokenCommand.ListCommand.class,
            TokenCommand.RevokeCommand.class
        })
final class TokenCommand {
    @Command(
            name = "create",
            description = "Creates a token, and a directory for its user's --credentials.")
    static final class CreateCommand implements Callable<Integer> {
        @Parameters(
                index = "0",
                paramLabel = "NAME",
                description = "The owner of the token's jobs.")
        private String name = "";

        @Parameters(index = "1", paramLabel = "DIR", description = "An absent or empty directory.")
        private Path directory = Path.of("");

        @Option(names = "--role", paramLabel = "read|submit|admin", description = "Default: read.")
        private Role role = Role.READ;

        @Mixin private ConnectionOptions connection = new ConnectionOptions();

        @Override
        public Integer call() throws IOException, InterruptedException {
            try (ApiClient client = connection.createClient()) {
                // The files come first, so that no token exists without them.
                ClientCredentials created = client.getCredentials().createNamedToken(directory);
                try {
                    client.createToken(name, role.getName(), created.getApiToken());
                } catch (CommandException e) {
                    // Without a leader's reply, the token may exist.
                    if (e.getExitCode() != ExitCode.UNAVAILABLE) {
                        created.deleteFiles();
                    }
                    throw e;
                }
                System.out.printf(
                        "created the token %s with the role %s in %s%n",
                        name, role.getName(), created.getDirectory());
            }
            return ExitCode.SUCCESS.getNumber();
        }
    }

    @Command(name = "list", description = "Lists the named tokens.")
    static final class ListCommand implements Callable<Integer> {
        @Mixin private OutputOptions output = new OutputOptions();
        @Mixin private ConnectionOptions connection = new ConnectionOptions();

        @Override
        public Integer call() throws IOException, InterruptedException {
            try (ApiClient client = connection.createClient()) {
                TokenList list = client.listTokens();
                Table table = new Table().addRow("TOKEN", "ROLE", "CREATED");
                for (TokenReport token : list.getTokensList()) {
                    table.addRow(
                            token.getName(),
                            token.getRole(),
                            Formats.formatTime(token.getCreatedEpochSeconds()));
                }
                output.printResult(list, table.formatTable());
            }
            return ExitCode.SUCCESS.getNumber();
        }
    }

    @Command(name = "revoke", description = "Revokes a token. Its jobs continue.")
    static final class RevokeCommand implements Callable<Integer> {
        @Parameters(paramLabel = "NAME", description = "The token's name.")
        private String name = "";

        @Mixin private ConnectionOptions connection = new ConnectionOptions();

        @Override
        public Integer call() throws IOException, InterruptedException {
            try (ApiClient client = connection.createClient()) {
                client.revokeToken(name);
            }
            return ExitCode.SUCCESS.getNumber();
        }
    }
}
