package io.spotline.execution.capture;

/**
 * The digests of one operator's functions, for the comparison with another job. See {@code
 * StageIdentity}.
 *
 * @param comparesReferences whether the functions can tell a record from its decoded copy
 */
public record OperatorIdentity(
        long codeDigest,
        long valueDigest,
        long jarDigest,
        boolean isUnknown,
        boolean isOpaque,
        boolean comparesReferences) {}
