package io.spotline.execution.loader;

import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;

/**
 * Creates the threads of the common pool, which runs parallel streams; the launcher names this
 * class in a system property. All jobs share these threads, so their context class loader is that
 * of the job whose code asks for it.
 */
public final class CommonPoolThreadFactory implements ForkJoinPool.ForkJoinWorkerThreadFactory {
    @Override
    public ForkJoinWorkerThread newThread(ForkJoinPool pool) {
        ForkJoinWorkerThread thread = new PoolThread(pool);
        thread.setContextClassLoader(ClassLoader.getSystemClassLoader());
        return thread;
    }

    private static final class PoolThread extends ForkJoinWorkerThread {
        PoolThread(ForkJoinPool pool) {
            super(null, pool, /* preserveThreadLocals= */ false);
        }

        @Override
        public ClassLoader getContextClassLoader() {
            ClassLoader assignedLoader = super.getContextClassLoader();
            if (!equals(currentThread())
                    || !ClassLoader.getSystemClassLoader().equals(assignedLoader)) {
                return assignedLoader;
            }
            return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                    .walk(
                            frames ->
                                    frames.map(frame -> frame.getDeclaringClass().getClassLoader())
                                            .filter(JobClassLoader.class::isInstance)
                                            .findFirst())
                    .orElse(assignedLoader);
        }
    }
}
