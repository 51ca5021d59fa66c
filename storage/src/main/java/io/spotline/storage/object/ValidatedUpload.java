package io.spotline.storage.object;

/**
 * An upload whose checksum the store has confirmed, so that nobody needs to read it back.
 *
 * @param digest of the bytes that were sent; see {@link ContentDigests}
 */
public record ValidatedUpload(ObjectInfo version, String digest) {}
