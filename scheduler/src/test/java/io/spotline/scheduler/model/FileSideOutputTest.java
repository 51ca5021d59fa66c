package io.spotline.scheduler.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.SideOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FileSideOutputTest {
    @Test
    void keepsAllFieldsAndSharesCounterNamesBetweenFiles() throws IOException {
        SideOutput.Builder builder =
                SideOutput.newBuilder().putCounters("reads", 7).putCounters("balance", -1);
        builder.addRejectedRecordsBuilder().setIsBehindCut(true);
        SideOutput message = builder.build();
        FileSideOutput first = new FileSideOutput(SideOutput.parseFrom(message.toByteArray()));
        FileSideOutput second = new FileSideOutput(SideOutput.parseFrom(message.toByteArray()));

        List<String> names = new ArrayList<>();
        first.visitCounters((name, _) -> names.add(name));
        second.visitCounters((name, _) -> names.add(name));

        assertThat(first.createMessage()).isEqualTo(message);
        assertThat(first.getOtherFields().getCountersMap()).isEmpty();
        assertThat(names.get(0)).isSameAs(names.get(2));
    }
}
