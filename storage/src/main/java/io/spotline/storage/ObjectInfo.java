package io.spotline.storage;

/** One version of an object. {@code etag} is opaque and changes when the object changes. */
public record ObjectInfo(String uri, long length, String etag) {}
