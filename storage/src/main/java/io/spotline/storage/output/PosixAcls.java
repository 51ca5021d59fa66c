package io.spotline.storage.output;

import static io.spotline.storage.output.NativeFunctions.callFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Linux's POSIX ACLs, for which the JDK has no API. */
final class PosixAcls {
    static final String ACCESS_ACL = "system.posix_acl_access";
    static final String DEFAULT_ACL = "system.posix_acl_default";
    static final Principal OWNER = new Principal(0x01, -1);
    static final Principal OWNING_GROUP = new Principal(0x04, -1);
    static final Principal MASK = new Principal(0x10, -1);
    static final Principal OTHER = new Principal(0x20, -1);
    static final int USER_TAG = 0x02;
    static final int GROUP_TAG = 0x08;

    private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
    private static final int FORMAT_VERSION = 2;
    private static final int ENTRY_BYTES = 8;
    private static final int MAX_ATTRIBUTE_BYTES = 65536;
    private static final int ALL_PERMISSIONS = 7;
    private static final int WRITE_PERMISSION = 2;

    /** The subject of an ACL entry. Only a named user or group has an {@code id}. */
    record Principal(int tag, int id) {}

    private PosixAcls() {}

    /** Removes the ACLs that {@code target} has inherited and {@code source} does not have. */
    static void removeAclsAbsentFrom(Path source, Path target) throws IOException {
        for (String name : List.of(ACCESS_ACL, DEFAULT_ACL)) {
            if (!readAcl(target, name).isEmpty() && readAcl(source, name).isEmpty()) {
                try (Arena arena = Arena.ofConfined()) {
                    if (callFunction(
                                    "removexattr",
                                    FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS),
                                    arena.allocateFrom(target.toString()),
                                    arena.allocateFrom(name))
                            != 0) {
                        throw new IOException(
                                "cannot remove attribute=" + name + " from " + target);
                    }
                }
            }
        }
    }

    /** Limits the owning group in the default ACL of {@code directory} to the access of others. */
    static void limitDefaultGroup(Path directory) throws IOException {
        Map<Principal, Integer> acl = readAcl(directory, DEFAULT_ACL);
        if (!acl.isEmpty()) {
            acl.merge(OWNING_GROUP, acl.getOrDefault(OTHER, 0), (group, other) -> group & other);
            if (!writeAcl(directory, DEFAULT_ACL, acl)) {
                throw new IOException("cannot set attribute=" + DEFAULT_ACL + " of " + directory);
            }
        }
    }

    /**
     * Gives the groups and other users who may write {@code source} full access to {@code target},
     * without changing what new files inherit. Returns false if the file system refuses the ACL.
     */
    static boolean addWriters(Path source, Path target) throws IOException {
        Map<Principal, Integer> sourceAcl = readEffectiveAcl(source);
        Map<Principal, Integer> acl = readEffectiveAcl(target);
        if ((sourceAcl.getOrDefault(OTHER, 0) & WRITE_PERMISSION) != 0) {
            acl.replaceAll((_, _) -> ALL_PERMISSIONS);
        }
        var sourceGroup = new Principal(GROUP_TAG, (int) Files.getAttribute(source, "unix:gid"));
        // An entry without permissions keeps a user out of the access of a group or of others.
        sourceAcl.forEach(
                (principal, permissions) ->
                        acl.merge(
                                principal.equals(OWNING_GROUP) ? sourceGroup : principal,
                                (permissions & WRITE_PERMISSION) == 0 ? 0 : ALL_PERMISSIONS,
                                (existing, added) -> existing | added));
        acl.put(MASK, ALL_PERMISSIONS);
        return writeAcl(target, ACCESS_ACL, acl);
    }

    /** Returns the access ACL with its mask applied, or the equivalent of the mode. */
    private static Map<Principal, Integer> readEffectiveAcl(Path path) throws IOException {
        int mode = (int) Files.getAttribute(path, "unix:mode");
        Map<Principal, Integer> acl = readAcl(path, ACCESS_ACL);
        acl.remove(MASK);
        acl.putIfAbsent(OWNING_GROUP, ALL_PERMISSIONS);
        acl.replaceAll((_, permissions) -> permissions & (mode >> 3));
        acl.put(OWNER, (mode >> 6) & ALL_PERMISSIONS);
        acl.put(OTHER, mode & ALL_PERMISSIONS);
        return acl;
    }

    /** Returns the permissions by principal; none if {@code path} lacks the attribute. */
    static Map<Principal, Integer> readAcl(Path path, String attributeName) throws IOException {
        Map<Principal, Integer> acl = new HashMap<>();
        if (!IS_LINUX) {
            return acl;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment value = arena.allocate(MAX_ATTRIBUTE_BYTES);
            long length =
                    callFunction(
                            "getxattr",
                            FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG),
                            arena.allocateFrom(path.toString()),
                            arena.allocateFrom(attributeName),
                            value,
                            value.byteSize());
            ByteBuffer bytes = value.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
            for (int offset = Integer.BYTES; offset < length; offset += ENTRY_BYTES) {
                acl.put(
                        new Principal(bytes.getShort(offset), bytes.getInt(offset + Integer.BYTES)),
                        (int) bytes.getShort(offset + Short.BYTES));
            }
        }
        return acl;
    }

    /** Returns whether the file system has accepted {@code acl}. Follows no symbolic link. */
    static boolean writeAcl(Path path, String attributeName, Map<Principal, Integer> acl)
            throws IOException {
        ByteBuffer bytes =
                ByteBuffer.allocate(Integer.BYTES + ENTRY_BYTES * acl.size())
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putInt(FORMAT_VERSION);
        acl.entrySet().stream()
                .sorted(
                        Map.Entry.comparingByKey(
                                Comparator.comparingInt(Principal::tag)
                                        .thenComparing(Principal::id, Integer::compareUnsigned)))
                .forEach(
                        entry ->
                                bytes.putShort((short) entry.getKey().tag())
                                        .putShort(entry.getValue().shortValue())
                                        .putInt(entry.getKey().id()));
        try (Arena arena = Arena.ofConfined()) {
            return IS_LINUX
                    && callFunction(
                                    "lsetxattr",
                                    FunctionDescriptor.of(
                                            JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG,
                                            JAVA_INT),
                                    arena.allocateFrom(path.toString()),
                                    arena.allocateFrom(attributeName),
                                    arena.allocateFrom(JAVA_BYTE, bytes.array()),
                                    (long) bytes.capacity(),
                                    0)
                            == 0;
        }
    }
}
