package io.spotline.genomics;

/**
 * A sequence, or one window of it.
 *
 * @param title the title line without its {@code >}
 * @param offset the zero-based index in the sequence of the first of {@code bases}
 */
public record FastaRecord(String title, long offset, byte[] bases) {
    /** Returns the title up to its first space or tab. */
    public String getName() {
        return title.split("[ \t]", 2)[0];
    }
}
