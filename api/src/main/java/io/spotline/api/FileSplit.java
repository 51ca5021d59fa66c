package io.spotline.api;

/** The part of an input file that one task reads. */
public interface FileSplit {
    /** Returns the file's name without its directory. */
    String getFileName();
}
