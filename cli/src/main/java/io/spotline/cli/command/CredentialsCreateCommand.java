package io.spotline.cli.command;

import io.spotline.cli.error.ExitCode;
import io.spotline.protocol.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "create",
        description = "Creates a bundle with a CA, a node certificate and an API token.")
final class CredentialsCreateCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "An absent or empty directory.")
    private Path directory = Path.of("");

    @Override
    public Integer call() throws IOException {
        Credentials credentials = Credentials.createBundle(directory);
        System.out.println("created " + credentials.getDirectory() + "; copy it to every machine");
        return ExitCode.SUCCESS.getNumber();
    }
}
