package io.spotline.query;

/** A job's own record, with the qualified name of a row class that SQL generates. */
public record Row0(long[] values) {}
