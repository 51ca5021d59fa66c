package io.spotline.coordinator.metadata;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.StoredEnvelope;
import io.spotline.storage.object.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Adds a format version and a checksum to everything that a coordinator stores. */
public final class StoredFormat {
    /** A coordinator refuses a later version, so it never leads a job that a later one has led. */
    static final int FORMAT_VERSION = Releases.PROTOCOL_VERSION;

    /** The checksums of earlier versions cover only the payload. */
    private static final int FIRST_CHECKSUMMED_VERSION = 6;

    private StoredFormat() {}

    public static byte[] encodeMessage(MessageLite message) {
        return encodePayload(message.toByteString());
    }

    /** Durably replaces {@code file}. */
    public static void writeMessage(Path file, MessageLite message) throws IOException {
        LocalFiles.replaceFile(file, encodeMessage(message));
    }

    public static <T> T readMessage(Path file, Parser<T> parser) throws IOException {
        return decodeMessage(Files.readAllBytes(file), parser, file);
    }

    /** {@code payload} is an encoded message. */
    public static byte[] encodePayload(ByteString payload) {
        return encodePayload(payload, FORMAT_VERSION);
    }

    /** Encodes {@code message} with the format version of {@code storedBytes}, a valid envelope. */
    static byte[] encodeInVersionOf(MessageLite message, byte[] storedBytes) throws IOException {
        return encodePayload(
                message.toByteString(), StoredEnvelope.parseFrom(storedBytes).getFormatVersion());
    }

    public static byte[] encodePayload(ByteString payload, int formatVersion) {
        return StoredEnvelope.newBuilder()
                .setFormatVersion(formatVersion)
                .setPayloadCrc32C(computeChecksum(payload, formatVersion))
                .setPayload(payload)
                .build()
                .toByteArray();
    }

    /** {@code origin} names the file or object in error messages. */
    public static <T> T decodeMessage(byte[] bytes, Parser<T> parser, Object origin)
            throws UnusableStateException {
        try {
            // The payload is a view of bytes. Its own parser copies, so the result keeps no view.
            CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
            input.enableAliasing(true);
            StoredEnvelope envelope = StoredEnvelope.parseFrom(input);
            int formatVersion = envelope.getFormatVersion();
            if (formatVersion < 1
                    || envelope.getPayloadCrc32C()
                            != computeChecksum(envelope.getPayload(), formatVersion)) {
                throw new UnusableStateException(origin + " is corrupt: checksum mismatch");
            }
            if (formatVersion > FORMAT_VERSION) {
                throw new NewerFormatException(
                        "%s has format version %d, but this release reads only up to %d; upgrade it"
                                .formatted(origin, formatVersion, FORMAT_VERSION));
            }
            return parser.parseFrom(envelope.getPayload());
        } catch (UnusableStateException e) {
            throw e;
        } catch (IOException e) {
            throw new UnusableStateException(origin + " is corrupt: " + e.getMessage());
        }
    }

    private static int computeChecksum(ByteString payload, int formatVersion) {
        CRC32C checksum = new CRC32C();
        if (formatVersion >= FIRST_CHECKSUMMED_VERSION) {
            checksum.update(Ints.toByteArray(formatVersion));
        }
        checksum.update(payload.asReadOnlyByteBuffer());
        return (int) checksum.getValue();
    }
}
