package io.spotline.worker.shuffle;

import io.spotline.protocol.message.ReadPriority;
import java.io.IOException;

/** What the parts of an {@link InputFetch} report to it. Confined to the worker loop. */
interface FetchProgress {
    /** Returns whether the fetch has succeeded, failed or been cancelled. */
    boolean isFinished();

    ReadPriority getPriority();

    void addVerifiedSlices(int sliceCount);

    /** Takes back a slice that was not delivered. The next {@link #continueFetch} assigns it. */
    void unassignSlice(InputSlice slice);

    /** Returns whether {@code slice}, whose holder is marked as slow, should be read elsewhere. */
    boolean hasBetterHolder(InputSlice slice);

    /** Records whether the relay of {@code slice} lacked its stripe, or did not answer. */
    void setStripeMissing(InputSlice slice, boolean isMissing);

    void failFetch(IOException cause);

    /** Sends the requests that are due, and detects completion. Call it after every event. */
    void continueFetch();
}
