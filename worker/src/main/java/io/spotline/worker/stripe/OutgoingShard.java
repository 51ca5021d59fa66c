package io.spotline.worker.stripe;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.spotline.protocol.message.ShardChunk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;

/** One shard on its way to one relay. One thread at a time reads its chunks, in order. */
final class OutgoingShard {
    final ShardUpload upload;
    final int shardIndex;
    private final EncodedFile.Shard shard;
    private final long uploadId = ThreadLocalRandom.current().nextLong();
    private final CRC32C checksum = new CRC32C();
    private long offset;

    OutgoingShard(ShardUpload upload, int shardIndex, EncodedFile.Shard shard) {
        this.upload = upload;
        this.shardIndex = shardIndex;
        this.shard = shard;
    }

    long getShardBytes() {
        return shard.header().getShardBytes();
    }

    long getUnreadBytes() {
        return getShardBytes() - offset;
    }

    int getHeaderBytes() {
        return offset == 0 ? shard.header().getSerializedSize() : 0;
    }

    boolean isInHeap() {
        return shard.content().storage() instanceof CodingStorage.InHeap;
    }

    ShardChunk readChunk(int maxBytes) throws IOException {
        ByteString data = ByteString.EMPTY;
        for (ByteBuffer part : shard.content().viewBytes(offset, maxBytes)) {
            data = data.concat(UnsafeByteOperations.unsafeWrap(part));
            checksum.update(part);
        }
        ShardChunk.Builder chunk =
                ShardChunk.newBuilder()
                        .setUploadId(uploadId)
                        .setOffset(offset)
                        .setData(data)
                        .setChecksum((int) checksum.getValue());
        if (offset == 0) {
            chunk.setHeader(shard.header());
        }
        offset += data.size();
        return chunk.build();
    }
}
