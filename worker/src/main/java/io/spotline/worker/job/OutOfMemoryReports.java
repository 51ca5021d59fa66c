package io.spotline.worker.job;

import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.concurrent.EventSink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Repeats the failures of attempts that have exhausted the heap. The collections before that error
 * can pause the worker beyond the leader's timeout, so that the first report is lost every time.
 * The next registration lists such an attempt as running, and its failure follows. Confined to the
 * worker loop.
 */
public final class OutOfMemoryReports {
    /** An older failure did not coincide with the loss of the connection. */
    private static final Duration MAX_AGE = Duration.ofSeconds(30);

    private record Report(RunningTask task, WorkerEvent failure, long timeNanos) {}

    private final List<Report> reports = new ArrayList<>();

    public void addFailure(RunningTask task, WorkerEvent failure) {
        removeExpiredReports();
        reports.add(new Report(task, failure, System.nanoTime()));
    }

    public void describeTasks(Registration.Builder registration) {
        removeExpiredReports();
        reports.forEach(report -> registration.addTasks(report.task()));
    }

    /** Call after the registration. Each failure is repeated once. */
    public void repeatFailures(EventSink events) {
        reports.forEach(report -> events.reportEvent(report.failure().toBuilder()));
        reports.clear();
    }

    private void removeExpiredReports() {
        reports.removeIf(report -> System.nanoTime() - report.timeNanos() > MAX_AGE.toNanos());
    }
}
