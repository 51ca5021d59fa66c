package io.spotline.format.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.google.protobuf.ByteString;
import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.HeaderFormat;
import io.spotline.api.InputFormat;
import io.spotline.protocol.message.InputSplit;
import io.spotline.storage.object.ObjectStore;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The headers of many files as one compressed value. Most of their lines are usually the same. */
public final class PinnedHeaders {
    // The lines of one header are found again in the previous one, if that is within 16 MiB.
    private static final int WINDOW_LOG = 24;

    private static final ByteString CRAM_3_SIGNATURE = ByteString.copyFromUtf8("CRAM\3");

    private PinnedHeaders() {}

    /** Reads the headers of those {@code objects} that a source would parse. */
    public static ByteString encodeHeaders(
            ObjectStore store, List<InputSplit> objects, HeaderFormat<?> format)
            throws IOException {
        ByteString.Output content = ByteString.newOutput();
        try (var output =
                new DataOutputStream(
                        new BufferedOutputStream(
                                new ZstdOutputStreamNoFinalizer(content).setLong(WINDOW_LOG)))) {
            for (InputSplit object : SplitPlanner.markIndexFiles(objects)) {
                if (object.getObjectLength() > 0 && !object.getIndexFile()) {
                    verifyObject(store, object);
                    List<String> lines = readHeader(store, object, format);
                    output.writeInt(lines.size());
                    writeText(output, InputSplits.getLogicalUri(object));
                    for (String line : lines) {
                        writeText(output, line);
                    }
                }
            }
            output.writeInt(-1);
        }
        return content.toByteString();
    }

    /** Returns the lines by URI. Equal lines share their memory. */
    public static Map<String, List<String>> decodeHeaders(ByteString content) throws IOException {
        Map<String, List<String>> linesByUri = new LinkedHashMap<>();
        Map<String, String> distinctLines = new HashMap<>();
        try (var input =
                new DataInputStream(
                        new BufferedInputStream(
                                new ZstdInputStreamNoFinalizer(content.newInput())))) {
            for (int lineCount; (lineCount = input.readInt()) >= 0; ) {
                String uri = readText(input);
                List<String> lines = new ArrayList<>();
                while (lines.size() < lineCount) {
                    lines.add(distinctLines.computeIfAbsent(readText(input), line -> line));
                }
                linesByUri.put(uri, List.copyOf(lines));
            }
        }
        return Collections.unmodifiableMap(linesByUri);
    }

    /** Compares a file of a committed output with its digest, unless its header has a checksum. */
    private static void verifyObject(ObjectStore store, InputSplit object) throws IOException {
        if (object.getDigest().isEmpty()) {
            return;
        }
        try (var content =
                new BufferedInputStream(store.openObject(InputSplits.convertToObject(object), 0))) {
            content.mark(Compression.SIGNATURE_BYTES);
            byte[] prefix = content.readNBytes(Compression.SIGNATURE_BYTES);
            content.reset();
            if (Compression.identifyCompression(prefix) != Compression.BGZF
                    && !ByteString.copyFrom(prefix).startsWith(CRAM_3_SIGNATURE)) {
                InputVerifier.verifyContent(object, content, () -> {});
            }
        }
    }

    private static List<String> readHeader(
            ObjectStore store, InputSplit object, HeaderFormat<?> format) throws IOException {
        List<String> lines = new ArrayList<>();
        SourceReader.readObject(
                InputSplits.getLogicalUri(object),
                object.getObjectLength(),
                (_, offset) -> store.openObject(InputSplits.convertToObject(object), offset),
                new InputFormat<String>() {
                    @Override
                    public Class<String> getRecordType() {
                        return String.class;
                    }

                    @Override
                    public boolean isSplittable() {
                        return false;
                    }

                    @Override
                    public void readRecords(FileSplit file, Emitter<String> output)
                            throws IOException {
                        format.readHeader(file).forEach(output::emit);
                    }
                },
                lines::add);
        return lines;
    }

    private static void writeText(DataOutputStream output, String text) throws IOException {
        byte[] bytes = text.getBytes(UTF_8);
        output.writeInt(bytes.length);
        output.write(bytes);
    }

    private static String readText(DataInputStream input) throws IOException {
        return new String(input.readNBytes(input.readInt()), UTF_8);
    }
}
