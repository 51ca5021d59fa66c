package io.spotline.execution.pipe;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.task.BroadcastCache;
import io.spotline.execution.task.TaskContext;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/** The interpreters of one job that no task of this worker uses. Thread-safe. */
final class InterpreterPool implements BroadcastCache.Releasable {
    /** Covers the gap between a slot's tasks. Idle memory is in no task's reservation. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

    private static final int NO_STAGE = -1;
    private static final ScheduledThreadPoolExecutor CLOSER = createCloser();

    /** Its identity denotes one period of idleness. */
    private static final class Entry {
        final Interpreter interpreter;

        Entry(Interpreter interpreter) {
            this.interpreter = interpreter;
        }
    }

    private final List<Entry> entries = new ArrayList<>();

    private static ScheduledThreadPoolExecutor createCloser() {
        ScheduledThreadPoolExecutor closer =
                new ScheduledThreadPoolExecutor(
                        1, action -> CommandProcess.createThread("interpreter-closer", action));
        closer.setKeepAliveTime(IDLE_TIMEOUT.toMillis(), MILLISECONDS);
        closer.allowCoreThreadTimeOut(true);
        return closer;
    }

    static InterpreterPool getPool(TaskContext task) {
        return task.getBroadcastCache()
                .getTable(NO_STAGE, InterpreterPool.class, InterpreterPool::new);
    }

    /** Returns an idle or a new interpreter, which the caller releases or closes. */
    Interpreter takeInterpreter(OperatorContext context, BatchFunction<?, ?> function)
            throws IOException {
        // The task's use of the same copies keeps the interpreter's files on the disk.
        Interpreter.Key key =
                new Interpreter.Key(function, SideFiles.getFiles(context, function.getCommand()));
        Interpreter interpreter = removeInterpreter(key, context.task());
        if (interpreter == null) {
            return new Interpreter(context, key);
        }
        interpreter.attachTask(context);
        return interpreter;
    }

    private synchronized @Nullable Interpreter removeInterpreter(
            Interpreter.Key key, TaskContext task) {
        for (Entry entry : entries.reversed()) {
            if (entry.interpreter.canServe(key)
                    && entry.interpreter.getDirectory().hasFaultObservationOf(task)) {
                entries.remove(entry);
                return entry.interpreter;
            }
        }
        return null;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    void releaseInterpreter(Interpreter interpreter) {
        interpreter.finishTask();
        Entry entry = new Entry(interpreter);
        synchronized (this) {
            entries.add(entry);
        }
        CLOSER.schedule(() -> closeIfIdle(entry), IDLE_TIMEOUT.toMillis(), MILLISECONDS);
    }

    private void closeIfIdle(Entry entry) {
        synchronized (this) {
            if (!entries.remove(entry)) {
                return;
            }
        }
        entry.interpreter.close();
    }

    @Override
    public void releaseResources() {
        List<Entry> idleEntries;
        synchronized (this) {
            idleEntries = List.copyOf(entries);
        }
        idleEntries.forEach(this::closeIfIdle);
    }
}
