package io.spotline.protocol.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;
import org.jspecify.annotations.Nullable;

/** Decodes and encodes protobuf messages that follow their 4-byte big-endian length. */
public final class MessageCodec extends LengthFieldBasedFrameDecoder {
    /** The largest message that a process sends or accepts: 64 MiB. */
    public static final int MAX_MESSAGE_BYTES = 64 << 20;

    private final Parser<?> parser;

    public MessageCodec(Parser<?> parser) {
        super(Integer.BYTES + MAX_MESSAGE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
        this.parser = parser;
    }

    /** Throws {@link TooLongFrameException} if {@code message} exceeds the maximum size. */
    public static ByteBuf encodeMessage(ByteBufAllocator allocator, MessageLite message) {
        int messageBytes = message.getSerializedSize();
        if (messageBytes > MAX_MESSAGE_BYTES) {
            throw new TooLongFrameException(
                    "messageBytes=%d exceeds the limit of %d"
                            .formatted(messageBytes, MAX_MESSAGE_BYTES));
        }
        return allocator
                .ioBuffer(Integer.BYTES + messageBytes)
                .writeInt(messageBytes)
                .writeBytes(message.toByteArray());
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf input)
            throws Exception {
        ByteBuf frame = (ByteBuf) super.decode(context, input);
        return frame == null ? null : parseFrame(frame);
    }

    private Object parseFrame(ByteBuf frame) throws InvalidProtocolBufferException {
        try {
            return parser.parseFrom(ByteBufUtil.getBytes(frame));
        } finally {
            frame.release();
        }
    }
}
