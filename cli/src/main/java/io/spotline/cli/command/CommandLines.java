package io.spotline.cli.command;

import io.spotline.cli.display.Formats;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.Converters;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.scheduler.PolicyKind;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.output.OutputConflictException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * Creates the parser of the command line, which maps each failure to a message and an exit code.
 */
public final class CommandLines {
    private CommandLines() {}

    /** Returns a parser for every command. */
    public static CommandLine createCommandLine() {
        return createCommandLine("");
    }

    public static CommandLine createCommandLine(String subcommandName) {
        CommandLine commandLine =
                SpotlineCommand.createTree(subcommandName)
                        .setExpandAtFiles(false)
                        .setCaseInsensitiveEnumValuesAllowed(true)
                        .setUsageHelpWidth(100)
                        .registerConverter(Duration.class, Converters::parseDuration)
                        .registerConverter(
                                PolicyKind.class, Converters.adaptParser(PolicyKind::parseName))
                        .registerConverter(
                                CoordinatorAddress.class,
                                Converters.adaptParser(CoordinatorAddress::parseAddress))
                        .setParameterExceptionHandler((error, _) -> reportUsageError(error))
                        .setExecutionExceptionHandler(
                                (error, command, _) ->
                                        reportError(error, command.getErr()).getNumber());
        Map<String, String> descriptions = new LinkedHashMap<>();
        for (ExitCode code : ExitCode.values()) {
            descriptions.put(Integer.toString(code.getNumber()), code.getDescription());
        }
        commandLine.getCommandSpec().usageMessage().exitCodeList(descriptions);
        commandLine.getCommandSpec().usageMessage().exitCodeListHeading("%nExit codes:%n");
        return commandLine;
    }

    private static int reportUsageError(ParameterException error) {
        CommandLine command = error.getCommandLine();
        command.getErr()
                .printf(
                        "spotline: %s (see '%s --help')%n",
                        Formats.sanitizeText(String.valueOf(error.getMessage())),
                        command.getCommandSpec().qualifiedName());
        UnmatchedArgumentException.printSuggestions(error, command.getErr());
        return ExitCode.USAGE.getNumber();
    }

    private static ExitCode reportError(Exception error, PrintWriter writer) {
        if (error instanceof UncheckedIOException
                && error.getCause() instanceof IOException cause) {
            return reportError(cause, writer);
        }
        String message =
                switch (error) {
                    case NoSuchFileException e -> e.getFile() + " does not exist";
                    case AccessDeniedException e -> e.getFile() + ": permission denied";
                    case FileAlreadyExistsException e when e.getReason() == null ->
                            e.getFile() + " already exists";
                    default -> error.getMessage() == null ? error.toString() : error.getMessage();
                };
        writer.println("spotline: " + Formats.sanitizeText(message));
        return switch (error) {
            case CommandException e -> e.getExitCode();
            case IllegalArgumentException _, TypeConversionException _, NoSuchFileException _ ->
                    ExitCode.USAGE;
            case ObjectNotFoundException _,
                    OutputConflictException _,
                    FileAlreadyExistsException _ ->
                    ExitCode.REFUSED;
            case StoreUnavailableException _ -> ExitCode.UNAVAILABLE;
            case StoreAccessDeniedException _ -> ExitCode.UNAUTHORIZED;
            case IOException _ -> ExitCode.ERROR;
            default -> {
                error.printStackTrace(writer);
                yield ExitCode.ERROR;
            }
        };
    }
}
