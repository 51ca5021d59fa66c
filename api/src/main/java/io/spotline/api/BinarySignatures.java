package io.spotline.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.regex.Pattern;

/** Recognizes archives and other binary files, so that a text format does not parse them. */
public final class BinarySignatures {
    /** The number of leading bytes that {@link #rejectBinaryContent} examines. */
    public static final int PREFIX_BYTES = 265;

    private record Signature(String formatName, Pattern pattern, String advice) {
        Signature(String formatName, String regex, String advice) {
            this(formatName, Pattern.compile(regex, Pattern.DOTALL), advice);
        }
    }

    private static final String EXTRACT = "extract its files";
    private static final String RECOMPRESS = "recompress it with bgzip, gzip or zstd";
    private static final String CONVERT = "convert it to text";
    private static final Signature NUL_SIGNATURE =
            new Signature(
                    "UTF-16, zero-filled or binary (it has NUL bytes)",
                    ".*?\\x00",
                    "convert it to UTF-8, or copy it again");
    private static final List<Signature> SIGNATURES =
            List.of(
                    new Signature("a tar archive", ".{257}ustar(  )?\\x00", EXTRACT),
                    new Signature(
                            "a zip archive or an Excel workbook",
                            "PK(\\x03\\x04|\\x05\\x06|\\x07\\x08)",
                            "extract its files, or save it as CSV"),
                    new Signature("a 7z archive", "7z\\xBC\\xAF", EXTRACT),
                    new Signature("a RAR archive", "Rar!\\x1A\\x07", EXTRACT),
                    new Signature("bzip2 data", "BZh[1-9](1AY&SY|\\x17rE8P)", RECOMPRESS),
                    new Signature("xz data", "\\xFD7zXZ\\x00", RECOMPRESS),
                    new Signature("LZ4 data", "\\x04\"M\\x18|\\x02!L\\x18", RECOMPRESS),
                    new Signature("Snappy data", "\\xFF\\x06\\x00\\x00sNaPpY", RECOMPRESS),
                    new Signature("compress (.Z) data", "\\x1F\\x9D", RECOMPRESS),
                    new Signature(
                            "compressed twice", "\\x1F\\x8B|\\(\\xB5/\\xFD", "decompress it once"),
                    new Signature("BAM", "BAM\\x01", "read it with BamFormat"),
                    new Signature("CRAM", "CRAM[\\x01-\\x04]", "read it with CramFormat"),
                    new Signature("BCF", "BCF[\\x02\\x04]", "convert it with bcftools view"),
                    new Signature("a BAM or tabix index", "(BAI|TBI|CSI)\\x01", "narrow the glob"),
                    new Signature("Parquet", "PAR1\\x15", CONVERT),
                    new Signature("Avro", "Obj\\x01", CONVERT),
                    NUL_SIGNATURE);

    private BinarySignatures() {}

    /**
     * Throws a {@link MalformedRecordException} that names the binary format, if there is one.
     *
     * @param prefix the start of a file's decompressed content
     * @param length at least {@link #PREFIX_BYTES}, unless the content is shorter
     */
    public static void rejectBinaryContent(byte[] prefix, int length) {
        rejectBinaryContent(prefix, length, /* acceptsNul= */ false);
    }

    static void rejectBinaryContent(byte[] prefix, int length, boolean acceptsNul) {
        String text = new String(prefix, 0, Math.min(length, PREFIX_BYTES), ISO_8859_1);
        for (Signature signature : SIGNATURES) {
            if (!(acceptsNul && signature.equals(NUL_SIGNATURE))
                    && signature.pattern().matcher(text).lookingAt()) {
                throw new MalformedRecordException(
                        "the file is %s, not text; %s"
                                .formatted(signature.formatName(), signature.advice()));
            }
        }
    }
}
