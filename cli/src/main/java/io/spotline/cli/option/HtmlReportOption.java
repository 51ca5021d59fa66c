package io.spotline.cli.option;

import io.spotline.coordinator.web.WebPage;
import io.spotline.protocol.message.JobReport;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Writes a job's web page to a file. */
public final class HtmlReportOption {
    public static final String NAME = "--html";

    @Option(
            names = NAME,
            paramLabel = "FILE",
            description = "Writes the report as a self-contained web page.")
    private @Nullable Path path;

    /** Creates the file's directory, so that a bad path fails before the run. */
    public void prepareOutput() throws IOException {
        ExperimentFiles.prepareOutput(path);
    }

    public void writeReport(JobReport report) throws IOException {
        writeReport(report, "");
    }

    /** Returns the origin of a job whose trace's times were divided by {@code timeScale}. */
    public static String formatOrigin(double timeScale) {
        return timeScale == 1
                ? ""
                : "trace at time scale "
                        + BigDecimal.valueOf(timeScale)
                                .round(new MathContext(4))
                                .stripTrailingZeros()
                                .toPlainString();
    }

    /** {@code origin} is as in {@link WebPage#formatReportPage}. */
    public void writeReport(JobReport report, String origin) throws IOException {
        if (path != null) {
            Files.writeString(path, WebPage.formatReportPage(report, origin));
        }
    }
}
