package io.spotline.coordinator.submission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.protocol.message.SubmitRequest;
import org.junit.jupiter.api.Test;

class PackedBranchesTest {
    private final ByteBudget.Reservation memory = new ByteBudget("branches", 0).openReservation();

    private static SubmitRequest createRequest(int nameLength) {
        SubmitRequest.Builder request = SubmitRequest.newBuilder().setName("night");
        for (int index = 0; index < 1000; index++) {
            request.getGraphBuilder()
                    .setFingerprint("f")
                    .addBranchesBuilder()
                    .setName(index + "s".repeat(nameLength));
        }
        return request.build();
    }

    @Test
    void restoresTheRequest() throws Exception {
        SubmitRequest packed = PackedBranches.packBranches(createRequest(100));

        assertThat(packed.getSerializedSize()).isLessThan(10_000);
        assertThat(PackedBranches.unpackBranches(packed, memory)).isEqualTo(createRequest(100));
    }

    @Test
    void refusesTruncatedAndOversizedBranches() throws Exception {
        SubmitRequest packed =
                PackedBranches.packBranches(createRequest(SizeLimits.MAX_PLAN_BYTES / 1000));
        SubmitRequest truncated =
                packed.toBuilder()
                        .setPackedBranches(packed.getPackedBranches().substring(0, 100))
                        .build();

        assertThatThrownBy(() -> PackedBranches.unpackBranches(packed, memory))
                .hasMessageContaining("is 67119890, which exceeds the limit");
        assertThatThrownBy(() -> PackedBranches.unpackBranches(truncated, memory))
                .hasMessageContaining("packed_branches is invalid");
    }
}
