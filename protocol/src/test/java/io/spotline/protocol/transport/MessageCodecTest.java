package io.spotline.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.spotline.protocol.message.LeaderMessage;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class MessageCodecTest {
    private static EmbeddedChannel createChannel() {
        return new EmbeddedChannel(new MessageCodec(LeaderMessage.parser()));
    }

    @Property(tries = 200)
    void decodesMessagesAtAnyPacketSize(
            @ForAll @Size(max = 5) List<List<Long>> jobIdLists,
            @ForAll @IntRange(min = 1, max = 50) int packetBytes) {
        List<LeaderMessage> messages =
                jobIdLists.stream()
                        .map(ids -> LeaderMessage.newBuilder().addAllEndedJobIds(ids).build())
                        .toList();
        ByteBuf stream = Unpooled.buffer();
        for (LeaderMessage message : messages) {
            ByteBuf frame = MessageCodec.encodeMessage(ByteBufAllocator.DEFAULT, message);
            stream.writeBytes(frame);
            frame.release();
        }
        EmbeddedChannel channel = createChannel();
        while (stream.isReadable()) {
            channel.writeInbound(stream.readBytes(Math.min(packetBytes, stream.readableBytes())));
        }
        assertThat(List.copyOf(channel.inboundMessages())).isEqualTo(messages);
    }

    @Property
    void decodesMessagesAroundTheFrameLimit(@ForAll @IntRange(min = -1, max = 1) int excessBytes) {
        int fieldHeaderBytes = 6;
        LeaderMessage message =
                LeaderMessage.newBuilder()
                        .setStoreUri(
                                "x"
                                        .repeat(
                                                MessageCodec.MAX_FRAME_BYTES
                                                        + excessBytes
                                                        - fieldHeaderBytes))
                        .build();
        assertThat(message.getSerializedSize())
                .isEqualTo(MessageCodec.MAX_FRAME_BYTES + excessBytes);
        EmbeddedChannel channel = createChannel();

        channel.writeInbound(MessageCodec.encodeMessage(ByteBufAllocator.DEFAULT, message));

        assertThat(List.copyOf(channel.inboundMessages()).equals(List.of(message))).isTrue();
    }

    @Property(tries = 2000)
    void arbitraryFrameIsDecodedOrRejected(@ForAll @Size(max = 30) byte[] content) {
        EmbeddedChannel channel = createChannel();
        ByteBuf frame = Unpooled.buffer().writeInt(content.length).writeBytes(content);
        Throwable failure = catchThrowable(() -> channel.writeInbound(frame));
        if (failure == null) {
            assertThat(channel.inboundMessages()).singleElement().isInstanceOf(LeaderMessage.class);
        } else {
            assertThat(failure).isInstanceOf(DecoderException.class);
        }
    }

    @Example
    void refusesOversizedFrameFromItsLengthAlone() {
        ByteBuf length = Unpooled.buffer().writeInt(MessageCodec.MAX_FRAME_BYTES + 1);
        assertThatThrownBy(() -> createChannel().writeInbound(length))
                .isInstanceOf(TooLongFrameException.class);
    }
}
