package io.spotline.execution.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** The descriptors of a new pipe. A stream has its own descriptor, and outlives {@link #close}. */
record Pipe(int readDescriptor, int writeDescriptor) implements AutoCloseable {
    private static final int O_CLOEXEC = 0x80000;
    private static final int F_SETPIPE_SZ = 1031;

    /** Several buffers of the writer fit, so that it seldom waits for the reader. */
    private static final int CAPACITY_BYTES = 256 << 10;

    static Pipe create() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment descriptors = arena.allocate(JAVA_INT, 2);
            Libc.PIPE2.callChecked(descriptors.address(), O_CLOEXEC);
            Pipe pipe =
                    new Pipe(
                            descriptors.getAtIndex(JAVA_INT, 0),
                            descriptors.getAtIndex(JAVA_INT, 1));
            // Beyond the user's limit, the pipe keeps its default capacity.
            Libc.FCNTL.callFunction(pipe.readDescriptor, F_SETPIPE_SZ, CAPACITY_BYTES);
            return pipe;
        }
    }

    FileInputStream openReader() throws IOException {
        return new FileInputStream("/proc/self/fd/" + readDescriptor);
    }

    FileOutputStream openWriter() throws IOException {
        return new FileOutputStream("/proc/self/fd/" + writeDescriptor);
    }

    @Override
    public void close() {
        Libc.CLOSE.callFunction(readDescriptor);
        Libc.CLOSE.callFunction(writeDescriptor);
    }
}
