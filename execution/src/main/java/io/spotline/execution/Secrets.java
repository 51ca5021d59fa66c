package io.spotline.execution;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Replaces the store's credentials, which job code and commands inherit in their environment, in
 * logs and failure messages. Apply it before a text is wrapped or truncated.
 */
public final class Secrets {
    private static final String REPLACEMENT = "[redacted]";
    // A shorter value, such as "test", is also part of ordinary text.
    private static final int MIN_SECRET_LENGTH = 8;
    private static final List<String> VALUES =
            Stream.of(
                            "AWS_SECRET_ACCESS_KEY",
                            "AWS_SESSION_TOKEN",
                            "AWS_CONTAINER_AUTHORIZATION_TOKEN")
                    .map(System::getenv)
                    .filter(Objects::nonNull)
                    .map(String::strip)
                    .filter(value -> value.length() >= MIN_SECRET_LENGTH)
                    .toList();

    /** {@code VALUES} with one char per UTF-8 byte, to search bytes of any encoding. */
    private static final List<String> ENCODED_VALUES =
            VALUES.stream().map(value -> new String(value.getBytes(UTF_8), ISO_8859_1)).toList();

    private Secrets() {}

    public static String redactText(String text) {
        return replaceValues(text, VALUES);
    }

    /**
     * Returns a thread-safe stream that withholds a possible prefix of a secret until the next
     * write or {@code close}, so that a secret is also found if it spans several writes.
     *
     * @param lock is held during each call of {@code output}
     */
    public static OutputStream redactStream(OutputStream output, Object lock) {
        return new RedactingStream(output, lock);
    }

    private static String replaceValues(String text, List<String> values) {
        return values.stream().reduce(text, (result, value) -> result.replace(value, REPLACEMENT));
    }

    private static final class RedactingStream extends FilterOutputStream {
        private final Object lock;
        private String withheldText = "";

        RedactingStream(OutputStream output, Object lock) {
            super(output);
            this.lock = lock;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            synchronized (lock) {
                writeText(new String(bytes, offset, length, ISO_8859_1));
            }
        }

        private void writeText(String newText) throws IOException {
            String text = replaceValues(withheldText + newText, ENCODED_VALUES);
            int prefixIndex = text.length();
            for (String value : ENCODED_VALUES) {
                int index = Math.max(0, text.length() - value.length());
                while (index < prefixIndex
                        && !text.regionMatches(index, value, 0, text.length() - index)) {
                    index++;
                }
                prefixIndex = Math.min(prefixIndex, index);
            }
            withheldText = text.substring(prefixIndex);
            out.write(text.substring(0, prefixIndex).getBytes(ISO_8859_1));
        }

        @Override
        public void close() throws IOException {
            synchronized (lock) {
                out.write(withheldText.getBytes(ISO_8859_1));
                withheldText = "";
                out.close();
            }
        }
    }
}
