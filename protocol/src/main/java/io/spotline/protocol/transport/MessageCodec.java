package io.spotline.protocol.transport;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Decodes and encodes protobuf messages that follow their 4-byte big-endian length. */
public final class MessageCodec extends LengthFieldBasedFrameDecoder {
    /** The largest message that a process sends or accepts: 64 MiB. */
    public static final int MAX_MESSAGE_BYTES = 64 << 20;

    private final Parser<?> parser;
    private final boolean sharesBytes;

    public MessageCodec(Parser<?> parser) {
        this(parser, /* sharesBytes= */ false);
    }

    /**
     * With {@code sharesBytes}, which suits bulk data, a message is copied only once. Each field of
     * bytes then retains its whole message.
     */
    public MessageCodec(Parser<?> parser, boolean sharesBytes) {
        super(Integer.BYTES + MAX_MESSAGE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
        this.parser = parser;
        this.sharesBytes = sharesBytes;
        if (sharesBytes) {
            // The default copies a message whenever its buffer grows.
            setCumulator(COMPOSITE_CUMULATOR);
        }
    }

    /** Throws {@link TooLongFrameException} if {@code message} exceeds the maximum size. */
    public static ByteBuf encodeMessage(ByteBufAllocator allocator, MessageLite message) {
        int messageBytes = message.getSerializedSize();
        if (messageBytes > MAX_MESSAGE_BYTES) {
            throw new TooLongFrameException(
                    "messageBytes=%d exceeds the limit of %d"
                            .formatted(messageBytes, MAX_MESSAGE_BYTES));
        }
        ByteBuf frame = allocator.ioBuffer(Integer.BYTES + messageBytes).writeInt(messageBytes);
        try {
            CodedOutputStream output =
                    CodedOutputStream.newInstance(frame.nioBuffer(Integer.BYTES, messageBytes));
            message.writeTo(output);
            output.flush();
        } catch (IOException e) {
            frame.release();
            throw new UncheckedIOException(e);
        }
        return frame.writerIndex(Integer.BYTES + messageBytes);
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf input)
            throws Exception {
        ByteBuf frame = (ByteBuf) super.decode(context, input);
        return frame == null ? null : parseFrame(frame);
    }

    private Object parseFrame(ByteBuf frame) throws InvalidProtocolBufferException {
        try {
            CodedInputStream input =
                    UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(frame)).newCodedInput();
            input.enableAliasing(sharesBytes);
            return parser.parseFrom(input);
        } finally {
            frame.release();
        }
    }
}
