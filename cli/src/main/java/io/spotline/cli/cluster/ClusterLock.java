package io.spotline.cli.cluster;

import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.storage.object.LocalFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Serializes the commands that start, stop or delete the cluster in one directory. */
public final class ClusterLock implements AutoCloseable {
    private static final String FILE_NAME = "cluster.lock";

    private final Path directory;
    private final FileChannel channel;

    private ClusterLock(Path directory, FileChannel channel) {
        this.directory = directory;
        this.channel = channel;
    }

    /** Blocks until it holds the lock of {@code directory}: absent, empty or a cluster's. */
    public static ClusterLock acquireLock(Path directory) throws IOException {
        Path lockFile = directory.resolve(FILE_NAME);
        while (true) {
            List<Path> children = LocalFiles.listChildren(Files.createDirectories(directory));
            if (!children.isEmpty() && !Files.exists(lockFile)) {
                checkClusterDirectory(directory);
            }
            FileChannel channel =
                    FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            try {
                channel.lock();
                if (channel.size() == 0) {
                    if (LocalFiles.listChildren(directory).size() > 1) {
                        checkClusterDirectory(directory);
                    }
                    return new ClusterLock(directory, channel);
                }
            } catch (IOException | RuntimeException e) {
                channel.close();
                throw e;
            }
            channel.close();
        }
    }

    private static void checkClusterDirectory(Path directory) throws IOException {
        if (!LocalCluster.isClusterDirectory(directory)) {
            throw new CommandException(
                    ExitCode.USAGE, directory + " is neither empty nor a cluster's directory");
        }
        ClusterDescriptor.readDescriptor(directory);
    }

    /** Without a cluster, also deletes the lock file. */
    @Override
    public void close() throws IOException {
        try (channel) {
            if (!LocalCluster.isClusterDirectory(directory)) {
                Files.delete(directory.resolve(FILE_NAME));
                // A nonzero size tells a waiting process that it has locked an unlinked file.
                channel.write(ByteBuffer.allocate(1));
            }
        }
    }
}
