package io.spotline.cli.command;

import io.spotline.cli.error.ExitCode;
import java.util.concurrent.Callable;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
        name = "completion",
        description = "Prints a completion script for Bash: source <(spotline completion)")
final class CompletionCommand implements Callable<Integer> {
    @Override
    public Integer call() {
        System.out.print(AutoComplete.bash("spotline", CommandLines.createCommandLine()));
        return ExitCode.SUCCESS.getNumber();
    }
}
