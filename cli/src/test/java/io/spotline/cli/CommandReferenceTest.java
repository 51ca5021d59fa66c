package io.spotline.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.command.CommandLines;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Model.PositionalParamSpec;

/** Generates the manual's command reference from the parser. */
class CommandReferenceTest {
    /** Users and operators do not need the options of these commands. */
    private static final List<String> TEST_TOOL_NAMES =
            List.of("store", "chaos", "simulate", "simulate-sweep", "load-test");

    @Test
    void manualHasTheCurrentReference() throws IOException {
        Path reference = Files.writeString(Path.of("target/commands.md"), formatReference());

        assertThat(Path.of("../docs/reference/commands.md"))
                .as("copy cli/target/commands.md to docs/reference/")
                .hasSameTextualContentAs(reference);
    }

    private static String formatReference() {
        CommandSpec root = CommandLines.createCommandLine().getCommandSpec();
        List<CommandSpec> commands = streamCommands(root).toList();
        StringBuilder text =
                new StringBuilder(
                        "# Commands\n\nGenerated from `spotline COMMAND --help`. [Command line](cli.md) has the conventions.\n");
        text.append(
                "The options of the test tools (`%s`) are only in `--help`.\n"
                        .formatted(String.join("`, `", TEST_TOOL_NAMES)));
        appendTable(
                text,
                "Command",
                commands.stream().map(CommandReferenceTest::formatCommand).toList());
        text.append("\n## Exit codes\n");
        appendTable(
                text,
                "Code",
                root.usageMessage().exitCodeList().entrySet().stream()
                        .map(code -> formatRow(code.getKey(), code.getValue()))
                        .toList());
        groupOptions(
                        commands.stream()
                                .filter(command -> !TEST_TOOL_NAMES.contains(getName(command)))
                                .toList())
                .forEach(
                        (names, rows) -> {
                            text.append("\n## %s\n".formatted(String.join(", ", names)));
                            appendTable(text, "Option", rows);
                        });
        return text.toString();
    }

    private static Stream<CommandSpec> streamCommands(CommandSpec parent) {
        return parent.subcommands().values().stream()
                .map(CommandLine::getCommandSpec)
                .filter(command -> !command.usageMessage().hidden())
                .flatMap(command -> Stream.concat(Stream.of(command), streamCommands(command)));
    }

    /** Returns each option's row once, under the names of all commands that have it. */
    private static Map<List<String>, List<String>> groupOptions(List<CommandSpec> commands) {
        Map<String, List<String>> namesByRow = new LinkedHashMap<>();
        for (CommandSpec command : commands) {
            for (OptionSpec option : command.options()) {
                if (!option.hidden() && !option.usageHelp() && !option.versionHelp()) {
                    String label = option.arity().max() == 0 ? "" : " " + option.paramLabel();
                    namesByRow
                            .computeIfAbsent(
                                    formatRow(option.longestName() + label, option.description()),
                                    _ -> new ArrayList<>())
                            .add(getName(command));
                }
            }
        }
        Map<List<String>, List<String>> rowsByNames = new LinkedHashMap<>();
        namesByRow.forEach(
                (row, names) ->
                        rowsByNames.computeIfAbsent(names, _ -> new ArrayList<>()).add(row));
        return rowsByNames;
    }

    private static String getName(CommandSpec command) {
        return command.qualifiedName().substring("spotline ".length());
    }

    private static String formatCommand(CommandSpec command) {
        return formatRow(
                getName(command)
                        + command.positionalParameters().stream()
                                .map(CommandReferenceTest::formatParameter)
                                .collect(joining()),
                command.usageMessage().description());
    }

    private static String formatParameter(PositionalParamSpec parameter) {
        return (parameter.arity().min() == 0 ? " [%s]" : " %s").formatted(parameter.paramLabel());
    }

    private static String formatRow(String syntax, String... description) {
        return "| `%s` | %s |\n"
                .formatted(
                        syntax.replace("|", "\\|"),
                        String.join(" ", description)
                                .replaceAll("[|<*]", "\\\\$0")
                                .replace("%%", "%")
                                .replace("%n", " "));
    }

    private static void appendTable(StringBuilder text, String heading, List<String> rows) {
        text.append("\n| %s | Meaning |\n| --- | --- |\n".formatted(heading));
        rows.forEach(text::append);
    }
}
