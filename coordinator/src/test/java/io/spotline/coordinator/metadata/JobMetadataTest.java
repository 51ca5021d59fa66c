package io.spotline.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StateRecord;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobMetadataTest {
    @ParameterizedTest
    @CsvSource({"20, 240", "130, 260"})
    void raisesADelayedReportToTheLaterAccounting(double wallSeconds, double expectedSeconds) {
        StateRecord.Builder accounting = StateRecord.newBuilder();
        accounting
                .getRecordBuilder()
                .getAccountingBuilder()
                .setWallSeconds(120)
                .setBilledWorkerSeconds(240);
        JobReport.Builder report =
                JobReport.newBuilder()
                        .setWallSeconds(wallSeconds)
                        .setBilledWorkerSeconds(2 * wallSeconds);

        new JobMetadata(List.of(accounting.build())).copyLaterAccounting(report);

        assertThat(report.getBilledWorkerSeconds()).isEqualTo(expectedSeconds);
    }
}
