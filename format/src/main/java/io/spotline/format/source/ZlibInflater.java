package io.spotline.format.source;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/** Inflates with the JDK's zlib. */
final class ZlibInflater implements MemberInflater {
    private final Inflater inflater = new Inflater(/* nowrap= */ true);
    private final CRC32 checksum = new CRC32();
    private final ByteBuffer trailer =
            ByteBuffer.allocate(2 * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);

    @Override
    public boolean inflateBytes(ByteBuffer input, ByteBuffer output) throws DataFormatException {
        if (!inflater.finished()) {
            int startPosition = output.position();
            inflater.setInput(input);
            checksum.update(output.slice(startPosition, inflater.inflate(output)));
        }
        while (inflater.finished() && trailer.hasRemaining() && input.hasRemaining()) {
            trailer.put(input.get());
        }
        if (trailer.hasRemaining()) {
            return false;
        }
        if (trailer.getInt(0) != (int) checksum.getValue()
                || trailer.getInt(Integer.BYTES) != (int) inflater.getBytesWritten()) {
            throw new DataFormatException(CHECKSUM_MESSAGE);
        }
        return true;
    }

    @Override
    public void close() {
        inflater.end();
    }
}
