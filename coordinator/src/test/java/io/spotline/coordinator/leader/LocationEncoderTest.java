package io.spotline.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.TaskSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocationEncoderTest {
    @Test
    void encodesMessagesThatParseAsTheOriginals() throws Exception {
        LocationUpdate table =
                LocationUpdate.newBuilder().addDigests(5).addPrimaryHolders(1).build();
        LocationUpdate delta = LocationUpdate.newBuilder().addPartitionIndexes(0).build();
        LocationEncoder encoder = new LocationEncoder();
        for (List<LocationUpdate> updates :
                List.of(List.of(table, delta), List.of(delta, table), List.<LocationUpdate>of())) {
            LeaderMessage message =
                    LeaderMessage.newBuilder()
                            .addAllLocations(updates)
                            .addTasks(TaskSpec.newBuilder().setAttemptId(3))
                            .build();

            assertThat(LeaderMessage.parseFrom(encoder.encodeLocations(message).toByteArray()))
                    .isEqualTo(message);
        }
    }
}
