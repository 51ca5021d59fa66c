package io.spotline.cli.option;

import java.util.List;
import java.util.Stack;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;

/** Takes an option for another process, also one with the name of an option of this command. */
final class ForwardedOptionConsumer implements CommandLine.IParameterConsumer {
    @Override
    @SuppressWarnings("JdkObsolete") // picocli's interface.
    public void consumeParameters(Stack<String> arguments, ArgSpec option, CommandSpec command) {
        if (arguments.isEmpty()) {
            throw new CommandLine.MissingParameterException(
                    command.commandLine(),
                    option,
                    "Missing required parameter " + option.paramLabel());
        }
        option.<List<String>>getValue().add(arguments.pop());
    }
}
