package io.spotline.format.source;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.lang.reflect.UndeclaredThrowableException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Objects;
import java.util.zip.DataFormatException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Inflates with the system's ISA-L, which is faster than zlib (journal/inflate.md). */
final class IsalInflater implements MemberInflater {
    private static final String LIBRARY_NAME = "libisal.so.2";

    // The layout of struct inflate_state on 64-bit Linux, whose size is 87,368 in version 2.30.
    private static final int STATE_BYTES = 128 << 10;
    private static final int NEXT_OUT_OFFSET = 0;
    private static final int AVAIL_OUT_OFFSET = 8;
    private static final int NEXT_IN_OFFSET = 16;
    private static final int AVAIL_IN_OFFSET = 32;
    private static final int BLOCK_STATE_OFFSET = 21_160;
    private static final int CRC_FLAG_OFFSET = 21_172;

    private static final int ISAL_BLOCK_FINISH = 5;
    private static final int ISAL_GZIP_NO_HDR_VER = 6;
    private static final int ISAL_INCORRECT_CHECKSUM = -6;
    private static final String EMPTY_MEMBER_BODY = "0300" + "00000000" + "00000000";
    private static final DirectBufferPool STATE_BUFFERS = new DirectBufferPool();
    private static final @Nullable Library LIBRARY = loadLibrary();

    private record Library(MethodHandle initialize, MethodHandle inflate) {}

    private final Library library;
    private final ByteBuffer stateBuffer = STATE_BUFFERS.acquireBuffer(STATE_BYTES).clear();
    private final MemorySegment state = MemorySegment.ofBuffer(stateBuffer);

    /** Requires {@link #isAvailable}. */
    IsalInflater() {
        this(Objects.requireNonNull(LIBRARY));
    }

    private IsalInflater(Library library) {
        this.library = library;
        try {
            library.initialize().invokeExact(state);
        } catch (Throwable cause) {
            throw new UndeclaredThrowableException(cause);
        }
        state.set(JAVA_INT, CRC_FLAG_OFFSET, ISAL_GZIP_NO_HDR_VER);
    }

    static boolean isAvailable() {
        return LIBRARY != null;
    }

    @Override
    public boolean inflateBytes(ByteBuffer input, ByteBuffer output) throws DataFormatException {
        state.set(ADDRESS, NEXT_IN_OFFSET, MemorySegment.ofBuffer(input));
        state.set(JAVA_INT, AVAIL_IN_OFFSET, input.remaining());
        state.set(ADDRESS, NEXT_OUT_OFFSET, MemorySegment.ofBuffer(output));
        state.set(JAVA_INT, AVAIL_OUT_OFFSET, output.remaining());
        int status;
        try {
            status = (int) library.inflate().invokeExact(state);
        } catch (Throwable cause) {
            throw new UndeclaredThrowableException(cause);
        } finally {
            Reference.reachabilityFence(input);
            Reference.reachabilityFence(output);
        }
        if (status != 0) {
            throw new DataFormatException(
                    status == ISAL_INCORRECT_CHECKSUM
                            ? CHECKSUM_MESSAGE
                            : "invalid compressed data (isal_inflate status=" + status + ")");
        }
        input.position(input.limit() - state.get(JAVA_INT, AVAIL_IN_OFFSET));
        output.position(output.limit() - state.get(JAVA_INT, AVAIL_OUT_OFFSET));
        return state.get(JAVA_INT, BLOCK_STATE_OFFSET) == ISAL_BLOCK_FINISH;
    }

    @Override
    public void close() {
        STATE_BUFFERS.releaseBuffer(stateBuffer);
    }

    @SuppressWarnings("restricted")
    private static @Nullable Library loadLibrary() {
        try {
            SymbolLookup symbols = SymbolLookup.libraryLookup(LIBRARY_NAME, Arena.global());
            Linker linker = Linker.nativeLinker();
            Library library =
                    new Library(
                            linker.downcallHandle(
                                    symbols.findOrThrow("isal_inflate_init"),
                                    FunctionDescriptor.ofVoid(ADDRESS)),
                            linker.downcallHandle(
                                    symbols.findOrThrow("isal_inflate"),
                                    FunctionDescriptor.of(JAVA_INT, ADDRESS)));
            checkLayout(library);
            return library;
        } catch (RuntimeException exception) {
            LoggerFactory.getLogger(IsalInflater.class)
                    .info(
                            "Large gzip files are inflated with zlib instead of {}: {}",
                            LIBRARY_NAME,
                            exception.getMessage());
            return null;
        }
    }

    /** With other offsets, an intact member does not end, or a corrupt one is accepted. */
    private static void checkLayout(Library library) {
        byte[] intact = HexFormat.of().parseHex(EMPTY_MEMBER_BODY);
        byte[] corrupt = intact.clone();
        corrupt[2] = 1;
        if (!acceptsMember(library, intact) || acceptsMember(library, corrupt)) {
            throw new IllegalStateException("its struct inflate_state has an unknown layout");
        }
    }

    private static boolean acceptsMember(Library library, byte[] body) {
        ByteBuffer input = ByteBuffer.allocateDirect(body.length).put(body).flip();
        try (IsalInflater inflater = new IsalInflater(library)) {
            return inflater.inflateBytes(input, ByteBuffer.allocateDirect(1));
        } catch (DataFormatException _) {
            return false;
        }
    }
}
