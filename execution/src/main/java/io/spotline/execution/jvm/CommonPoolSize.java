package io.spotline.execution.jvm;

import io.spotline.protocol.message.JobStart;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.Set;

/**
 * A parallel stream's floating-point sum depends on the size of the common pool. The launcher fixes
 * that size, but up to release 0.2.0 it followed the core count. An unfinished job of such a
 * release therefore runs its parallel streams in a dedicated JVM with the JDK's default.
 */
public final class CommonPoolSize {
    private static final String PROPERTY = "java.util.concurrent.ForkJoinPool.common.parallelism";
    private static final Set<String> METHOD_NAMES =
            Set.of(
                    "parallel",
                    "parallelStream",
                    "parallelPrefix",
                    "getCommonPoolParallelism",
                    "commonPool");

    private CommonPoolSize() {}

    public static boolean needsJdkDefault(JobStart start) {
        return start.getGraph().getFormatVersion() == 0;
    }

    /** Call before the first use of the common pool. */
    public static void restoreJdkDefault() {
        System.clearProperty(PROPERTY);
    }

    public static boolean mayUseParallelStream(byte[] classFile) {
        try {
            for (PoolEntry entry : ClassFile.of().parse(classFile).constantPool()) {
                if (entry instanceof MemberRefEntry member
                        && (METHOD_NAMES.contains(member.name().stringValue())
                                || member.owner()
                                        .name()
                                        .equalsString("java/util/stream/StreamSupport"))) {
                    return true;
                }
            }
        } catch (IllegalArgumentException _) {
            // The JVM refuses a malformed class file, with a better message.
        }
        return false;
    }
}
