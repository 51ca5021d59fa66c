package io.spotline.examples;

import io.spotline.api.Emitter;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;

/** Writes LF-terminated ASCII lines, compressed if the file name ends with {@code .gz}. */
public final class LineWriter implements Emitter<String>, Closeable {
    private final OutputStream stream;

    public LineWriter(Path path) throws IOException {
        OutputStream file = Files.newOutputStream(path);
        boolean gzip = path.toString().endsWith(".gz");
        stream = new BufferedOutputStream(gzip ? new Level4GzipStream(file) : file, 1 << 18);
    }

    @Override
    public void emit(String line) {
        try {
            stream.write(line.getBytes(StandardCharsets.ISO_8859_1));
            stream.write('\n');
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void close() throws IOException {
        stream.close();
    }

    private static final class Level4GzipStream extends GZIPOutputStream {
        Level4GzipStream(OutputStream file) throws IOException {
            super(file, 1 << 16);
            def.setLevel(4);
        }
    }
}
