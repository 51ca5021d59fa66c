package io.spotline.format.source;

import io.spotline.protocol.message.AccessPoint;
import io.spotline.protocol.message.DecoderState;
import java.io.IOException;
import java.util.Optional;

/**
 * Connects a scan that has started before its access point exists with the scans of the adjacent
 * splits. What it sends can be lost.
 */
public interface ScanRelay {
    /** Waits for a guess of the state at the split's start. Empty once its access point exists. */
    Optional<DecoderState> awaitDecoderState() throws IOException;

    /** Waits until the split's access point is, or has been, in the {@link AccessPointStore}. */
    void awaitAccessPoint() throws IOException;

    void sendDecoderState(DecoderState endState);

    void sendAccessPoint(AccessPoint end);
}
