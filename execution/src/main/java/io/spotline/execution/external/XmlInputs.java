package io.spotline.execution.external;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FilterInputStream;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.util.List;
import java.util.regex.Pattern;
import javax.xml.transform.sax.SAXSource;
import javax.xml.transform.stream.StreamSource;
import org.jspecify.annotations.Nullable;
import org.xml.sax.InputSource;

/**
 * Observes one input of an XML parser for a reference to another document. The JDK opens that
 * itself, and its classes have no probes.
 */
final class XmlInputs {
    private static final int OVERLAP_LENGTH = 256;

    /** Each match of {@link #REFERENCE} contains one of these, which are faster to find. */
    private static final List<String> KEYWORDS =
            List.of("SYSTEM", "PUBLIC", "include", "import", "redefine", "document");

    /** An external DTD or entity, or an inclusion of XInclude, XML Schema or XSLT. */
    private static final Pattern REFERENCE =
            Pattern.compile(
                    "\\s(SYSTEM|PUBLIC)\\s+['\"]|[<:](include|import|redefine)\\s|\\bdocument\\(");

    private final Runnable recordReference;
    private String previousText = "";

    XmlInputs(Runnable recordReference) {
        this.recordReference = recordReference;
    }

    /** Returns an equivalent of {@code operand} to pass to the parser. */
    @Nullable Object observeOperand(@Nullable Object operand) {
        return switch (operand) {
            case InputStream stream -> observeStream(stream);
            case Reader reader -> observeReader(reader);
            case InputSource source when source.getClass() == InputSource.class ->
                    observeSource(source);
            case SAXSource source when source.getClass() == SAXSource.class ->
                    source.getInputSource() == null
                            ? source
                            : new SAXSource(
                                    source.getXMLReader(), observeSource(source.getInputSource()));
            case StreamSource source when source.getClass() == StreamSource.class -> {
                StreamSource copy = new StreamSource(source.getSystemId());
                copy.setPublicId(source.getPublicId());
                copy.setInputStream(observeStream(source.getInputStream()));
                copy.setReader(observeReader(source.getReader()));
                yield copy;
            }
            case InputSource _, SAXSource _, StreamSource _ -> {
                // A subclass cannot be copied.
                recordReference.run();
                yield operand;
            }
            case String option
                    when option.endsWith("/schemaLanguage")
                            || option.endsWith("/validation/schema") -> {
                // With this option, the parser opens the document's schemaLocation.
                recordReference.run();
                yield operand;
            }
            case null, default -> operand;
        };
    }

    private InputSource observeSource(InputSource source) {
        InputSource copy = new InputSource(source.getSystemId());
        copy.setPublicId(source.getPublicId());
        copy.setEncoding(source.getEncoding());
        copy.setByteStream(observeStream(source.getByteStream()));
        copy.setCharacterStream(observeReader(source.getCharacterStream()));
        return copy;
    }

    private @Nullable InputStream observeStream(@Nullable InputStream stream) {
        if (stream == null) {
            return null;
        }
        return new FilterInputStream(stream) {
            @Override
            public int read() throws IOException {
                return scanCharacter(in.read());
            }

            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                int count = in.read(bytes, offset, length);
                scanText(new String(bytes, offset, Math.max(count, 0), ISO_8859_1));
                return count;
            }
        };
    }

    private @Nullable Reader observeReader(@Nullable Reader reader) {
        if (reader == null) {
            return null;
        }
        return new FilterReader(reader) {
            @Override
            public int read() throws IOException {
                return scanCharacter(in.read());
            }

            @Override
            public int read(char[] characters, int offset, int length) throws IOException {
                int count = in.read(characters, offset, length);
                scanText(new String(characters, offset, Math.max(count, 0)));
                return count;
            }
        };
    }

    private int scanCharacter(int character) {
        if (character >= 0) {
            scanText(Character.toString(character));
        }
        return character;
    }

    /** Without its zero bytes, the markup of UTF-16 is ASCII. */
    private void scanText(String chunk) {
        String text = previousText + chunk.replace("\0", "");
        if (KEYWORDS.stream().anyMatch(text::contains) && REFERENCE.matcher(text).find()) {
            recordReference.run();
        }
        previousText = text.substring(Math.max(0, text.length() - OVERLAP_LENGTH));
    }
}
