package io.spotline.protocol.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and encodes protobuf messages as frames that follow their 4-byte big-endian length. A
 * frame of the maximum length continues in the next one, so no message is too large to deliver.
 */
public final class MessageCodec extends LengthFieldBasedFrameDecoder {
    public static final int MAX_FRAME_BYTES = 64 << 20;

    private final Parser<?> parser;
    private final boolean sharesBytes;

    /** The earlier frames of an incomplete message. */
    private ByteString prefix = ByteString.EMPTY;

    public MessageCodec(Parser<?> parser) {
        this(parser, /* sharesBytes= */ false);
    }

    /**
     * With {@code sharesBytes}, which suits bulk data, a message is copied only once. Each field of
     * bytes then retains its whole message.
     */
    public MessageCodec(Parser<?> parser, boolean sharesBytes) {
        super(Integer.BYTES + MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
        this.parser = parser;
        this.sharesBytes = sharesBytes;
        if (sharesBytes) {
            // The default copies a message whenever its buffer grows.
            setCumulator(COMPOSITE_CUMULATOR);
        }
    }

    public static ByteBuf encodeMessage(ByteBufAllocator allocator, MessageLite message) {
        int messageBytes = message.getSerializedSize();
        if (messageBytes >= MAX_FRAME_BYTES) {
            return encodeFrames(message.toByteArray());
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

    /** The last frame is empty if the others hold all of {@code content}. */
    private static ByteBuf encodeFrames(byte[] content) {
        List<ByteBuf> buffers = new ArrayList<>();
        for (long offset = 0; offset <= content.length; offset += MAX_FRAME_BYTES) {
            int frameBytes = (int) Math.min(MAX_FRAME_BYTES, content.length - offset);
            buffers.add(Unpooled.copyInt(frameBytes));
            buffers.add(Unpooled.wrappedBuffer(content, (int) offset, frameBytes));
        }
        return Unpooled.wrappedBuffer(buffers.toArray(ByteBuf[]::new));
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf input)
            throws Exception {
        ByteBuf frame = (ByteBuf) super.decode(context, input);
        return frame == null ? null : addFrame(frame);
    }

    /** Returns the message that {@code frame} completes, if any. */
    private @Nullable Object addFrame(ByteBuf frame) throws InvalidProtocolBufferException {
        try {
            ByteString content =
                    prefix.concat(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(frame)));
            if (frame.readableBytes() == MAX_FRAME_BYTES) {
                prefix = content;
                return null;
            }
            prefix = ByteString.EMPTY;
            CodedInputStream input = content.newCodedInput();
            input.enableAliasing(sharesBytes);
            return parser.parseFrom(input);
        } finally {
            frame.release();
        }
    }
}
