package io.spotline.execution.operator;

import io.spotline.api.Emitter;
import io.spotline.api.MalformedRecordException;
import io.spotline.execution.task.SideOutputCollector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The emitter that job code receives. Operators are single-threaded, so it admits one thread at a
 * time, and only between {@link #beginCall} and {@link #endCall}.
 *
 * <p>Its lock is biased: the function's caller needs no atomic instruction until another thread
 * emits. See journal/repeated-execution.md.
 */
public abstract class SerialEmitter<T> implements Emitter<T> {
    private static final long REVOCATION_POLL_NANOS = 50_000;
    private static final VarHandle IS_IN_CALL = findFlag("isInCall");
    private static final VarHandle IS_HELD_BY_CALLER = findFlag("isHeldByCaller");

    private final OperatorContext context;

    private final ReentrantLock sharedLock = new ReentrantLock();
    private Thread caller = Thread.currentThread();
    boolean hasEmittedInCall;

    /** Whether the bias is revoked, after which all threads take {@link #sharedLock}. */
    private volatile boolean isShared;

    // The caller writes these two with plain stores and release fences, which are free on x86. C1
    // would compile an opaque or a release store as a volatile one.
    private boolean isInCall;

    @SuppressWarnings("UnusedVariable") // Read through IS_HELD_BY_CALLER.
    private boolean isHeldByCaller;

    SerialEmitter(OperatorContext context) {
        this.context = context;
    }

    public static <T> SerialEmitter<T> createEmitter(OperatorContext context, Emitter<T> output) {
        return context.specializeTemplate(ForwardingEmitter.class, context, output);
    }

    /** Call before job code receives this emitter. */
    @SuppressWarnings("ReferenceEquality")
    public final void beginCall() {
        // The comparison avoids a garbage collector barrier for each record.
        if (caller != Thread.currentThread()) {
            caller = Thread.currentThread();
        }
        hasEmittedInCall = false;
        VarHandle.releaseFence();
        isInCall = true;
    }

    /** Call when the job code has returned or thrown. Waits for another thread's current record. */
    @SuppressWarnings("LockNotBeforeTry")
    public final void endCall() {
        isInCall = false;
        if (isShared) {
            sharedLock.lock();
            sharedLock.unlock();
        }
    }

    /**
     * Like {@link OperatorContext#rejectOrFail}, for a call that has thrown {@code cause}. Emitted
     * records cannot be withdrawn, so a call that has emitted cannot reject its {@code record}.
     */
    void rejectOrFail(Object record, Throwable cause) {
        endCall();
        if (hasEmittedInCall
                && cause instanceof MalformedRecordException
                && context.task().allowsBadRecords()) {
            MalformedRecordException refusal =
                    new MalformedRecordException(
                            "cannot skip a bad record after its function has emitted; validate the whole record before the first emit: "
                                    + cause.getMessage());
            refusal.addSuppressed(cause);
            throw context.recordFailure(record, refusal);
        }
        context.rejectOrFail(record, cause);
    }

    final void emitFromAnyThread(Emitter<T> output, T record) {
        SideOutputCollector.runWithCollector(
                context.task().getSideOutput(), () -> output.emit(record));
    }

    /** Returns the argument for {@link #releaseLock}. */
    @SuppressWarnings("ReferenceEquality")
    final boolean acquireLock() {
        if (caller == Thread.currentThread()) {
            isHeldByCaller = true;
            if (!isShared && isInCall) {
                return true;
            }
            releaseLock(true);
        }
        acquireSharedLock();
        return false;
    }

    final void releaseLock(boolean isBiased) {
        if (isBiased) {
            VarHandle.releaseFence();
            isHeldByCaller = false;
        } else {
            sharedLock.unlock();
        }
    }

    @SuppressWarnings({"LockNotBeforeTry", "ReturnValueIgnored"})
    private void acquireSharedLock() {
        sharedLock.lock();
        if (!isShared) {
            isShared = true;
            // The JVM suspends the caller for this, which is the fence that the caller omits: its
            // earlier stores are visible afterwards, and its later loads see isShared.
            caller.getStackTrace();
            while ((boolean) IS_HELD_BY_CALLER.getAcquire(this)) {
                LockSupport.parkNanos(REVOCATION_POLL_NANOS);
            }
        }
        if (!(boolean) IS_IN_CALL.getAcquire(this)) {
            sharedLock.unlock();
            throw context.recordFailure(
                    null,
                    new IllegalStateException(
                            "Thread '%s' used an Emitter or a Lookup after the call that received it had returned; wait for all threads before returning"
                                    .formatted(Thread.currentThread().getName())));
        }
    }

    private static VarHandle findFlag(String fieldName) {
        try {
            return MethodHandles.lookup()
                    .findVarHandle(SerialEmitter.class, fieldName, boolean.class);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError(fieldName, exception);
        }
    }
}
