package io.spotline.execution.jvm;

import org.jspecify.annotations.Nullable;

/**
 * Gives job code the settings of a worker in another process, such as the client or a unit test.
 * The process gets its own settings back when the last open scope is closed. Thread-safe.
 */
public final class JobDefaultsScope implements AutoCloseable {
    private static @Nullable JvmSettings processSettings;
    private static int openScopeCount;

    private JobDefaultsScope() {}

    public static synchronized JobDefaultsScope openScope() {
        PortableMath.enablePortableMath();
        if (openScopeCount++ == 0) {
            processSettings = JvmSettings.captureSettings();
            JvmSettings.applyJobDefaults();
        }
        return new JobDefaultsScope();
    }

    @Override
    public void close() {
        closeScope();
    }

    private static synchronized void closeScope() {
        if (--openScopeCount == 0 && processSettings != null) {
            processSettings.restoreSettings();
        }
    }
}
