package io.spotline.api;

/**
 * How the part files of an output are written. Start from {@link #DEFAULT}.
 *
 * @param header lines that precede the records; empty for none
 * @param repeatsHeader whether every part has the header, rather than the first part only
 * @param extension replaces {@code .txt} or {@code .tsv} in file names; empty to keep those
 */
public record OutputOptions(
        Compression compression, String header, boolean repeatsHeader, String extension) {
    /** No compression and no header. */
    public static final OutputOptions DEFAULT = new OutputOptions(Compression.NONE, "", false, "");

    /** With each of these, the concatenation of the parts is a valid file too. */
    public enum Compression {
        NONE(""),
        GZIP(".gz"),
        /** Blocked gzip, which htslib can index and Spotline can split. */
        BGZF(".gz"),
        ZSTD(".zst");

        private final String suffix;

        Compression(String suffix) {
            this.suffix = suffix;
        }
    }

    public OutputOptions {
        if (!extension.matches("(\\.[A-Za-z0-9_]{1,16}){0,3}")) {
            throw new IllegalArgumentException(
                    "extension=\"" + extension + "\" must be a period and letters, as in \".sam\"");
        }
    }

    public OutputOptions withCompression(Compression compression) {
        return new OutputOptions(compression, header, repeatsHeader, extension);
    }

    /** Writes {@code header} to the first part, so that the concatenated parts have it once. */
    public OutputOptions withHeader(String header) {
        return new OutputOptions(compression, header, false, extension);
    }

    /** Writes {@code header} to every part, so that each can be read by itself. */
    public OutputOptions withHeaderInEveryPart(String header) {
        return new OutputOptions(compression, header, true, extension);
    }

    public OutputOptions withExtension(String extension) {
        return new OutputOptions(compression, header, repeatsHeader, extension);
    }

    /** Returns the end of a part file's name, such as {@code .tsv.gz}. */
    public String getFileSuffix(String defaultExtension) {
        return (extension.isEmpty() ? defaultExtension : extension) + compression.suffix;
    }
}
