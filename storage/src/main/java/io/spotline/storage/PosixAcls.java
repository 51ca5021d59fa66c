package io.spotline.storage;

import static io.spotline.storage.NativeFunctions.callFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;

/** Linux's POSIX ACLs, for which the JDK has no API. */
final class PosixAcls {
    private static final List<String> ATTRIBUTE_NAMES =
            List.of("system.posix_acl_access", "system.posix_acl_default");

    private PosixAcls() {}

    /** Removes the ACLs that {@code target} has inherited and {@code source} does not have. */
    static void removeAclsAbsentFrom(Path source, Path target) throws IOException {
        if (!"Linux".equals(System.getProperty("os.name"))) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment sourcePath = arena.allocateFrom(source.toString());
            MemorySegment targetPath = arena.allocateFrom(target.toString());
            for (String attributeName : ATTRIBUTE_NAMES) {
                MemorySegment name = arena.allocateFrom(attributeName);
                if (hasAttribute(targetPath, name)
                        && !hasAttribute(sourcePath, name)
                        && callFunction(
                                        "removexattr",
                                        FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS),
                                        targetPath,
                                        name)
                                != 0) {
                    throw new IOException(
                            "cannot remove attribute=" + attributeName + " from " + target);
                }
            }
        }
    }

    private static boolean hasAttribute(MemorySegment path, MemorySegment name) throws IOException {
        return callFunction(
                        "getxattr",
                        FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG),
                        path,
                        name,
                        MemorySegment.NULL,
                        0L)
                >= 0;
    }
}
