package io.spotline.worker.concurrent;

import io.spotline.protocol.message.WorkerEvent;

/**
 * Takes events for the leader. Call it on the worker loop, in the action that changes the state.
 */
@FunctionalInterface
public interface EventSink {
    void reportEvent(WorkerEvent.Builder event);
}
