package io.spotline.format.source;

import io.spotline.protocol.message.InputSplit;
import io.spotline.storage.object.ObjectInfo;

/** Converts between stored objects and their splits. */
public final class InputSplits {
    private InputSplits() {}

    /** Returns a split without a byte range. */
    public static InputSplit convertToSplit(ObjectInfo object) {
        return InputSplit.newBuilder()
                .setUri(object.uri())
                .setObjectLength(object.length())
                .setEtag(object.etag())
                .setLogicalUri(object.logicalUri().equals(object.uri()) ? "" : object.logicalUri())
                .build();
    }

    public static ObjectInfo convertToObject(InputSplit split) {
        return new ObjectInfo(split.getUri(), split.getObjectLength(), split.getEtag());
    }

    /** Returns the URI that the source's glob matched. */
    public static String getLogicalUri(InputSplit split) {
        return split.getLogicalUri().isEmpty() ? split.getUri() : split.getLogicalUri();
    }

    /** The end of a split bounds the first request of a stream. */
    static InputSplit limitRequest(InputSplit split, long endOffset) {
        return split.toBuilder().setEndOffset(Math.min(endOffset, split.getObjectLength())).build();
    }
}
