package io.spotline.cli.display;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StageReport;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgressDisplayTest {
    private final StringWriter text = new StringWriter();

    @Test
    void printsEachStageOnceWithoutControlCharacters() {
        try (var display = new ProgressDisplay(new PrintWriter(text), false)) {
            display.showReport(createReport("read\033[2J", 1));
            display.showReport(createReport("read\033[2J", 2));
            display.showReport(createReport("read\033[2J", 2));
        }

        assertThat(text.toString().lines().map(String::strip))
                .containsExactly("0.0 s  running", "0.0 s  stage 0 read?[2J: 2 tasks, 0 records");
    }

    @Test
    void drawsAndErasesActiveStagesOnTerminal() {
        try (var display = new ProgressDisplay(new PrintWriter(text), true)) {
            display.showReport(createReport("read", 1));
        }

        assertThat(text.toString()).containsPattern("0 read +1/2").endsWith("\033[3F\033[J");
    }

    @ParameterizedTest
    @CsvSource({"running, true", "committing, true", "stalled, false", "completed, false"})
    void printsTheForecastOnlyWhileTheJobMakesProgress(String state, boolean expectsForecast) {
        JobReport.Builder report = createReport("read", 1).toBuilder().setState(state);
        report.getForecastBuilder().setWallSeconds(60).setDeadlineWarning("deadline exceeded");

        String forecastText = JobFormats.formatForecast(report.build());

        assertThat(forecastText.contains("ending at")).isEqualTo(expectsForecast);
        assertThat(forecastText).contains("warning: deadline exceeded");
    }

    private static JobReport createReport(String stageName, int finishedTaskCount) {
        return JobReport.newBuilder()
                .setState("running")
                .addStages(
                        StageReport.newBuilder()
                                .setName(stageName)
                                .setTaskCount(2)
                                .setFinishedTaskCount(finishedTaskCount))
                .build();
    }
}
