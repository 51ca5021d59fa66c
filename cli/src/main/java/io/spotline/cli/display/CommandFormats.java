package io.spotline.cli.display;

import static io.spotline.cli.display.Formats.formatBytes;
import static io.spotline.cli.display.Formats.formatSeconds;

import io.spotline.protocol.message.CommandUsage;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StageReport;

/** Formats what the external commands of a job have used. */
public final class CommandFormats {
    private CommandFormats() {}

    /** Returns an empty line and a table, or "" if no command has run. */
    public static String formatCommands(JobReport report) {
        if (report.getStagesList().stream().allMatch(stage -> stage.getCommandsCount() == 0)) {
            return "";
        }
        Table table =
                new Table()
                        .addRow(
                                "STAGE",
                                "COMMAND",
                                "PROCESSES",
                                "CPU",
                                "PEAK MEMORY",
                                "RESERVED",
                                "KILLED FOR MEMORY");
        for (StageReport stage : report.getStagesList()) {
            for (CommandUsage command : stage.getCommandsList()) {
                table.addRow(
                        stage.getStageIndex(),
                        Formats.sanitizeText(command.getOperatorName()),
                        command.getProcessCount(),
                        formatSeconds(command.getCpuSeconds()),
                        formatBytes(command.getPeakMemoryBytes()),
                        formatBytes(stage.getCommandMemoryBytes()),
                        command.getMemoryKillCount());
            }
        }
        return "\n" + table.formatTable();
    }
}
