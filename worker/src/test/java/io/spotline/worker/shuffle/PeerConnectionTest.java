package io.spotline.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.ReadResponse;
import io.spotline.worker.concurrent.WorkerLoop;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;

/** Fuzzes the decoder of responses. */
class PeerConnectionTest {
    private static final ReadRequest REQUEST =
            ReadRequest.newBuilder().addDigests(1).addDigests(2).setResumeOffset(2).build();

    /** Feeds {@code input} and then closes; asserts that the handler is called exactly once. */
    private static List<ReadResponse> decodeInput(ByteBuf input) {
        List<ReadResponse> deliveries = new ArrayList<>();
        List<Throwable> internalFailures = new ArrayList<>();
        int[] failureCount = {0};
        EmbeddedChannel channel = new EmbeddedChannel();
        PeerConnection connection =
                new PeerConnection(
                        new WorkerLoop(channel.eventLoop(), internalFailures::add), (_, _) -> {});
        channel.pipeline().addLast(connection);
        channel.pipeline().fireUserEventTriggered(LoopbackHandshake.Event.AUTHENTICATED);
        connection.sendRequest(
                REQUEST,
                new ResponseHandler() {
                    @Override
                    public void handleResponse(ReadResponse response, ByteBuf payload) {
                        deliveries.add(response);
                    }

                    @Override
                    public void handleFailure() {
                        failureCount[0]++;
                    }
                });
        channel.writeInbound(input);
        channel.finishAndReleaseAll();
        channel.runPendingTasks();
        assertThat(internalFailures).isEmpty();
        assertThat(deliveries.size() + failureCount[0]).isEqualTo(1);
        return deliveries;
    }

    @Property(tries = 500)
    void arbitraryFrameEndsTheCall(@ForAll @Size(max = 40) byte[] frame) {
        assertThat(decodeInput(Unpooled.buffer().writeInt(frame.length).writeBytes(frame)))
                .hasSizeLessThanOrEqualTo(1);
    }

    @Property(tries = 2000)
    void deliversOnlyResponsesWhoseLengthsAgree(
            @ForAll @Size(max = 3) List<@LongRange(min = -1, max = 4) Long> sliceBytes,
            @ForAll @LongRange(min = -1, max = 3) long startOffset,
            @ForAll @IntRange(max = 8) int payloadBytes) {
        byte[] trailer =
                ReadResponse.newBuilder()
                        .addAllSliceBytes(sliceBytes)
                        .setStartOffset(startOffset)
                        .build()
                        .toByteArray();
        ByteBuf frame =
                Unpooled.buffer()
                        .writeInt(payloadBytes + trailer.length + Integer.BYTES)
                        .writeZero(payloadBytes)
                        .writeBytes(trailer)
                        .writeInt(trailer.length);
        long totalBytes = sliceBytes.stream().mapToLong(bytes -> Math.max(0, bytes)).sum();
        boolean isDelivered = !decodeInput(frame).isEmpty();
        if (isDelivered) {
            assertThat(sliceBytes).hasSizeBetween(1, 2);
            assertThat(startOffset).isIn(0L, REQUEST.getResumeOffset());
            assertThat(startOffset + payloadBytes).isLessThanOrEqualTo(totalBytes);
        }
        if (sliceBytes.size() == 2 && startOffset == 0) {
            assertThat(isDelivered).isEqualTo(payloadBytes == totalBytes);
        }
    }
}
