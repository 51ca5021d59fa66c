package io.spotline.genomics;

/**
 * One read, as the ASCII bytes of the file.
 *
 * @param title the title line without its {@code @}
 * @param qualities one byte per base, with the file's offset (usually 33) still included
 */
public record FastqRecord(byte[] title, byte[] bases, byte[] qualities) {}
