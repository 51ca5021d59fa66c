package io.spotline.execution.capture;

import java.util.Set;

/**
 * The digests of one operator's functions, for the comparison with another job. See {@code
 * StageIdentity}.
 */
public record OperatorIdentity(
        long codeDigest,
        long valueDigest,
        long jarDigest,
        boolean isUnknown,
        boolean usesLibrary,
        boolean holdsPipeline,
        Set<String> readerNames) {
    public boolean isOpaque() {
        return usesLibrary || holdsPipeline;
    }
}
