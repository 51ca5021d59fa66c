package io.spotline.testbed.store;

import io.spotline.storage.output.PublicationGuard;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The guard of a current leader, which lists attempts and refusals. */
class RecordingGuard implements PublicationGuard {
    final List<String> events = new ArrayList<>();

    @Override
    public boolean isCurrentLeader() {
        return true;
    }

    @Override
    public boolean wasRefused() {
        return events.contains("refusal");
    }

    @Override
    public void beginAttempt() throws IOException {
        events.add("attempt");
    }

    @Override
    public void recordRefusal() throws IOException {
        events.add("refusal");
    }
}
