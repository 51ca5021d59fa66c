package io.spotline.execution.jvm;

import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.Optional;

/**
 * Reports the start of a class's static initializer to its loader. The JVM has no public query for
 * that.
 */
public final class InitializerProbe {
    private static final StackWalker STACK_WALKER =
            StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    public interface Listener {
        void recordInitializer(Class<?> type);
    }

    private InitializerProbe() {}

    /**
     * Returns {@code classFile} itself if it has no static initializer, and nothing if it is
     * malformed or has no room.
     */
    public static Optional<byte[]> insertProbe(byte[] classFile) {
        return CodeRewriter.prependToInitializer(classFile, InitializerProbe::addCall);
    }

    private static void addCall(CodeBuilder code) {
        code.invokestatic(
                ClassDesc.of(InitializerProbe.class.getName()),
                "recordCaller",
                ConstantDescs.MTD_void);
    }

    /** Only the inserted code calls this. */
    public static void recordCaller() {
        Class<?> caller = STACK_WALKER.getCallerClass();
        if (caller.getClassLoader() instanceof Listener listener) {
            listener.recordInitializer(caller);
        }
    }
}
