package io.spotline.storage.output;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The mounts at one time, from a file in the format of proc_pid_mountinfo(5). A mount's id is not
 * reused while a call is pending on it, not even after {@code umount -l}.
 */
public final class MountSnapshot {
    public static final Path SYSTEM_FILE = Path.of("/proc/self/mountinfo");

    private static final int MOUNT_POINT_INDEX = 4;

    private final Path file;
    private final String text;

    public MountSnapshot(Path file) throws IOException {
        this.file = file;
        text = MountTable.readText(file);
    }

    /**
     * Returns whether the mounts at or above {@code path} differ from those of this snapshot.
     * Blocks if the current volume of {@code path} does.
     */
    public boolean hasMountChanged(Path path) throws IOException {
        String target = StagingDirectory.resolveTarget(path) + "/";
        return !findMountIds(target).equals(new MountSnapshot(file).findMountIds(target));
    }

    private Set<String> findMountIds(String target) {
        return text.lines()
                .map(line -> line.split(" ", -1))
                .filter(
                        fields ->
                                target.startsWith(
                                        MountTable.decodeEscapes(fields[MOUNT_POINT_INDEX]) + "/"))
                .map(fields -> fields[0])
                .collect(Collectors.toSet());
    }
}
