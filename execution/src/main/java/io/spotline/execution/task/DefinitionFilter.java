package io.spotline.execution.task;

import io.spotline.protocol.DefinitionSet;
import io.spotline.protocol.message.HeaderDefinition;
import java.util.Optional;

/** Selects the header definitions that an attempt sends to the leader, and bounds their size. */
final class DefinitionFilter {
    static final int MAX_LATER_HEADER_BYTES = 1 << 20;
    // Only one task of a source reports first headers.
    private static final int MAX_FIRST_HEADER_BYTES = 8 << 20;

    private final DefinitionSet reported = new DefinitionSet();
    private long laterHeaderBytes;
    private long firstHeaderBytes;

    /**
     * Returns {@code definition}, an overflow marker, or empty if the result would be redundant.
     */
    Optional<HeaderDefinition> filterDefinition(HeaderDefinition definition) {
        boolean exceedsLimit =
                definition.getIsInLaterHeader()
                        ? laterHeaderBytes >= MAX_LATER_HEADER_BYTES
                        : firstHeaderBytes >= MAX_FIRST_HEADER_BYTES;
        HeaderDefinition result =
                exceedsLimit ? DefinitionSet.createOverflowMarker(definition) : definition;
        if (!reported.addDefinition(result)) {
            return Optional.empty();
        }
        if (result.getIsInLaterHeader()) {
            laterHeaderBytes += result.getSerializedSize();
        } else {
            firstHeaderBytes += result.getSerializedSize();
        }
        return Optional.of(result);
    }
}
